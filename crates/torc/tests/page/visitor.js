// Uses the page as a person would, and writes down what it shows after each step.

const all = selector => [...document.querySelectorAll(selector)];
const texts = selector => all(selector).map(element => element.textContent);
const hosts = () => texts("#node-rows td:first-child");

function type(text) {
  const input = document.getElementById("node");
  input.value = text;
  input.dispatchEvent(new InputEvent("input"));
}

while (!hosts().length) await new Promise(resume => setTimeout(resume, 10));
const elements = all("*").length;
const steps = { first_hosts: hosts().slice(0, 3), labels: texts("#labels text"), injected_elements: all("b").length };

document.getElementById("more").click();
steps.rows_after_more = hosts().length;

all("th button").find(button => button.textContent === "Disk free").click();
steps.least_free = hosts()[0];

type("host-77");
steps.search_count = texts("#node-count")[0];
type("host-777");
steps.found = hosts();
steps.labels_when_found = texts("#labels text");
steps.bookmark = location.search;

const { x, y, width, height } = document.querySelector("#ring path.down").getBoundingClientRect();
const where = { clientX: x + width / 2, clientY: y + height / 2 };
for (const kind of ["pointerdown", "click"]) document.getElementById("dial").dispatchEvent(new PointerEvent(kind, where));
steps.clicked = hosts();

const seen = Object.assign(document.createElement("pre"), { id: "seen", textContent: JSON.stringify({ elements, steps }) });
document.body.append(seen);

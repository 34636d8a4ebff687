// Makes elements and words. Text only ever enters the page as text, never as markup.

const maker = create => (tag, attributes, ...children) => {
  const element = create(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
};
export const html = maker(tag => document.createElement(tag));
export const svg = maker(tag => document.createElementNS("http://www.w3.org/2000/svg", tag));
export const show = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

export const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);
export const shortId = id => id.slice(0, 4);
export const number = value => value.toLocaleString("en");
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
export const rate = value => number(value < 10 ? Number(value.toFixed(1)) : Math.round(value));
export const percent = (part, whole) => `${rate((100 * part) / (whole || 1))}%`;

export function duration(ms) {
  const units = [["h", 3_600_000], ["min", 60_000], ["s", 1000]];
  const [unit, length] = units.find(([, length]) => ms >= length) ?? ["ms", 1];
  return `${rate(ms / length)} ${unit}`;
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(bytes || 1) / 10));
  const scaled = bytes / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// The class that colours a replica which does not vote, or is thin.
export const flaw = status => ({ voting: "", unreachable: "down" })[status] ?? "short";

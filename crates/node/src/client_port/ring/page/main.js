// Keeps the page up to date. It asks only the node that served it, and only while it can be seen.

import { showClients } from "./clients.js";
import { show, sum } from "./common.js";
import { Dial } from "./dial.js";
import { NodeList } from "./nodes.js";
import { showHub, showPanel, showWhereabouts } from "./panel.js";

const SITE_COLOURS = 6;
const RETRY_MS = 2000;
const TIMEOUT_MS = 30000;

const keyInput = document.getElementById("key");
const nodeInput = document.getElementById("node");
const drawing = document.getElementById("dial");
const list = new NodeList();
let dial;
let pointer = { x: 0, y: 0 };

async function ask(path) {
  const reply = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!reply.ok) throw new Error(reply.statusText);
  return reply.json();
}

// Turns ids into references, and adds the totals and colours that dial and panel share.
function link(ring) {
  // A site that has no nodes left must not take a colour from the others.
  const bySite = Map.groupBy(ring.nodes.filter(node => node.figures || node.conditions.includes("down")), node => node.site);
  const sites = [...bySite.keys()].sort().map((name, index) => {
    return { name, colour: `site-${index % SITE_COLOURS}`, nodes: bySite.get(name) };
  });
  for (const node of ring.nodes) {
    node.siteColour = sites.find(site => site.name === node.site)?.colour ?? "faint";
    node.colour = node.figures ? node.siteColour : "down";
  }
  const byId = new Map(ring.nodes.map(node => [node.id, node]));
  const segments = ring.segments.map(segment => {
    const seats = segment.seats.map(([id, status, work]) => ({ node: byId.get(id), status, work }));
    const full = sum(seats, seat => seat.status === "voting");
    const voting = full + sum(seats, seat => seat.status === "thin");
    return { ...segment, seats, full, voting, work: sum(seats, seat => seat.work) };
  });
  return { ...ring, sites, byId, segments, work: sum(segments, segment => segment.work) };
}

// Keys are shown with \x00 for odd bytes, so they can be typed that way too.
const encode = key => encodeURIComponent(key).replace(/%5Cx([0-9a-fA-F]{2})/g, "%$1");

async function locate() {
  const key = keyInput.value;
  const whereabouts = key ? await ask(`ring/route?key=${encode(key)}`) : undefined;
  if (key !== keyInput.value || !dial) return;
  dial.drawRoutes(whereabouts);
  showWhereabouts(dial.ring, whereabouts);
}

function findNodes() {
  if (!dial) return;
  const query = nodeInput.value.trim();
  const found = list.search(dial.ring, query);
  dial.drawLabels(query ? found : []);
}

// Both searches are kept in the address, so that a donor can bookmark their node.
function remember() {
  const searches = [["key", keyInput.value], ["node", nodeInput.value]].filter(([, text]) => text);
  history.replaceState(null, "", searches.length ? `?${new URLSearchParams(searches)}` : ".");
}

const point = () => dial && showHub(dial.ring, dial.pointAt(pointer));

async function refresh() {
  try {
    const ring = link(await ask("ring"));
    dial = new Dial(ring);
    dial.draw();
    showPanel(ring);
    showClients(ring);
    findNodes();
    point();
    show("freshness", `as ${ring.byId.get(ring.entrance).host} saw it at ${new Date().toLocaleTimeString()}`);
    document.body.className = "";
    await locate();
    return ring.lifetime_ms;
  } catch (error) {
    show("freshness", `No news from this node: ${error.message}`);
    document.body.className = "stale";
    return RETRY_MS;
  }
}

for (const [input, search] of [[keyInput, locate], [nodeInput, findNodes]]) {
  input.value = new URLSearchParams(location.search).get(input.id) ?? "";
  input.oninput = () => {
    remember();
    search();
  };
}
drawing.onclick = () => {
  const pointed = dial?.pointAt(pointer);
  if (!pointed) return;
  nodeInput.value = pointed.node.address;
  nodeInput.oninput();
};
drawing.onpointermove = drawing.onpointerdown = ({ clientX, clientY }) => {
  pointer = new DOMPoint(clientX, clientY).matrixTransform(drawing.getScreenCTM().inverse());
  point();
};

for (;;) {
  const pause = await refresh();
  await new Promise(resume => setTimeout(resume, pause));
  if (document.hidden) await new Promise(resume => (document.onvisibilitychange = resume));
}

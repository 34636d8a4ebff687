// Keeps the page up to date. It asks only the node that served it, and only while it can be seen.

import { shortId, show, sum } from "./common.js";
import { Dial } from "./dial.js";
import { showHub, showPanel, showWhereabouts } from "./panel.js";

const SITE_COLOURS = 6;
const RETRY_MS = 2000;
const PATIENCE_MS = 30000;

const input = document.getElementById("key");
const drawing = document.getElementById("dial");
let dial;
let pointer = { x: 0, y: 0 };

async function ask(path) {
  const reply = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!reply.ok) throw new Error(reply.statusText);
  return reply.json();
}

// Turns ids into references, and adds the totals and colours that dial and panel share.
function link(ring) {
  const bySite = Map.groupBy(ring.nodes, node => node.site);
  const sites = [...bySite.keys()].sort().map((name, index) => {
    return { name, colour: `site-${index % SITE_COLOURS}`, nodes: bySite.get(name) };
  });
  for (const { colour, nodes } of sites) nodes.forEach(node => (node.colour = node.unreachable ? "down" : colour));
  const byId = new Map(ring.nodes.map(node => [node.id, node]));
  const segments = ring.segments.map(segment => {
    const seats = segment.seats.map(([id, standing, ops]) => ({ node: byId.get(id), standing, ops }));
    const voting = sum(seats, seat => seat.standing === "voting");
    return { ...segment, seats, voting, ops: sum(seats, seat => seat.ops) };
  });
  return { ...ring, sites, byId, segments };
}

// Keys are shown with \x00 for odd bytes, so they can be typed that way too.
const encode = key => encodeURIComponent(key).replace(/%5Cx([0-9a-fA-F]{2})/g, "%$1");

async function locate() {
  const key = input.value;
  const whereabouts = key ? await ask(`ring/route?key=${encode(key)}`) : undefined;
  if (key !== input.value || !dial) return;
  dial.drawRoutes(whereabouts);
  showWhereabouts(dial.ring, whereabouts);
}

const point = () => dial && showHub(dial.ring, dial.pointAt(pointer));

async function refresh() {
  try {
    const ring = link(await ask("ring"));
    dial = new Dial(ring);
    dial.draw();
    showPanel(ring);
    point();
    show("freshness", `as ${shortId(ring.entrance)} saw it at ${new Date().toLocaleTimeString()}`);
    document.body.className = "";
    await locate();
    return ring.rest_ms;
  } catch (error) {
    show("freshness", `No news from this node: ${error.message}`);
    document.body.className = "stale";
    return RETRY_MS;
  }
}

input.value = new URLSearchParams(location.search).get("key") ?? "";
input.oninput = () => {
  history.replaceState(null, "", input.value ? `?${new URLSearchParams({ key: input.value })}` : ".");
  locate();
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

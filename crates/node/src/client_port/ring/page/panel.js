// Says in words and short tables what the dial draws.

import { counted, flaw, html, number, percent, rate, show, size, sum } from "./common.js";
import { health } from "./nodes.js";

const ROWS = 5;

const key = segment => html("bdi", { class: "key", title: segment.start }, segment.start);
const note = text => html("p", { class: "note" }, text);
const badge = node => html("bdi", { class: `node ${node.colour}`, title: `${node.host} at ${node.address}` }, node.host);

function table(header, items, cellsOf, most = Infinity) {
  if (!items.length) return [];
  const row = (tag, cells) => html("tr", {}, cells.map(cell => html(tag, {}, cell)));
  const rows = items.slice(0, most).map((item, index) => row("td", cellsOf(item, index)));
  const more = items.length > most ? [note(`and ${number(items.length - most)} more`)] : [];
  return [html("table", {}, row("th", header), rows), ...more];
}

export function showPanel(ring) {
  const { severity, headline, concerns } = ring.verdict;
  document.getElementById("verdict").className = severity;
  show("verdict", html("strong", {}, headline), concerns.map(concern => html("p", {}, concern.text)));

  const siteName = ({ name, colour }) => html("span", { class: `site ${colour}` }, name);
  show("legend", ring.sites.map(siteName));
  show("sites", table(["Site", "Nodes", "Holds", "Room", "Can be lost", "Client ops/s"], ring.sites, site => {
    const live = site.nodes.filter(node => node.figures);
    const down = site.nodes.length - live.length;
    const figures = ring.site_figures.find(it => it.name === site.name);
    return [
      siteName(site),
      [html("span", { class: "down" }, down ? `${number(down)} down · ` : ""), number(live.length)],
      size(sum(live, node => node.figures.bytes)),
      figures ? size(figures.room) : "",
      figures?.segments_that_need_it ? html("span", { class: "short" }, "no") : figures ? "yes" : "",
      rate(sum(live, node => node.figures.client_ops)),
    ];
  }));

  const short = ring.segments.filter(it => it.full < ring.replicas).sort((a, b) => a.voting - b.voting || a.full - b.full);
  show("short", table(["Short of replicas", "Voting", "Full copies"], short, segment => [
    key(segment),
    html("span", { class: 2 * segment.voting > ring.replicas ? "short" : "down" }, `${segment.voting} of ${ring.replicas}`),
    number(segment.full),
  ], ROWS));

  show("moves", table(["Moving", "For", "From", "To"], ring.moves, ({ segment, purpose, from, to }) =>
    [key(ring.segments[segment]), purpose, badge(ring.byId.get(from)), badge(ring.byId.get(to))], ROWS));

  const busiest = ring.segments.filter(it => it.work).sort((a, b) => b.work - a.work).slice(0, ROWS);
  show("busiest", table(["Busiest segments", "Size", "Of all work"], busiest, segment =>
    [key(segment), size(segment.bytes), percent(segment.work, ring.work)]));
}

// `whereabouts` is undefined while no key is typed, and null for a key that nobody holds.
export function showWhereabouts(ring, whereabouts) {
  if (!whereabouts) return show("whereabouts", whereabouts === null ? note("No reachable node holds this key.") : []);
  // The route may be from a later topology than the drawing, and name a node that has only just joined.
  const nodeOf = id => ring.byId.get(id) ?? { host: "a new node", address: "", colour: "" };
  const replicas = table(["Arc", "Replica", `Route from ${nodeOf(ring.entrance).host}`], whereabouts.replicas, (replica, arc) => {
    const node = nodeOf(replica.node);
    const hops = replica.route.slice(1).map(id => `› ${nodeOf(id).host}`);
    if (replica.route.at(-1) !== replica.node) hops.push(`⇢ ${node.host}`);
    const route = hops.length ? hops.flatMap(hop => [html("span", {}, hop), " "]) : "here";
    return [html("span", { class: flaw(replica.status) }, `${arc + 1}`), badge(node), html("span", { class: "route" }, route)];
  });
  show("whereabouts", note(`Its segment holds ${whereabouts.range}.`), replicas);
}

// The middle of the dial: what the pointer is on, or else the whole ring.
export function showHub(ring, pointed) {
  const [title, ...lines] = pointed ? describeSeat(ring, pointed) : describeRing(ring);
  show("hub", html("strong", {}, title), lines.map(line => html("p", {}, line)));
}

function describeRing({ nodes, segments, replicas }) {
  return [
    counted(nodes.filter(node => node.figures).length, "node"),
    `${size(sum(segments, segment => segment.bytes))} in ${counted(segments.length, "segment")}`,
    replicas ? `${replicas} replicas of each` : "no ring yet",
  ];
}

function describeSeat(ring, { node, segment, status, work }) {
  const lines = [node.host, `${node.site} · ${node.address}`];
  lines.push(node.figures ? `${health(node)} · holds ${size(node.figures.bytes)}` : health(node));
  if (!segment) return [...lines, "a spare"];
  const share = `${percent(work, ring.work)} of all work`;
  const state = { thin: "thin: only recent writes", complete: "catching up", incomplete: "catching up" }[status] ?? share;
  return [...lines, html("br", {}), key(segment), `${size(segment.bytes)} · ${state}`];
}

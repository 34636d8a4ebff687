// Says in words and short tables what the dial draws.

import { counted, flaw, html, number, shortId, show, size, sum } from "./common.js";

const ROWS = 5;

const key = segment => html("bdi", { class: "key", title: segment.start }, segment.start);
const note = text => html("p", { class: "note" }, text);
const badge = node =>
  html("span", { class: `node ${node.colour}`, title: `${node.host} at ${node.address}` }, shortId(node.id));

function table(header, items, cellsOf, most = Infinity) {
  if (!items.length) return [];
  const row = (tag, cells) => html("tr", {}, cells.map(cell => html(tag, {}, cell)));
  const rows = items.slice(0, most).map((item, index) => row("td", cellsOf(item, index)));
  const more = items.length > most ? [note(`and ${number(items.length - most)} more`)] : [];
  return [html("table", {}, row("th", header), rows), ...more];
}

export function showPanel(ring) {
  const { gravity, headline, concerns } = ring.verdict;
  document.getElementById("verdict").className = gravity;
  show("verdict", html("strong", {}, headline), concerns.map(concern => html("p", {}, concern.text)));

  show("sites", table(["Site", "Nodes", "Holds", "Ops/s"], ring.sites, ({ name, colour, nodes }) => {
    const live = nodes.filter(node => !node.unreachable);
    const down = nodes.length - live.length;
    return [
      html("span", { class: `site ${colour}` }, name),
      [html("span", { class: "down" }, down ? `${number(down)} down · ` : ""), number(live.length)],
      size(sum(live, node => node.bytes)),
      number(sum(live, node => node.ops)),
    ];
  }));

  const short = ring.segments.filter(it => it.voting < ring.replicas).sort((a, b) => a.voting - b.voting);
  show("short", table(["Short of replicas", "Voting"], short, segment => [
    key(segment),
    html("span", { class: 2 * segment.voting > ring.replicas ? "short" : "down" }, `${segment.voting} of ${ring.replicas}`),
  ], ROWS));

  show("moves", table(["Moving", "For", "From", "To"], ring.moves, ({ segment, purpose, from, to }) =>
    [key(ring.segments[segment]), purpose, badge(ring.byId.get(from)), badge(ring.byId.get(to))], ROWS));

  const busiest = ring.segments.filter(it => it.ops).sort((a, b) => b.ops - a.ops).slice(0, ROWS);
  show("busiest", table(["Busiest segments", "Size", "Ops/s"], busiest, segment =>
    [key(segment), size(segment.bytes), number(segment.ops)]));
}

// `whereabouts` is undefined while no key is typed, and null for a key that nobody holds.
export function showWhereabouts(ring, whereabouts) {
  if (!whereabouts) return show("whereabouts", whereabouts === null ? note("No reachable node holds this key.") : []);
  const replicas = table(["Arc", "Replica", "Host", `Route from ${shortId(ring.entrance)}`], whereabouts.replicas, (replica, arc) => {
    const node = ring.byId.get(replica.node) ?? { id: replica.node, colour: "", host: "new" };
    const hops = replica.route.slice(1).map(id => `›\u00a0${shortId(id)}`);
    if (replica.route.at(-1) !== node.id) hops.push(`⇢\u00a0${shortId(node.id)}`);
    const host = html("span", { class: flaw(replica.standing) }, node.host);
    return [`${arc + 1}`, badge(node), host, html("span", { class: "route" }, hops.join(" ") || "here")];
  });
  show("whereabouts", note(`Its segment holds ${whereabouts.range}.`), replicas);
}

// The middle of the dial: what the pointer is on, or else the whole ring.
export function showHub(ring, pointed) {
  const [title, ...lines] = pointed ? describeSeat(pointed) : describeRing(ring);
  show("hub", html("strong", {}, title), lines.map(line => html("p", {}, line)));
}

function describeRing({ nodes, segments, replicas }) {
  return [
    counted(nodes.filter(node => !node.unreachable).length, "node"),
    `${size(sum(segments, segment => segment.bytes))} in ${counted(segments.length, "segment")}`,
    replicas ? `${replicas} replicas of each` : "no ring yet",
  ];
}

function describeSeat({ node, segment, standing, ops }) {
  const gift = node.max_bytes ? ` of ${size(node.max_bytes)}` : "";
  const load = node.unreachable ? "does not answer" : `${size(node.bytes)}${gift} · ${number(node.ops)} ops/s`;
  const seat = segment && `${size(segment.bytes)} · ${flaw(standing) === "short" ? "catching up" : `${number(ops)} ops/s`}`;
  return [
    `node ${shortId(node.id)}`,
    `${node.host} · ${node.site} · ${node.address}`,
    load + (node.leaving ? " · leaving" : ""),
    ...(segment ? [html("br", {}), key(segment), seat] : ["a spare"]),
  ];
}

// The list of nodes, in which a donor finds their own. It shows a page at a time, however large the ring is.

import { counted, duration, html, number, rate, shortId, show, size } from "./common.js";

const PAGE = 12;
const MORE = 100;

// In the order of the list: a node that needs its donor comes first, and one that is long gone last.
const CONDITIONS = {
  unreachable: { text: "peers cannot connect", colour: "down" },
  down: { text: "down", colour: "down" },
  keeps_restarting: { text: "keeps restarting", colour: "short" },
  sick: { text: "too slow to hold data", colour: "short" },
  disk_nearly_full: { text: "disk nearly full", colour: "short" },
  wrong_clock: { text: "wrong clock", colour: "short" },
  catching_up: { text: "catching up", colour: "short" },
  leaving: { text: "leaving", colour: "short" },
  healthy: { text: "healthy", colour: "" },
  gone: { text: "gone", colour: "faint" },
};

const worst = node => node.conditions[0] ?? "healthy";
export const health = node =>
  node.conditions.length ? node.conditions.map(name => CONDITIONS[name].text).join(", ") : "healthy";

function holds({ place, bytes, max_bytes, is_gateway }) {
  if (is_gateway) return "a gateway";
  if (!place && !bytes) return "a spare";
  return max_bytes ? `${size(bytes)} of ${size(max_bytes)}` : size(bytes);
}

function clockOffset({ clock_offset_ms: offset }) {
  if (offset === 0) return duration(0);
  return `${offset > 0 ? "+" : "−"}${duration(Math.abs(offset))}`;
}

// A column of figures, which a node that does not answer lacks. Such nodes come last.
const measured = (title, cell, order) => ({
  title,
  kind: "figure",
  cell: node => (node.figures ? cell(node.figures) : ""),
  order: node => (node.figures ? order(node.figures) : Number.MAX_VALUE),
});

const COLUMNS = [
  {
    title: "Host",
    cell: node => html("bdi", { title: node.figures ? `${node.host}, release ${node.figures.release}` : node.host }, node.host),
    order: node => node.host,
  },
  {
    title: "Health",
    cell: node => html("span", { class: CONDITIONS[worst(node)].colour }, health(node)),
    order: node => Object.keys(CONDITIONS).indexOf(worst(node)),
  },
  { title: "Site", cell: node => html("span", { class: `site ${node.siteColour}` }, node.site), order: node => node.site },
  { title: "Address", kind: "code", cell: node => node.address, order: node => node.address },
  { title: "Id", kind: "code", cell: node => shortId(node.id), order: node => node.id },
  measured("Holds", holds, figures => -figures.bytes),
  measured("Disk free", ({ disk_free_bytes: free }) => (free === null ? "" : size(free)), figures => figures.disk_free_bytes),
  measured("Clock", clockOffset, figures => -Math.abs(figures.clock_offset_ms)),
  measured("Ops/s", figures => rate(figures.client_ops), figures => -figures.client_ops),
];

const alphabet = new Intl.Collator("en", { numeric: true });
const compare = (a, b) => (typeof a === "string" ? alphabet.compare(a, b) : a - b);

export class NodeList {
  nodes = [];
  column = COLUMNS[1];
  direction = 1;
  shown = PAGE;

  // The headings are made once, so that a refresh does not take the keyboard's focus from them.
  constructor() {
    this.headings = COLUMNS.map(column => {
      const button = html("button", {}, column.title);
      button.onclick = () => this.sortBy(column);
      return html("th", { class: column.kind ?? "" }, button);
    });
    show("node-headings", this.headings);
    document.getElementById("more").onclick = () => {
      this.shown += MORE;
      this.draw();
    };
  }

  // Lists the nodes that match every word of `query`, and returns them.
  search(ring, query) {
    if (query !== this.query) this.shown = PAGE;
    this.query = query;
    const words = query.toLowerCase().split(/\s+/);
    this.nodes = ring.nodes.filter(node => {
      const text = [node.host, node.site, node.address, node.figures?.client_address, health(node)].join(" ").toLowerCase();
      // Any few digits turn up in the middle of some ids.
      return words.every(word => text.includes(word) || (word.length >= 4 && node.id.startsWith(word)));
    });
    const all = counted(ring.nodes.length, "node");
    show("node-count", query ? `${number(this.nodes.length)} of ${all}` : all);
    this.draw();
    return this.nodes;
  }

  sortBy(column) {
    this.direction = column === this.column ? -this.direction : 1;
    this.column = column;
    this.draw();
  }

  draw() {
    const { order } = this.column;
    const sorted = this.nodes.toSorted((a, b) => this.direction * compare(order(a), order(b)) || compare(a.host, b.host));
    const row = node => html("tr", {}, COLUMNS.map(column => html("td", { class: column.kind ?? "" }, column.cell(node))));
    show("node-rows", sorted.slice(0, this.shown).map(row));

    COLUMNS.forEach((column, index) => {
      const direction = this.direction > 0 ? "ascending" : "descending";
      this.headings[index].ariaSort = column === this.column ? direction : null;
    });
    const hidden = sorted.length - this.shown;
    document.getElementById("more").hidden = hidden <= 0;
    show("more", `Show ${number(Math.min(MORE, hidden))} more`);
  }
}

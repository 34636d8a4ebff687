// Draws the ring. Each arc is the whole key space once, with an equal width for every segment, and the
// spares wait in the opening at the top. Shapes of one colour share a path, so that a thousand nodes
// make hardly more elements than nine.

import { flaw, show, svg } from "./common.js";

const TURN = 2 * Math.PI;
// The opening widens with the spares, between these angles.
const OPENING = [0.26, 1.5];
const OPENING_PER_SPARE = 0.008;
const ARC_GAP = 0.045;
// Radii, from the centre outwards.
const CHORDS = 338;
const HEAT = [346, 404];
const BAND = [410, 446];
const FLAWS = [450, 458];
const FOUND = [461, 467];
const HOSTS = 472;
const TITLES = 360;
// Work below this never fills the scale, so that an idle ring looks idle.
const LEAST_PEAK_WORK = 100;
const BARS_PER_ARC = 120;
const CHARACTER_WIDTH = 11;
const LINE_HEIGHT = 19;
const HOST_CHARACTERS = 10;
const MOST_LABELS = 150;
const SPARE_PITCH = 12;
const MOVES_DRAWN = 200;

const xy = (angle, radius) => [radius * Math.sin(angle), -radius * Math.cos(angle)];
const point = (angle, radius) => xy(angle, radius).map(value => value.toFixed(1)).join(" ");
const path = (kind, shapes) => svg("path", { class: kind, d: shapes.join("") });

const sector = ([from, to], [inner, outer]) =>
  `M${point(from, outer)}A${outer} ${outer} 0 0 1 ${point(to, outer)}` +
  `L${point(to, inner)}A${inner} ${inner} 0 0 0 ${point(from, inner)}Z`;

function dot(angle, radius, size) {
  const half = `a${size} ${size} 0 0 0`;
  return `M${point(angle, radius)}m${-size} 0${half} ${2 * size} 0${half} ${-2 * size} 0`;
}

// The further it goes, the deeper it dips towards the centre.
function chord(from, to) {
  const reach = Math.acos(Math.cos(to - from)) / Math.PI;
  const dip = CHORDS * (1 - 0.75 * Math.sqrt(reach));
  return `M${point(from, CHORDS)}C${point(from, dip)} ${point(to, dip)} ${point(to, CHORDS)}`;
}

function label(kind, text, angle, radius) {
  const upright = Math.cos(angle) < 0 ? angle + Math.PI : angle;
  const transform = `translate(${point(angle, radius)}) rotate(${(upright / TURN) * 360})`;
  return svg("text", { class: kind, transform }, text);
}

// It points away from the centre. A name loses its domain, and a long one its middle, since hosts often differ only at one end.
function spoke(kind, host, angle) {
  const name = host.replace(/\.[a-z].*/i, "");
  const text = name.length > HOST_CHARACTERS ? `${name.slice(0, HOST_CHARACTERS - 5)}…${name.slice(-4)}` : name;
  const isLeft = Math.sin(angle) < 0;
  const transform = `translate(${point(angle, HOSTS)}) rotate(${(angle / TURN) * 360 + (isLeft ? 90 : -90)})`;
  return svg("text", { class: `host ${isLeft ? "left" : "right"} ${kind}`, transform }, text);
}

// Leaves a hairline between neighbours, or less where they are crowded.
function inset([from, to]) {
  const margin = Math.min(0.003, (to - from) / 8);
  return [from + margin, to - margin];
}

// At least a few pixels wide, so that one seat among thousands still shows.
const flag = ([from, to], radii) => sector(inset([from, Math.max(to, from + 0.008)]), radii);

const middle = ([from, to]) => (from + to) / 2;

function pathsByKind(items, kindOf, shapeOf) {
  return [...Map.groupBy(items, kindOf)].map(([kind, alike]) => path(kind, alike.map(shapeOf)));
}

export class Dial {
  constructor(ring) {
    this.ring = ring;
    this.arcs = [...Array(ring.replicas ?? 0).keys()];
    const spares = ring.nodes.filter(node => node.figures && !node.figures.place && !node.figures.is_gateway);
    this.opening = Math.min(OPENING[1], OPENING[0] + OPENING_PER_SPARE * spares.length);
    this.arcWidth = (TURN - this.opening + ARC_GAP) / this.arcs.length;
    this.seats = this.arcs.flatMap(arc =>
      ring.segments.map((segment, index) => {
        return { ...segment.seats[arc], segment, arc, index, span: this.span(arc, index) };
      }));
    this.runs = this.findRuns();

    this.spareWidth = Math.min(0.05, (this.opening - 2 * ARC_GAP) / spares.length);
    this.spares = spares.map((node, index) => {
      const from = (index - spares.length / 2) * this.spareWidth;
      return { node, index, span: [from, from + this.spareWidth] };
    });
    const stretches = this.runs.filter(({ node, arc, first, last }) => {
      const place = node.figures?.place;
      return place?.[0] === arc && first <= place[1] && place[1] <= last;
    });
    // Later entries win: a node is drawn at its own stretch rather than where it stands in.
    const spots = [...this.runs, ...this.spares, ...stretches];
    this.spots = new Map(spots.map(({ node, span }) => [node, span]));
    this.angles = new Map(spots.map(({ node, span }) => [node.id, middle(span)]));
  }

  span(arc, first = 0, count = 1) {
    const start = this.opening / 2 + arc * this.arcWidth;
    const width = (this.arcWidth - ARC_GAP) / Math.max(1, this.ring.segments.length);
    return [start + first * width, start + (first + count) * width];
  }

  // The unbroken rows of seats that one node holds on one arc.
  findRuns() {
    const runs = [];
    for (const { node, arc, index, span } of this.seats) {
      const run = runs.at(-1);
      if (run?.node === node && run.arc === arc) [run.last, run.span[1]] = [index, span[1]];
      else runs.push({ node, arc, first: index, last: index, span: [...span] });
    }
    return runs;
  }

  draw() {
    const arcs = this.arcs.map(arc => this.span(arc, 0, this.ring.segments.length || 1));
    show("ring",
      path("bed", arcs.map(span => sector(span, HEAT))),
      path("track", arcs.map(span => sector(inset(span), BAND))),
      this.drawHeat(),
      arcs.map((span, arc) => label("arc", `ARC ${arc + 1}`, middle(span), TITLES)),
      this.drawNodes(), this.drawSpares(), this.drawFlaws(), this.drawMoves());
  }

  // Where segments are crowded, one bar stands for the busiest of several.
  drawHeat() {
    const perBar = Math.ceil(this.ring.segments.length / BARS_PER_ARC);
    const groups = Map.groupBy(this.seats, ({ arc, index }) => `${arc} ${Math.floor(index / perBar)}`);
    const bars = [...groups.values()].map(seats => {
      return { span: [seats[0].span[0], seats.at(-1).span[1]], work: Math.max(...seats.map(seat => seat.work)) };
    });
    const peak = Math.max(LEAST_PEAK_WORK, ...bars.map(bar => bar.work));
    const [inner, outer] = HEAT;
    const tip = work => outer - (outer - inner) * Math.sqrt(work / peak);
    return path("heat", bars.filter(bar => bar.work).map(bar => sector(inset(bar.span), [tip(bar.work), outer])));
  }

  drawNodes() {
    return pathsByKind(this.runs, run => run.node.colour, run => sector(inset(run.span), BAND));
  }

  // A host's name goes on its node if it fits there, and otherwise beside it. Where nodes are too crowded for
  // that, only those that are down or have been `found` are named, as far as there is room.
  drawLabels(found) {
    const isFound = new Set(found);
    const urgency = ([node]) => (isFound.has(node) ? 2 : 0) + (node.figures ? 0 : 1);
    const labels = [];
    const taken = [];
    for (const spot of [...this.spots].sort((a, b) => urgency(b) - urgency(a))) {
      const [node, span] = spot;
      const room = (span[1] - span[0]) * BAND[1];
      const angle = middle(span);
      if (room > (node.host.length + 2) * CHARACTER_WIDTH && node.figures && node.host.length <= 2 * HOST_CHARACTERS) {
        labels.push(label(`name ${node.colour}`, node.host, angle, middle(BAND)));
        continue;
      }
      const isCrowdedOut = this.spots.size > MOST_LABELS && !urgency(spot);
      if (isCrowdedOut || taken.some(other => Math.abs(other - angle) * HOSTS < LINE_HEIGHT)) continue;
      taken.push(angle);
      labels.push(spoke(["", "down", "found", "found"][urgency(spot)], node.host, angle));
    }
    const held = [...this.runs, ...this.spares].filter(({ node }) => isFound.has(node));
    show("labels", labels, path("outline found", held.map(({ span }) => flag(span, BAND))));
  }

  // They stand in several rows when there are too many for one.
  drawSpares() {
    if (!this.spares.length) return [];
    const room = this.spareWidth * BAND[0];
    const rows = Math.ceil(Math.min(SPARE_PITCH / room, Math.sqrt((BAND[1] - HEAT[0]) / room)));
    const pitch = Math.min(room * rows, (BAND[1] - HEAT[0]) / rows);
    const top = rows > 1 ? BAND[1] - pitch / 2 : middle(BAND);
    const shape = ({ index, span }) => dot(middle(span), top - pitch * (index % rows), 0.38 * pitch);
    return [
      ...pathsByKind(this.spares, spare => spare.node.colour, shape),
      label("arc", "SPARES", 0, HEAT[0] - LINE_HEIGHT),
    ];
  }

  drawFlaws() {
    const flawed = this.seats.filter(seat => flaw(seat.status));
    return pathsByKind(flawed, seat => flaw(seat.status), seat => flag(seat.span, FLAWS));
  }

  drawMoves() {
    const moves = this.ring.moves.slice(0, MOVES_DRAWN);
    const takers = moves.map(move => this.angles.get(move.to));
    return [
      path("move", moves.map((move, at) => chord(middle(this.span(move.arc, move.segment)), takers[at]))),
      path("", takers.map(angle => dot(angle, CHORDS, 3))),
    ];
  }

  // A route ends at the owner of the key's place. A dashed hop leads on from there to a stand-in.
  drawRoutes(whereabouts) {
    if (!whereabouts) return show("routes");
    const routes = whereabouts.replicas.flatMap(({ node, route }, arc) => {
      const stops = route.map(id => this.angles.get(id)).filter(angle => angle !== undefined);
      const seat = this.span(arc, whereabouts.segment);
      const toStandIn = route.at(-1) !== node && this.angles.has(node) ? [this.angles.get(node)] : [];
      return [
        path("hop", stops.slice(1).map((stop, before) => chord(stops[before], stop))),
        path("hop aside", toStandIn.map(angle => chord(stops.at(-1), angle))),
        path("", stops.map((stop, hop) => dot(stop, CHORDS, hop ? 4 : 8))),
        path("", [flag(seat, FOUND)]),
      ];
    });
    show("routes", routes);
  }

  // The seat or the spare at a point of the drawing. All that its node holds is outlined.
  pointAt({ x, y }) {
    const [radius, angle] = [Math.hypot(x, y), Math.atan2(x, -y)];
    const isUnder = ({ span: [from, to] }) => [angle, angle + TURN].some(at => from <= at && at < to);
    const found = HEAT[0] < radius && radius < FLAWS[1] ? this.spares.find(isUnder) ?? this.seats.find(isUnder) : null;
    const held = [...this.runs, ...this.spares].filter(({ node }) => node === found?.node);
    show("pointed", path("outline", held.map(({ span }) => sector(span, BAND))));
    return found;
  }
}

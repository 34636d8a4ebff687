// Charts what clients have asked of the whole ring in the last five minutes.

import { duration, html, percent, rate, show, svg } from "./common.js";

const SPAN_SECONDS = 300;
const [WIDTH, HEIGHT] = [150, 44];

// One line for each unbroken run of values. A lone value shows as a dot, thanks to the round ends.
function line(values, top, steps) {
  const point = (value, index) => {
    const x = WIDTH * (1 - (values.length - 1 - index) / (steps - 1));
    return `${x.toFixed(1)} ${(HEIGHT * (1 - value / top)).toFixed(1)}`;
  };
  const pieces = values.map((value, index) => {
    if (value === null) return "";
    const continues = index > 0 && values[index - 1] !== null;
    return continues ? `L${point(value, index)}` : `M${point(value, index)}h0`;
  });
  return pieces.join("");
}

// `lines` maps a class to its values. All start from zero, and share a scale whose top is written below.
function chart({ id, title, now, lines, format, steps }) {
  const top = Math.max(0, ...Object.values(lines).flat());
  const paths = Object.entries(lines).map(([kind, values]) => svg("path", { class: kind, d: line(values, top || 1, steps) }));
  return html("div", { id },
    html("h2", {}, title),
    html("strong", {}, now),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} in the last five minutes` }, paths),
    html("p", { class: "note" }, top ? `highest ${format(top)}` : "none in 5 minutes"));
}

function failed({ requests, failed, causes }) {
  return failed ? ` In the last minute ${percent(failed, requests)} failed, most of them by ${causes[0][0]}.` : "";
}

export function showClients({ traffic, traffic_interval_secs, failures }) {
  const steps = SPAN_SECONDS / traffic_interval_secs;
  const series = name => traffic.map(sample => sample[name]);
  const { ops_per_second = 0, errors_per_second = 0, median_ms = null, p99_ms = null } = traffic.at(-1) ?? {};
  const latency = median_ms === null ? "–" : [html("span", { class: "median" }, `${rate(median_ms)} / `), rate(p99_ms)];
  const hasErrors = traffic.some(sample => sample.errors_per_second);
  show("clients",
    chart({
      id: "operations", title: "Client ops/s", now: rate(ops_per_second),
      lines: { plain: series("ops_per_second") }, format: rate, steps,
    }),
    chart({
      id: "latency", title: "p50 / p99 in ms", now: latency,
      lines: { median: series("median_ms"), plain: series("p99_ms") }, format: duration, steps,
    }),
    chart({
      id: "errors", title: "Errors/s", now: html("span", { class: errors_per_second ? "down" : "" }, rate(errors_per_second)),
      lines: { [hasErrors ? "down" : "plain"]: series("errors_per_second") }, format: rate, steps,
    }),
    html("p", { class: "note span" }, `The last five minutes, in steps of ${traffic_interval_secs} s, as timed at the nodes.`, failed(failures)));
}

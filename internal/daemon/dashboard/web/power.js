// The site's power over time, and its feeders.

import { staleAfter } from "./api.js";
import { html, show } from "./dom.js";
import { count, percent, seconds, watts } from "./format.js";
import { empty, meter, table, tag } from "./parts.js";
import { Plot } from "./plot.js";

const powerShown = 60;
const swingShown = 120;
const brief = 10;

/** Seconds of history that the charts need. */
export const needed = swingShown + brief;

/** The highest less the lowest draw in the window that ends at each sample. As in the API, it begins anew once power has returned. @type {(t: pb.Telemetry, length: number) => number[]} */
function swings({ history_s: times, draw_history_w: draws, swing_history_w: minutes, returned_s: returned = -Infinity }, length) {
  let first = 0;
  return times.map((time, last) => {
    while (times[first] < time - length || (times[first] <= returned && returned < time)) first++;
    let low = Infinity;
    let high = 0;
    for (let i = first; i <= last; i++) {
      low = Math.min(low, draws[i]);
      high = Math.max(high, draws[i]);
    }
    // The minute's swing leaves out the moments at which nodes were coming up, and a part of it can be no more.
    return Math.min(high - low, minutes[last]);
  });
}

/**
 * Draws series against time, under a limit.
 * @param {string} id
 * @param {number} shown seconds
 * @param {number[]} times
 * @param {[kind: string, values: number[]][]} series the one to stand out comes last
 * @param {number[]} limits at each time; 0 for none
 * @param {string} name of the limit
 * @param {number} returned when power was last returning
 */
function history(id, shown, times, series, limits, name, returned) {
  const first = times.findIndex((time) => time >= -shown);
  if (first < 0) return show(id, empty("No telemetry"));
  const plot = new Plot(id);
  const visible = series.map(([, values]) => values.slice(first));
  const limit = limits[limits.length - 1];
  const y = plot.vertical(1.14 * Math.max(...limits.slice(first), ...visible.flat()), watts);
  const x = plot.past(shown);
  visible.forEach((values, n) => {
    /** @type {[number, number][]} */
    const points = values.map((value, i) => [x(times[first + i]), y(value)]);
    plot.trace(series[n][0], points, { gap: x(1) - x(0), filled: n === series.length - 1 });
  });
  if (returned > -shown) {
    plot.add("path", { class: "chance", d: `M${x(returned)} ${plot.top}V${plot.bottom}` });
    const early = returned < -0.7 * shown;
    const at = { x: x(returned) + (early ? 0.4 : -0.4) * plot.rem, y: plot.bottom - 0.8 * plot.rem };
    plot.add("text", { ...at, class: early ? "halo" : "halo end" }, returned > -1 ? "power is returning" : "power returned");
  }
  // The limit is drawn as it stood at each moment: the present one says nothing of the draw a minute ago.
  /** @type {[number, number][]} */
  const steps = limits.slice(first).flatMap((value, i) => (value ? [[x(times[first + i]), y(value)]] : []));
  plot.trace("cap", steps, { gap: x(1) - x(0) });
  if (limit) plot.add("text", { class: "cap halo end", x: plot.right, y: y(limit) - 0.65 * plot.rem }, `${name} ${watts(limit)}`);
  plot.show(
    `The last ${shown} seconds. Now ${watts(visible.at(-1)?.at(-1) ?? 0)}, ${limit ? `against a ${name} of ${watts(limit)}` : `with no ${name}`}.`,
  );
}

/** @type {(site: pb.GetSiteResponse, age: number) => void} */
export function showPower(site, age) {
  const t = site.telemetry;
  show("power-note", t?.silent_floors_w ? `; the draw leaves out silent nodes, which may draw ${watts(t.silent_floors_w)}` : "");
  if (!t) {
    for (const id of ["power", "swing"]) show(id, empty("No telemetry: only a leader that hears its nodes has any"));
    return;
  }
  const times = t.history_s.map((time) => time - age);
  const returned = (t.returned_s ?? -Infinity) - age;
  history(
    "power",
    powerShown,
    times,
    [
      ["granted", t.granted_history_w],
      ["ballast", t.ballast_history_w],
      ["line", t.line_history_w],
      ["draw", t.draw_history_w],
    ],
    t.cap_history_w,
    "cap",
    returned,
  );
  history(
    "swing",
    swingShown,
    times,
    [
      ["granted", t.swing_history_w],
      ["draw", swings(t, brief)],
    ],
    t.swing_bound_history_w.map((bound, i) => (times[i] <= returned ? 0 : bound)), // none applies while power returns
    "bound",
    returned,
  );
}

/** @type {(feeder: pb.Feeder) => import("./dom.js").Child} */
function load({ age_s, draw_w, granted_w, charge_w }) {
  if (age_s === undefined) return tag("not heard", "warn");
  if (age_s > staleAfter) return tag(`${seconds(age_s)} old`, "warn");
  return meter(["granted", granted_w / charge_w], ["draw", draw_w / charge_w]);
}

/** @type {(feeder: pb.Feeder) => string} */
function capOf({ cap_w: ordered, cap_in_force_w: cap }) {
  if (!ordered) return "–";
  return cap && cap <= ordered ? watts(ordered) : `${cap ? watts(cap) : "none"}; ${watts(ordered)} ordered`;
}

/** @type {(feeders: pb.Feeder[]) => void} */
export function showFeeders(feeders) {
  show("feeders-note", feeders.some((f) => f.silent_floors_w > 0) && "; a range allows for silent nodes");
  if (feeders.length === 0) return show("feeders", empty("No node is enrolled"));
  /** @type {(text: (feeder: pb.Feeder) => string) => (feeder: pb.Feeder) => string} */
  const ifHeard = (text) => (feeder) => (feeder.age_s === undefined ? "–" : text(feeder));
  show(
    "feeders",
    table(feeders, [
      ["#", (f) => f.id],
      ["Load", load, "wide"],
      ["Draw", ifHeard((f) => watts(f.draw_w) + (f.silent_floors_w > 0 ? ` to ${watts(f.draw_w + f.silent_floors_w)}` : "")), "number"],
      ["Share", (f) => watts(f.charge_w), "number"],
      ["Cap", capOf, "number"],
      ["Level", ifHeard((f) => percent(f.level)), "number"],
      ["Nodes", (f) => count(f.nodes), "number"],
      ["By", (f) => html("span", { title: `allocated by controller ${f.controller}` }, `c${f.controller}`), "number"],
    ]),
  );
}

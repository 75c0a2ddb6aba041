// A chart of one series over a range of time, with events on it. It is read and zoomed by pointer or by keyboard.

import { byId, html, show } from "./dom.js";
import { toneOf } from "./events.js";
import { moment, seconds, several, span } from "./format.js";
import { linear, Plot } from "./plot.js";
import { around, scaled, ticks } from "./range.js";

/** @import { Range } from "./range.js" */
/** One step of a series. @typedef {pb.HistoryPoint & Range} Interval */
/** Gives a figure of the series with its unit. @typedef {(value: number) => string} Amount */
/** @typedef {{range: Range, answer: pb.GetHistoryResponse, events: pb.ClusterEvent[], amount: Amount}} Content */

/** The latest readings may not have been stored yet, which is no gap. */
const storingMs = 5000;
/** The width of an event's marker, in rem. Events that are closer share one, and a drag of under half of it is a click. */
const markerRem = 1.25;
const eventsRead = 3;

/** @type {(time: string | undefined) => number} */
const parse = (time) => Date.parse(time ?? "");

/**
 * A reading stands for the time since the one before. So where readings are further apart than the steps,
 * a point's measured time reaches back over the empty steps, and those are no gap.
 * @type {(answer: pb.GetHistoryResponse) => Interval[]}
 */
function intervalsOf({ points, step_s }) {
  let lastEnd = -Infinity;
  return points.map((point) => {
    const at = parse(point.at);
    const from = at - 1000 * point.measured_s < lastEnd ? lastEnd : at;
    lastEnd = at + 1000 * step_s;
    return { ...point, from, to: lastEnd };
  });
}

/** Splits intervals wherever one does not begin at the end of the last. @type {(intervals: Interval[]) => Interval[][]} */
function unbroken(intervals) {
  /** @type {Interval[][]} */
  const runs = [];
  intervals.forEach((interval, i) => {
    if (i === 0 || interval.from > intervals[i - 1].to + 1) runs.push([]);
    runs[runs.length - 1].push(interval);
  });
  return runs;
}

/** The times with no record: whole steps, and the shorter gaps that the answer lists. @type {(content: Content, intervals: Interval[]) => Range[]} */
function gapsOf({ range, answer }, intervals) {
  const end = Math.min(range.to, parse(answer.now) - storingMs - 1000 * Math.min(answer.step_s, 60));
  const missing = [...intervals, { from: end }].map(({ from }, i) => ({ from: intervals[i - 1]?.to ?? range.from, to: from }));
  const listed = answer.gaps.map((gap) => ({ from: Math.max(parse(gap.from), range.from), to: Math.min(parse(gap.to), range.to) }));
  return [...missing, ...listed].filter(({ from, to }) => to > from + 1);
}

export class Timeline {
  /** Unset while there is nothing to draw. @type {Content | undefined} */
  #content;
  /** @type {Interval[]} */
  #intervals = [];
  /** The time that is pointed at, and the one at which a drag began. @type {number | undefined} */
  #cursor;
  /** @type {number | undefined} */
  #anchor;
  #timeAt = linear(0, 1, 0, 1);
  /** How much time a marker covers. */
  #near = 0;

  /** @param {string} id of the chart, and with "-reading" of the text beneath it @param {(range: Range) => void} goTo */
  constructor(id, goTo) {
    this.id = id;
    this.goTo = goTo;
    const chart = byId(id);
    chart.tabIndex = 0;
    chart.addEventListener("pointerdown", (event) => {
      if (event.button !== 0) return;
      chart.setPointerCapture(event.pointerId);
      this.#follow(event);
      this.#anchor = this.#cursor;
    });
    chart.addEventListener("pointermove", (event) => this.#follow(event));
    chart.addEventListener("pointerup", () => this.#endDrag());
    chart.addEventListener("pointercancel", () => this.#leave());
    chart.addEventListener("pointerleave", ({ pointerType }) => pointerType === "mouse" && this.#leave()); // a finger's reading stays
    chart.addEventListener("keydown", (event) => this.#press(event));
  }

  /** @param {Content} content */
  show(content) {
    if (content.answer !== this.#content?.answer) this.#intervals = intervalsOf(content.answer);
    this.#content = content;
    const cursor = this.#cursor ?? Number.NaN;
    if (cursor < content.range.from || cursor > content.range.to) this.#cursor = undefined;
    this.#draw();
  }

  /** @param {Element} why there is no chart */
  clear(why) {
    this.#content = undefined;
    show(this.id, why);
    show(`${this.id}-reading`);
  }

  /** @param {number} time */
  #pointAt(time) {
    if (!this.#content) return;
    this.#cursor = Math.min(Math.max(time, this.#content.range.from), this.#content.range.to);
    this.#draw();
  }

  /** @param {PointerEvent} event */
  #follow(event) {
    this.#pointAt(this.#timeAt(event.clientX - byId(this.id).getBoundingClientRect().left));
  }

  #leave() {
    this.#cursor = undefined;
    this.#anchor = undefined;
    this.#draw();
  }

  #endDrag() {
    const [first, last] = [this.#anchor, this.#cursor];
    this.#anchor = undefined;
    if (first === undefined || last === undefined || Math.abs(last - first) < this.#near / 2) return this.#draw();
    this.#leave();
    this.goTo(around((first + last) / 2, Math.abs(last - first)));
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    if (!this.#content || event.ctrlKey || event.metaKey || event.altKey) return;
    const { range, answer } = this.#content;
    const cursor = this.#cursor ?? (range.from + range.to) / 2;
    const stride = event.shiftKey ? (range.to - range.from) / 20 : 1000 * answer.step_s;
    const zoomIn = () => this.goTo(scaled(range, 1 / 2, cursor));
    const act = {
      ArrowLeft: () => this.#pointAt(cursor - stride),
      ArrowRight: () => this.#pointAt(cursor + stride),
      Escape: () => this.#leave(),
      "+": zoomIn,
      "=": zoomIn,
      "-": () => this.goTo(scaled(range, 2, cursor)),
    }[event.key];
    if (!act) return;
    event.preventDefault();
    act();
  }

  #draw() {
    if (!this.#content) return;
    const { range, events, amount } = this.#content;
    const intervals = this.#intervals;
    const plot = new Plot(this.id);
    plot.top += 1.2 * plot.rem; // for the events' markers
    const unclipped = linear(range.from, range.to, plot.left, plot.right);
    const x = (/** @type {number} */ time) => Math.min(Math.max(unclipped(time), plot.left), plot.right);
    this.#timeAt = linear(plot.left, plot.right, range.from, range.to);
    this.#near = this.#timeAt(markerRem * plot.rem + 1) - this.#timeAt(0);

    const gaps = gapsOf(this.#content, intervals);
    plot.horizontal(x, ...ticks(range, Math.max(2, (plot.right - plot.left) / (5 * plot.rem))));
    drawGaps(plot, x, gaps);
    if (intervals.length > 0) drawIntervals(plot, x, intervals, amount);
    drawEvents(plot, x, events);
    if (this.#cursor !== undefined) {
      const edges = [x(this.#anchor ?? this.#cursor), x(this.#cursor)];
      plot.add("path", { class: "cursor", d: `M${edges[0]} ${plot.top}V${plot.bottom}H${edges[1]}V${plot.top}Z` });
    }
    const [low, high] = [Math.min(...intervals.map((i) => i.low_w)), Math.max(...intervals.map((i) => i.high_w))];
    const figures =
      intervals.length > 0 ? `${amount(low)} to ${amount(high)}${gaps.length > 0 ? ", with gaps" : ""}` : "nothing was recorded";
    plot.show(`From ${moment(range.from)} to ${moment(range.to)}: ${figures}.`);
    show(`${this.id}-reading`, this.#cursor !== undefined && this.#reading(this.#cursor, events, amount));
  }

  /** Says in words what the chart has at a time. @param {number} time @param {pb.ClusterEvent[]} events @param {Amount} amount */
  #reading(time, events, amount) {
    const near = events.filter((event) => Math.abs(parse(event.time) - time) <= this.#near);
    const interval = this.#intervals.find(({ from, to }) => from <= time && time < to);
    return [
      html("span", {}, interval ? describe(interval, amount) : `${moment(time)}: not recorded`),
      ...near.slice(0, eventsRead).map((event) => html("bdi", { class: `said ${toneOf(event)}` }, event.text)),
      near.length > eventsRead && html("span", {}, `and ${several(near.length - eventsRead, "more event")}`),
    ];
  }
}

/** @type {(interval: Interval, amount: Amount) => string} */
function describe({ from, to, low_w, mean_w, high_w, limit_w, silent_nodes, unheard_w }, amount) {
  const length = (to - from) / 1000;
  const limit = limit_w > 0 ? `; limit ${amount(limit_w)}` : "";
  const silent = silent_nodes > 0 ? `; with ${several(silent_nodes, "silent node")}, up to ${amount(high_w + unheard_w)}` : "";
  return `${moment(from)}, for ${length < 1 ? seconds(length) : span(length)}: ${amount(low_w)} to ${amount(high_w)}, mean ${amount(mean_w)}${limit}${silent}`;
}

/** Shades each gap. However short one is, it is drawn wide enough to see. @type {(plot: Plot, x: import("./plot.js").Scale, gaps: Range[]) => void} */
function drawGaps(plot, x, gaps) {
  const widths = gaps.map(({ from, to }) => Math.max(2, x(to) - x(from)));
  const boxes = gaps.map(({ from }, i) => `M${x(from)} ${plot.top}V${plot.bottom}h${widths[i]}V${plot.top}Z`);
  plot.add("path", { class: "gap", d: boxes.join("") });
  const widest = Math.max(...widths);
  if (widest < 7 * plot.rem) return;
  const middle = x(gaps[widths.indexOf(widest)].from) + widest / 2;
  plot.add("text", { class: "middle", x: middle, y: (plot.top + plot.bottom) / 2 }, "not recorded");
}

/** Draws each interval level across its own time, so that no line crosses a time that has no record. @type {(plot: Plot, x: import("./plot.js").Scale, intervals: Interval[], amount: Amount) => void} */
function drawIntervals(plot, x, intervals, amount) {
  const most = Math.max(...intervals.map((i) => Math.max(i.high_w + i.unheard_w, i.limit_w)));
  const least = Math.min(...intervals.map((i) => Math.min(i.low_w, i.limit_w || Infinity)));
  const y = plot.vertical(1.04 * most, amount, Math.max(0, least - 0.12 * most));
  /** @type {(run: Interval[], pick: (interval: Interval) => number) => string[]} */
  const corners = (run, pick) => run.flatMap((i) => [i.from, i.to].map((time) => `${x(time).toFixed(1)} ${y(pick(i)).toFixed(1)}`));
  /** @type {(kind: string, some: Interval[], outline: (run: Interval[]) => string[]) => void} */
  const path = (kind, some, outline) =>
    plot.add("path", { class: kind, d: unbroken(some).reduce((d, run) => `${d}M${outline(run).join("L")}`, "") });

  const partlyHeard = intervals.filter((i) => i.unheard_w > 0);
  const limited = intervals.filter((i) => i.limit_w > 0);
  path("band unheard", partlyHeard, (run) => [...corners(run, (i) => i.high_w + i.unheard_w), ...corners(run, (i) => i.high_w).reverse()]);
  path("band draw", intervals, (run) => [...corners(run, (i) => i.high_w), ...corners(run, (i) => i.low_w).reverse()]);
  path("trace draw", intervals, (run) => corners(run, (i) => i.mean_w));
  path("trace cap", limited, (run) => corners(run, (i) => i.limit_w));
}

/** Events that would overlap share a marker, which has their number and the colour of the worst. @type {(plot: Plot, x: import("./plot.js").Scale, events: pb.ClusterEvent[]) => void} */
function drawEvents(plot, x, events) {
  const radius = (markerRem * plot.rem) / 2;
  const placed = events.map((event) => ({ at: x(parse(event.time)), tone: toneOf(event) })).sort((a, b) => a.at - b.at);
  /** @type {(typeof placed)[]} */
  const groups = [];
  for (const event of placed) {
    if (event.at - (groups.at(-1)?.[0].at ?? -Infinity) > 2 * radius) groups.push([]);
    groups[groups.length - 1].push(event);
  }
  for (const group of groups) {
    const tone = ["bad", "warn"].find((worst) => group.some((event) => event.tone === worst)) ?? "";
    const [{ at }] = group;
    plot.add("path", { class: `stem ${tone}`, d: `M${at} ${plot.top}V${plot.bottom}` });
    plot.add("circle", { class: `marker ${tone}`, cx: at, cy: plot.top - radius, r: group.length > 1 ? radius : radius / 2 });
    if (group.length > 1) plot.add("text", { class: "middle tally", x: at, y: plot.top - radius }, group.length > 9 ? "+" : group.length);
  }
}

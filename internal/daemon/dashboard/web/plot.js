// Axes and lines, drawn at the size of their container.

import { byId, show, svg } from "./dom.js";

/** @import { Child } from "./dom.js" */
/** @typedef {(value: number) => number} Scale */

/** @type {(from: number, to: number, first: number, last: number) => Scale} */
export const linear = (from, to, first, last) => (value) => first + ((value - from) / (to - from)) * (last - first);

/** @type {(from: number, to: number, first: number, last: number) => Scale} */
export function logarithmic(from, to, first, last) {
  const scale = linear(Math.log(from), Math.log(to), first, last);
  return (value) => scale(Math.log(value));
}

export class Plot {
  /** @param {string} id of the container @param {number} [margin] on the left, in rem */
  constructor(id, margin = 4.2) {
    this.id = id;
    this.rem = Number.parseFloat(getComputedStyle(document.documentElement).fontSize);
    this.left = margin * this.rem;
    this.right = byId(id).clientWidth - this.rem;
    this.top = 0.6 * this.rem;
    this.bottom = byId(id).clientHeight - 1.5 * this.rem;
    /** @type {Child[]} */
    this.marks = [];
  }

  /** @param {string} tag @param {import("./dom.js").Attributes} attributes @param {Child} [content] */
  add(tag, attributes, content) {
    this.marks.push(svg(tag, attributes, content));
  }

  /**
   * Draws an axis from least to at least most, and returns its scale.
   * @param {number} most @param {(value: number) => string} label @param {number} [least]
   */
  vertical(most, label, least = 0) {
    const ceiling = Math.max(most, 1);
    const rough = (ceiling - least) / Math.max(2, (this.bottom - this.top) / (2.6 * this.rem));
    const decade = 10 ** Math.floor(Math.log10(rough));
    const step = decade * ([1, 2, 5].find((n) => n * decade >= rough) ?? 10);
    const y = linear(least, ceiling, this.bottom, this.top);
    for (let value = step * Math.ceil(least / step); value <= ceiling; value += step) {
      this.rule("grid", y(value));
      this.add("text", { class: "end", x: this.left - this.rem / 2, y: y(value) }, value ? label(value) : "0");
    }
    return y;
  }

  /** @param {Scale} x @param {number[]} values @param {(value: number) => string} label */
  horizontal(x, values, label) {
    for (const value of values) {
      this.add("path", { class: "grid", d: `M${x(value)} ${this.top}V${this.bottom}` });
      this.add("text", { class: "middle", x: x(value), y: this.bottom + this.rem }, label(value));
    }
  }

  /** Draws an axis of the last so many seconds, and returns its scale. @param {number} length */
  past(length) {
    const x = linear(-length, 0, this.left, this.right);
    this.horizontal(
      x,
      [-1, -2 / 3, -1 / 3, 0].map((part) => Math.round(part * length)),
      (t) => (t ? `−${-t} s` : "now"),
    );
    return x;
  }

  /** @param {string} kind @param {number} y */
  rule(kind, y) {
    this.add("path", { class: kind, d: `M${this.left} ${y}H${this.right}` });
  }

  /**
   * Draws a line through points, broken where they are more than gap apart.
   * @param {string} kind @param {[number, number][]} points @param {{gap?: number, filled?: boolean}} [options]
   */
  trace(kind, points, { gap = Infinity, filled = false } = {}) {
    let line = "";
    let area = "";
    let run = "";
    points.forEach(([x, y], i) => {
      run += `${run ? "L" : "M"}${x.toFixed(1)} ${y.toFixed(1)}`;
      if (i + 1 < points.length && Math.abs(points[i + 1][0] - x) <= gap) return;
      line += run;
      area += `${run}V${this.bottom}H${run.slice(1, run.indexOf(" "))}Z`;
      run = "";
    });
    if (filled) this.add("path", { class: `area ${kind}`, d: area });
    this.add("path", { class: `trace ${kind}`, d: line });
  }

  /** @param {string} description for those who cannot see it */
  show(description) {
    show(this.id, svg("svg", { role: "img", "aria-label": description }, this.marks));
  }
}

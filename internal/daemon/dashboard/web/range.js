// A range of time, as the history's address holds it: `last=24h`, or `from` and `to`.

import { Failure } from "./api.js";

/** Both are milliseconds since 1970, on the site's clock. @typedef {{from: number, to: number}} Range */

const second = 1000;
/** @type {Record<string, number>} */
const units = { s: second, m: 60 * second, h: 3600 * second, d: 86400 * second };
const narrowest = 2 * second;
const widest = 366 * units.d;
const lastDate = Date.UTC(2100, 0);

/** How far the site's clock is ahead of this browser's. */
let skew = 0;

export const siteNow = () => Date.now() + skew;

/** Takes the site's word for the time, and reports whether that was far from what was assumed. @param {string | undefined} now */
export function setSiteNow(now) {
  const error = now ? Date.parse(now) - siteNow() : 0;
  if (Math.abs(error) < 5 * second) return false;
  skew += error;
  return true;
}

/** The range that an address means at this moment, or what is wrong with the address. @type {(query: URLSearchParams) => Range | Failure} */
export function rangeIn(query) {
  const wrong = (/** @type {string} */ why) => new Failure("invalid_argument", why);
  if (!query.has("from") && !query.has("to")) {
    const [, number, unit] = /^([1-9]\d{0,3})([smhd])$/.exec(query.get("last") ?? "1h") ?? [];
    const to = siteNow();
    return unit ? { from: to - Number(number) * units[unit], to } : wrong("“last” must be a span such as 10m, 24h or 7d");
  }
  const from = Date.parse(query.get("from") ?? "");
  const to = query.has("to") ? Date.parse(query.get("to") ?? "") : siteNow();
  if (![from, to].every((time) => time >= 0 && time <= lastDate))
    return wrong("“from” and “to” must be times from 1970 to 2100, such as 2027-01-08T14:05:00Z");
  return from < to ? { from, to } : wrong("the range must end after it begins");
}

/** The history's address for another range, or for the last span such as "24h". @type {(range: Range | string, others?: URLSearchParams) => string} */
export function historyLink(range, others) {
  const query = new URLSearchParams(others);
  for (const name of ["from", "to", "last"]) query.delete(name);
  if (typeof range === "string") query.set("last", range);
  else for (const [name, time] of Object.entries(range)) query.set(name, iso(time));
  return `#/history?${String(query).replaceAll("%3A", ":")}`;
}

/** @type {(time: number) => string} */
export const iso = (time) => new Date(time).toISOString().replace(".000Z", "Z");

/** A range with this middle and about this width. It is moved back if it would end in the future. @type {(middle: number, width: number) => Range} */
export function around(middle, width) {
  const allowed = Math.min(Math.max(width, narrowest), widest);
  const to = Math.min(middle + allowed / 2, siteNow());
  const whole = (/** @type {number} */ time) => Math.round(time / second) * second;
  return { from: whole(to - allowed), to: whole(to) };
}

/** A range so many times as wide. @type {(range: Range, factor: number, middle?: number) => Range} */
export const scaled = ({ from, to }, factor, middle = (from + to) / 2) => around(middle, factor * (to - from));

/** A range that is later by a part of its width. @type {(range: Range, part: number) => Range} */
export const shifted = ({ from, to }, part) => around((from + to) / 2 + part * (to - from), to - from);

/** A time as a datetime-local input holds it. @type {(time: number) => string} */
export const asTyped = (time) => new Date(time - new Date(time).getTimezoneOffset() * units.m).toISOString().slice(0, 19);

const tickSteps = Object.entries({ s: [1, 2, 5, 10, 15, 30], m: [1, 2, 5, 10, 15, 30], h: [1, 2, 3, 6, 12], d: [1, 2, 7] }).flatMap(
  ([unit, counts]) => counts.map((n) => n * units[unit]),
);

/** At most about so many round times of the reader's zone, and how to label them. @type {(range: Range, most: number) => [number[], (time: number) => string]} */
export function ticks({ from, to }, most) {
  const rough = (to - from) / most;
  const step = tickSteps.find((length) => length >= rough) ?? Math.ceil(rough / units.d) * units.d;
  const offset = (/** @type {number} */ time) => new Date(time).getTimezoneOffset() * units.m;
  const times = [];
  for (let local = Math.ceil((from - offset(from)) / step) * step; local + offset(from) <= to; local += step) {
    // Long steps follow a change to summer time, and so stay on round hours.
    times.push(local + offset(step > units.h ? local + offset(from) : from));
  }
  function label(/** @type {number} */ time) {
    const clock = asTyped(time).slice(11);
    if (clock === "00:00:00" || step >= units.d) return new Date(time).toLocaleDateString("en", { month: "short", day: "numeric" });
    return step < units.m ? clock : clock.slice(0, 5);
  }
  return [times, label];
}

// Figures as people read them.

const digits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const whole = new Intl.NumberFormat("en");

/** @type {(value: number, unit: string) => string} */
function prefixed(value, unit) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log10(Math.abs(value) / 0.9995) / 3)));
  return `${digits.format(value / 1000 ** power)} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

/** @type {(value: number) => string} */
export const watts = (value) => prefixed(value, "W");

/** @type {(joules: number) => string} */
export const energy = (joules) => prefixed(joules / 3600, "Wh");

/**
 * The energy of a bill, after a tilde if any of it is an estimate.
 * @type {(bill: {energy_j: number, estimated_energy_j: number}) => string}
 */
export const billed = (bill) => `${bill.estimated_energy_j > 0 ? "~" : ""}${energy(bill.energy_j)}`;

/** @type {(value: number) => string} */
export const count = (value) => whole.format(value);

/** @type {(value: number, noun: string) => string} */
export const several = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @type {(part: number) => string} */
export const percent = (part) => `${Math.round(100 * part)}%`;

/** @type {(value: number) => string} */
export const seconds = (value) => (value < 0.9995 ? `${Math.round(1000 * value)} ms` : `${digits.format(value)} s`);

/** A longer time, roughly. @type {(value: number) => string} */
export function span(value) {
  if (value < 120) return `${Math.max(0, Math.round(value))} s`;
  if (value < 7200) return `${Math.round(value / 60)} min`;
  return value < 172800 ? `${Math.round(value / 3600)} h` : `${Math.round(value / 86400)} d`;
}

/** @type {(from?: string, to?: string) => string} */
export const between = (from, to) => (from ? span(((to ? Date.parse(to) : Date.now()) - Date.parse(from)) / 1000) : "");

/** @type {(job: pb.Job) => string} */
export const stateOf = (job) => job.state.replace("JOB_STATE_", "").toLowerCase();

const clock = new Intl.DateTimeFormat("en", { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" });

/** A time in the reader's zone, which it names. @type {(time: number) => string} */
export const moment = (time) => clock.format(time);

// Calls the API, and keeps each answer with its age.

import { token } from "./session.js";

const usualPatienceMs = 4000;
/** A feed that has failed tries again after at most this many seconds. */
const retryAfter = 2;

/** Anything older than this many seconds is marked stale. */
export const staleAfter = 5;

export const now = () => (Date.now() - performance.timeOrigin) / 1000;

export class Failure extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * @template {keyof pb.Calls} Name
 * @param {Name} name
 * @param {Partial<pb.Calls[Name][0]>} request
 * @param {number} [patienceMs]
 * @returns {Promise<pb.Calls[Name][1]>}
 */
export async function call(name, request, patienceMs = usualPatienceMs) {
  let response;
  let body;
  try {
    response = await fetch(`splay.v1.Splay/${name}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${token()}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(patienceMs),
    });
    body = await response.json();
  } catch {
    if (response?.status === 404) throw new Failure("unimplemented", `${location.host} does not serve ${name}`);
    throw new Failure("unavailable", `${location.host} does not answer`);
  }
  if (!response.ok) throw new Failure(body.code, body.message);
  return body;
}

/**
 * The latest answer to a call that is made again and again, one at a time.
 * @template T
 */
export class Feed {
  /** @type {T | undefined} */
  value;
  /** Of the latest call. @type {Failure | undefined} */
  failure;
  /** When value came. */
  at = now();
  #due = 0;

  /** @param {number} every seconds @param {() => Promise<T>} read */
  constructor(every, read) {
    this.every = every;
    this.read = read;
  }

  /** Calls if it is time to, and reports whether it did. */
  async poll() {
    const began = now();
    if (began < this.#due) return false;
    this.#due = Infinity;
    try {
      this.value = await this.read();
      this.at = now();
      this.failure = undefined;
    } catch (error) {
      if (!(error instanceof Failure)) throw error;
      this.failure = error;
    } finally {
      this.#due = began + (this.failure ? Math.min(this.every, retryAfter) : this.every);
    }
    return true;
  }

  /** Makes the next call due, unless one is under way. */
  hurry() {
    if (this.#due < Infinity) this.#due = 0;
  }

  /** The age from which value is stale. A feed that is seldom renewed has longer. */
  get lasts() {
    return this.every > retryAfter ? this.every + staleAfter : staleAfter;
  }

  /** Seconds since value came. */
  get age() {
    return now() - this.at;
  }

  /**
   * The age of value if it is old, was stale on arrival, or could not be renewed; or else 0.
   * @param {{freshness?: pb.Freshness, age_s?: number}} [answer] the part of value that says how old it was on arrival
   */
  staleness(answer) {
    const age = this.age + (answer?.freshness?.age_s ?? answer?.age_s ?? 0);
    return this.value && (age > this.lasts || this.failure || answer?.freshness?.stale) ? Math.max(1, age) : 0;
  }
}

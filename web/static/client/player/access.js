// A viewer's token, which a private room wants in the path of each of its files.

import { Failure, isFinal } from "../errors.js";

/** @typedef {string | (() => string | Promise<string>)} TokenSource A viewer's token, or a function that gets a new one. */

// A token is renewed when this share of its life has passed.
const RENEW_AT = 0.75;
// But no sooner than this after the last try, whatever the viewer's clock says.
const LEAST_GAP_MS = 5000;
// A source that has not answered is called again after a time that doubles between these.
const [LEAST_PATIENCE_MS, MOST_PATIENCE_MS] = [10000, 40000];
// A token begins with its expiry.
const TOKEN = /^\d+\.\S+$/;

export class Access {
  #source;
  #stop;
  #token = "";
  #renewAt = 0;
  /** @type {Promise<void> | undefined} */
  #renewing;

  /** @param {TokenSource} [source] @param {AbortSignal} [stop] Ends every wait for it. */
  constructor(source = "", stop = new AbortController().signal) {
    this.#stop = stop;
    if (typeof source === "string") this.#token = source;
    else this.#source = source;
  }

  /** What goes between an edge's origin and a file's path. */
  get prefix() {
    return this.#token && `/t/${encodeURIComponent(this.#token)}`;
  }

  /** Whether there is a function that gets new tokens. */
  get renewable() {
    return Boolean(this.#source);
  }

  /** The milliseconds until the token expires, by the viewer's clock, which may be wrong. */
  get life() {
    return 1000 * parseInt(this.#token) - Date.now();
  }

  /** Waits for the first token. A later one comes in the background, while the last is still good. */
  async ready() {
    if (!this.#token) await this.#renew();
    else if (Date.now() > this.#renewAt) this.#renew()?.catch(() => {}); // It is tried again.
  }

  /**
   * Replaces a token that an edge has refused, and reports whether there is another.
   * If the token has only expired, and the source may yet give one, what it throws is no Failure.
   * @param {string} prefix The one that was refused.
   * @param {string} reason The edge's.
   */
  async replace(prefix, reason) {
    const explain = (/** @type {Failure} */ failure) => {
      if (!reason.includes("expired")) return;
      throw isFinal(failure.cause) ? failure : new Error(failure.message);
    };
    if (prefix === this.prefix) await this.#renew()?.catch(explain);
    return prefix !== this.prefix;
  }

  #renew() {
    return this.#source && (this.#renewing ??= this.#ask(this.#source).finally(() => (this.#renewing = undefined)));
  }

  /** @param {() => string | Promise<string>} source */
  async #ask(source) {
    this.#renewAt = Date.now() + LEAST_GAP_MS;
    try {
      const token = await firstAnswer(source, this.#stop);
      if (TOKEN.test(this.#token) && !TOKEN.test(token)) throw new TypeError("that is not a viewer's token");
      this.#token = token;
    } catch (cause) {
      throw Object.assign(new Failure("unauthorized", "no token to watch with could be had"), { cause });
    }
    this.#renewAt = Date.now() + Math.max(LEAST_GAP_MS, RENEW_AT * this.life);
  }
}

/**
 * Calls a function again and again while no call has settled, and returns the first outcome. A call may hang, or only be slow.
 * @param {() => string | Promise<string>} source @param {AbortSignal} stop @returns {Promise<string>}
 */
function firstAnswer(source, stop) {
  const answered = new AbortController();
  let timer = 0;
  return new Promise((resolve, reject) => {
    const call = (/** @type {number} */ patience) => {
      timer = setTimeout(call, patience, Math.min(2 * patience, MOST_PATIENCE_MS));
      (async () => source())().then(resolve, reject);
    };
    stop.throwIfAborted();
    stop.addEventListener("abort", () => reject(stop.reason), { signal: answered.signal });
    call(LEAST_PATIENCE_MS);
  }).finally(() => {
    clearTimeout(timer);
    answered.abort();
  });
}

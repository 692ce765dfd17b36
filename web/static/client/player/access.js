// A viewer's token, which a private room wants in the path of each of its files.

import { Failure } from "../errors.js";

/** @typedef {string | (() => string | Promise<string>)} TokenSource A viewer's token, or a function that gets a new one. */

// A token is renewed when this share of its life has passed.
const RENEW_AT = 0.75;
// But no sooner than this after the last try, whatever the viewer's clock says.
const LEAST_GAP_MS = 5000;

export class Access {
  #source;
  #token = "";
  #renewAt = 0;
  /** @type {Promise<void> | undefined} */
  #renewing;

  /** @param {TokenSource} [source] */
  constructor(source = "") {
    if (typeof source === "string") this.#token = source;
    else this.#source = source;
  }

  /** What goes between an edge's origin and a file's path. */
  get prefix() {
    return this.#token && `/t/${encodeURIComponent(this.#token)}`;
  }

  /** Waits for the first token. A later one comes in the background, while the last is still good. */
  async ready() {
    if (!this.#token) await this.#renew();
    else if (Date.now() > this.#renewAt) this.#renew()?.catch(() => {}); // It is tried again.
  }

  /** Replaces a token that an edge has refused, and reports whether there is another. @param {string} prefix The one that was refused. */
  async replace(prefix) {
    if (prefix === this.prefix) await this.#renew();
    return prefix !== this.prefix;
  }

  #renew() {
    return this.#source && (this.#renewing ??= this.#ask(this.#source).finally(() => (this.#renewing = undefined)));
  }

  /** @param {() => string | Promise<string>} source */
  async #ask(source) {
    this.#renewAt = Date.now() + LEAST_GAP_MS;
    try {
      this.#token = await source();
    } catch (cause) {
      throw Object.assign(new Failure("unauthorized", "no token to watch with could be had"), { cause });
    }
    const life = 1000 * parseInt(this.#token) - Date.now(); // A token begins with its expiry.
    this.#renewAt = Date.now() + Math.max(LEAST_GAP_MS, RENEW_AT * life);
  }
}

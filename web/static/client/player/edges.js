// Fetches a feed's files from whichever edge gives them. A file has the same name and bytes at every edge.

import { Failure } from "../errors.js";

// An edge holds a request for the next part for about 0.5 s. If it has not answered by HEDGE_MS, the next edge is asked
// too. The first is not left, since it may only be waiting for a feed that stands still.
const HEDGE_MS = 850;
// A request is made anew when nothing has come for so long, before its headers or within its body.
const SILENCE_MS = 1500;
// Over HTTP/2 the next answer waits behind the one that was given up. So each silence doubles that time, up to this.
const MOST_SILENCE_MS = 6000;
// Every edge would give these refusals alike.
const [UNAUTHORIZED, NOT_LIVE] = [401, 409];

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** The room does not exist, or its recording was deleted. */
export class NoFeed extends Failure {
  constructor() {
    super("not_found", "there is no such room, or its recording was deleted");
  }
}

/**
 * Reports whether the body of a 404 is an edge's own. A proxy that has no edge may answer 404 too.
 * The texts are those of internal/wire/api/denial.go. @param {string} body
 */
export const isDenial = (body) => /^(there is no such room|this feed has no such segment or part)/.test(body);

/** Reports whether an answer is a proxy's page, or a captive portal's. No file of a feed is HTML. @param {Response} response */
export const isPage = (response) => Boolean(response.headers.get("Content-Type")?.startsWith("text/html"));

/**
 * Is told of a body's bytes as they come, and first of none, when its headers do.
 * @typedef {(received: number, total: number) => void} Progress
 */

export class Edges {
  /** Whether the room was last said to be in rehearsal. */
  early = false;

  #origins;
  #room;
  #access;
  #stop;
  #inUse = 0;
  #failing = 0; // requests that every edge has failed twice

  /**
   * @param {string[]} origins In order of preference.
   * @param {string} room
   * @param {import("./access.js").Access} access
   * @param {AbortSignal} stop Ends every request.
   */
  constructor(origins, room, access, stop) {
    if (origins.length === 0) throw new TypeError("give the URL of at least one edge");
    this.#origins = origins;
    this.#room = room;
    this.#access = access;
    this.#stop = stop;
  }

  /** Returns a file's URL, by default at the edge in use. @param {string} file */
  url(file, edge = this.#inUse) {
    return `${this.#origins[edge]}${this.#access.prefix}/live/${encodeURIComponent(this.#room)}/${file}`;
  }

  /** Returns a file's URLs at all edges, from the one in use on. @param {string} file */
  urls(file) {
    return this.#origins.map((_, i) => this.url(file, (this.#inUse + i) % this.#origins.length));
  }

  /** Asks the edge in use once for a JSON file that playback does not need. A failure counts against no edge. @param {string} file */
  async peek(file) {
    const response = await fetch(this.url(file), { signal: AbortSignal.any([this.#stop, AbortSignal.timeout(MOST_SILENCE_MS)]) });
    if (!response.ok) throw new Error(`the edge answers ${response.status} for ${file}`);
    return response.json();
  }

  /** Whether no edge gives a file that is needed. They are still being asked. */
  get unreachable() {
    return this.#failing > 0 && !this.early;
  }

  /**
   * Returns what `use` makes of a file. It goes on until an edge gives one that `use` takes, or says that there is none.
   * @template T
   * @param {string} file
   * @param {(body: Uint8Array<ArrayBuffer>) => T} use
   * @param {{signal?: AbortSignal, progress?: Progress}} [options]
   * @returns {Promise<T>}
   */
  async get(file, use, { signal = this.#stop, progress } = {}) {
    const patience = 2 * this.#origins.length;
    let [failures, refusals, silence] = [0, 0, SILENCE_MS];
    try {
      for (;;) {
        await this.#access.ready();
        const [asked, prefix, silent] = [this.#inUse, this.#access.prefix, new AbortController()];
        let timer = setTimeout(() => silent.abort(), silence);
        try {
          const response = await this.#ask(file, AbortSignal.any([silent.signal, signal, this.#stop]));
          this.early = response.status === NOT_LIVE;
          if (this.early) {
            await response.arrayBuffer().then(() => sleep(1000 + 500 * Math.random()));
            refusals = 0;
            continue;
          }
          if (response.status === UNAUTHORIZED) {
            const { reason } = await response.json();
            if (refusals === 2 || !await this.#access.replace(prefix, reason)) throw new Failure("unauthorized", reason);
            refusals++;
            continue;
          }
          return use(await read(response, (received, total) => {
            clearTimeout(timer);
            timer = setTimeout(() => silent.abort(), silence);
            progress?.(received, total);
          }));
        } catch (error) {
          signal.throwIfAborted();
          this.#stop.throwIfAborted();
          if (error instanceof Failure) throw error;
        } finally {
          clearTimeout(timer);
        }
        this.early = false;
        if (this.#inUse === asked) this.#inUse = (asked + 1) % this.#origins.length;
        const weight = silent.signal.aborted ? silence / SILENCE_MS : 1;
        if (failures < patience && (failures += weight) >= patience) this.#failing++;
        if (silent.signal.aborted) silence = Math.min(2 * silence, MOST_SILENCE_MS);
        if (failures >= patience) await sleep(500 + 500 * Math.random());
      }
    } finally {
      if (failures >= patience) this.#failing--;
    }
  }

  /**
   * Returns the first answer of the edge in use and, if that is late, of the next. Whichever gives it is used from then on.
   * @param {string} file
   * @param {AbortSignal} signal
   * @returns {Promise<Response>}
   */
  #ask(file, signal) {
    return new Promise((resolve, reject) => {
      /** @type {Set<AbortController>} */
      const pending = new Set();
      const attempt = async (/** @type {number} */ edge) => {
        const loser = new AbortController();
        pending.add(loser);
        const response = await fetch(this.url(file, edge), { signal: AbortSignal.any([signal, loser.signal]) }).catch(() => undefined);
        const denied = response?.status === 404 && await response.text().then(isDenial, () => false);
        clearTimeout(hedge);
        pending.delete(loser);
        if (response && !isPage(response) && (response.ok || [UNAUTHORIZED, NOT_LIVE].includes(response.status))) {
          if (edge !== first) this.#inUse = edge;
          resolve(response);
        } else if (denied) reject(new NoFeed());
        else if (pending.size) return;
        else reject(new Error(`no edge has given ${file}`));
        for (const other of pending) other.abort();
      };
      const [first, second] = [this.#inUse, (this.#inUse + 1) % this.#origins.length];
      const hedge = setTimeout(() => second !== first && attempt(second), HEDGE_MS);
      attempt(first);
    });
  }
}

/**
 * @param {Response} response
 * @param {Progress} progress
 */
async function read(response, progress) {
  const [total, reader] = [Number(response.headers.get("Content-Length")), response.body?.getReader()];
  /** @type {Uint8Array[]} */
  const chunks = [];
  let received = 0;
  progress(received, total);
  for (let next; (next = await reader?.read())?.value;) {
    chunks.push(next.value);
    progress((received += next.value.length), total);
  }
  const body = new Uint8Array(received);
  chunks.reduce((offset, chunk) => (body.set(chunk, offset), offset + chunk.length), 0);
  return body;
}

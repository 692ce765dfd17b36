// Requests and signaling streams, through whichever control node answers. It runs in browsers and in Node.

import { backOff, isFinal, Refusal } from "./errors.js";
import { Nodes } from "./nodes.js";
import { Outcome } from "./outcome.js";
import { randomText, readToken } from "./tokens.js";

/** @import { Directory } from "./directory.js" */

// A node that takes longer than this is passed over. The idempotency key makes that safe.
const PATIENCE_MS = 3000;
// After this long the next node is asked too, so that a join that meets a dead node still shows within 2 s.
const HEDGE_MS = 600;
// A request of over BULKY_BYTES, as an offer is, may be slow only because of our uplink, and a copy would make it slower. It is
// hedged only if its node has been silent for longer than a ping takes, and once in BULKY_HEDGE_MS.
const BULKY_BYTES = 4000;
const PING_MS = 1200;
const BULKY_HEDGE_MS = 10000;
// Signaling is pinged every second, so this allows for one that TCP must send again.
const SILENCE_MS = 2500;
// A node that is short of CPU pings with the number of seconds that its next ping may take.
const BUSY_PING = /^:busy (\d)$/;
// An upload, each piece of a download or the deletion of a recording may take this long.
const SLOW_MS = 30000;

// What fetch takes as a header's value. It drops a line break at the end.
const HEADER_TEXT = /^[\t -~\x80-\xff]*[\r\n]*$/;

/** Speaks to the control nodes with one token. */
export class Client extends EventTarget {
  /** The bearer token. It may be replaced by a newer one of the same holder. */
  token;
  /** @protected */
  nodes;

  #heardAt = -Infinity;
  #bulkyHedgeAt = -Infinity;

  /**
   * @param {string[] | string | Directory} urls The control nodes. Give several, so that a request outlives any one.
   * @param {string} token
   * @param {() => Promise<string[]>} [discover] Returns the present URLs when all have failed. A Directory does that by itself.
   */
  constructor(urls, token, discover) {
    super();
    const { room } = readToken(token);
    this.token = token;
    if (typeof urls === "string" || Array.isArray(urls)) this.nodes = new Nodes([urls].flat(), discover);
    else this.nodes = new Nodes(urls.controlOf(room), async () => (await urls.renew()).controlOf(room));
  }

  /** When signaling last said anything, by performance.now. */
  get heardAt() {
    return this.#heardAt;
  }

  /**
   * Makes any request of the API. However many nodes it asks, it happens once. It throws a Refusal.
   * @param {string} method @param {string} path @param {object} [body] @param {number} [tries]
   * @param {string} [key] An idempotency key of your own, with which a later call gets this one's answer.
   * @returns {Promise<any>}
   */
  request(method, path, body, tries, key) {
    if (body instanceof Blob) return this.slowly(method, path, body).then((response) => response.json());
    const headers = { "Content-Type": "application/json", "Idempotency-Key": key || randomText(), "Request-Timeout-Ms": `${PATIENCE_MS}` };
    const outcome = new Outcome();
    // A page is often closed just after a leave, and a node drops a request whose client has hung up.
    const options = { method, body: JSON.stringify(body), keepalive: /** @type {{op?: string}} */ (body)?.op === "leave" };
    return this.#retry(() => this.#hedge(path, headers, options, outcome), tries).catch(async (error) => {
      const anyKeyWillDo = error.instead && method === "POST" && !key && !path.includes("?");
      if (anyKeyWillDo) return this.request(method, `${path}?cell=${error.instead}`, body, tries);
      throw method === "GET" || tries === 1 ? error : await outcome.qualify(error);
    });
  }

  /**
   * Makes a request whose answer may be slow to begin, and which is safe to repeat. It asks one node at a time.
   * @protected @param {string} method @param {string} path @param {Blob} [body] @returns {Promise<Response>}
   */
  slowly(method, path, body) {
    const outcome = new Outcome({ keyless: true });
    return this.#retry(async (node) => {
      const silent = new AbortController();
      /** @type {<T>(step: Promise<T>) => Promise<T>} */
      const inTime = (step) => {
        const timer = setTimeout(() => silent.abort(), SLOW_MS);
        return step.finally(() => clearTimeout(timer));
      };
      const response = await inTime(outcome.note(this.#fetch(node, path, {}, { method, body, signal: silent.signal })));
      const reader = response.body?.getReader();
      return new Response(reader && new ReadableStream({
        pull: (stream) => inTime(reader.read()).then(({ done, value }) => (done ? stream.close() : stream.enqueue(value))),
        cancel: (reason) => reader.cancel(reason),
      }), response);
    }).catch(async (error) => Promise.reject(method === "GET" ? error : await outcome.qualify(error)));
  }

  /** Tries one node after another, until one gives a definite answer. @template T @param {(node: number) => Promise<T>} attempt */
  async #retry(attempt, tries = 2 * this.nodes.urls.length) {
    for (let failures = 0; ; failures++) {
      const node = this.nodes.present;
      try {
        return await attempt(node);
      } catch (error) {
        if (isFinal(error) || (error instanceof Refusal && error.instead)) throw error;
        this.nodes.passOver(node);
        if (failures + 1 >= tries) throw error instanceof Refusal ? error : Object.assign(unreachable(), { cause: error });
        await backOff(failures, error);
      }
    }
  }

  /**
   * Asks the present node, and the next too if that is silent for a while. The first definite answer counts.
   * @param {string} path @param {Record<string, string>} headers @param {RequestInit} options @param {Outcome} outcome
   */
  #hedge(path, headers, options, outcome) {
    const first = this.nodes.present;
    let waiting = 0, timer = 0;
    return new Promise((resolve, reject) => {
      const ask = async (/** @type {number} */ node) => {
        waiting++;
        try {
          const response = this.#fetch(node, path, headers, { ...options, signal: this.#deadline(String(options.body)) });
          resolve(await (await outcome.note(response)).json());
          if (waiting > 1 && this.nodes.present === first) this.nodes.present = node;
        } catch (error) {
          if (isFinal(error) || waiting === 1) reject(error);
        }
        waiting--;
      };
      ask(first);
      const hedge = () => this.#mayHedge(String(options.body)) && ask(this.nodes.after(first));
      if (this.nodes.urls.length > 1) timer = setTimeout(hedge, HEDGE_MS);
    }).finally(() => clearTimeout(timer));
  }

  /**
   * Gives a bulky request twice as long while signaling is heard. Our uplink is then the likely delay,
   * and what we gave up would still have to cross it, ahead of the next try.
   * @param {string} body
   */
  #deadline(body) {
    if (body.length <= BULKY_BYTES) return AbortSignal.timeout(PATIENCE_MS);
    const late = new AbortController();
    const abortAfter = (/** @type {number} */ ms, unless = () => false) => {
      AbortSignal.timeout(ms).onabort = () => unless() || late.abort();
    };
    abortAfter(PATIENCE_MS, () => performance.now() - this.#heardAt < SILENCE_MS);
    abortAfter(2 * PATIENCE_MS);
    return late.signal;
  }

  /** @param {string} body */
  #mayHedge(body) {
    const now = performance.now();
    if (body.length <= BULKY_BYTES) return true;
    if (now - this.#heardAt < PING_MS || now - this.#bulkyHedgeAt < BULKY_HEDGE_MS) return false;
    this.#bulkyHedgeAt = now;
    return true;
  }

  /**
   * EventSource would do, if it could send a token or notice a silent server.
   * @protected @param {string} path @param {Record<string, string>} headers @param {AbortSignal} stop
   */
  async *lines(path, headers, stop) {
    const silent = new AbortController();
    let watchdog = setTimeout(() => silent.abort(), 2 * SILENCE_MS);
    try {
      const response = await this.#fetch(this.nodes.present, path, headers, { signal: AbortSignal.any([stop, silent.signal]) });
      const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
      for (let rest = "", chunk; !(chunk = await reader.read()).done; ) {
        clearTimeout(watchdog);
        this.#heardAt = performance.now();
        const lines = (rest + chunk.value).split("\n");
        const seconds = Math.max(1, ...lines.map((line) => Number(BUSY_PING.exec(line)?.[1] ?? 1)));
        watchdog = setTimeout(() => silent.abort(), SILENCE_MS + 1000 * (seconds - 1));
        rest = lines.pop() ?? "";
        yield* lines;
      }
    } finally {
      clearTimeout(watchdog);
      silent.abort();
    }
  }

  /** @param {number} node @param {string} path @param {Record<string, string>} headers @param {RequestInit} options */
  async #fetch(node, path, headers, options) {
    // fetch throws alike for a dead node and for text that no header can hold, so such text is refused first.
    if (!HEADER_TEXT.test(this.token)) throw new Refusal("unauthorized", "the token is malformed");
    if (!HEADER_TEXT.test(headers["Idempotency-Key"] ?? "")) throw new Refusal("bad_request", "an idempotency key must be Latin-1 text");
    headers = { ...headers, Authorization: `Bearer ${this.token}` };
    const response = await fetch(this.nodes.urls[node] + path, { ...options, headers });
    if (response.ok) return response;
    const { code, reason, instead } = await response.json();
    // A proxy's error may be JSON too, and says nothing of the request.
    const ours = typeof code === "string" && typeof reason === "string" && ![502, 504].includes(response.status);
    if (!ours) throw new Error(`HTTP ${response.status}`);
    throw new Refusal(code, reason, 1000 * (Number(response.headers.get("Retry-After")) || 0), instead);
  }
}

const unreachable = () => new Refusal("unavailable", "the service cannot be reached; check your connection");

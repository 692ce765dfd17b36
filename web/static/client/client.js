// Requests and signaling streams, through whichever control node answers. It runs in browsers, Node and React Native.

import { afterTimeout, firstOf } from "./abort.js";
import { backOff, isFinal, Refusal } from "./errors.js";
import { namedIn, Nodes } from "./nodes.js";
import { Outcome } from "./outcome.js";
import { randomText, readToken } from "./tokens.js";
import { builtInTransport, readAll } from "./transport.js";

/** @import { Directory } from "./directory.js" */
/** @import { Named } from "./nodes.js" */
/** @import { TextStream, Transport } from "./transport.js" */

/**
 * @typedef {object} ClientOptions
 * @property {() => Promise<string[]>} [discover] Returns the present URLs when all have failed. A Directory does that by itself.
 * @property {Transport} [transport] Carries signaling. The default is fetch, or XMLHttpRequest where fetch cannot stream.
 */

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
// At most so many silent nodes are asked at once, which reaches past three dead API nodes to a member.
const MOST_ASKED = 4;
// A member of the ledger asks a stream's client to move to the API nodes, which it names.
const MOVE = ":move ";
// A client that cannot reach the API nodes still tries them every few minutes.
const MOST_IGNORED_MOVES = 6;

// What fetch takes as a header's value. It drops a line break at the end.
const HEADER_TEXT = /^[\t -~\x80-\xff]*[\r\n]*$/;

/** Speaks to the control nodes with one token. */
export class Client extends EventTarget {
  /** The bearer token. It may be replaced by a newer one of the same holder. */
  token;
  /** @protected */
  nodes;
  /** @protected */
  transport;

  #ofRoom;
  #heardAt = -Infinity;
  #bulkyHedgeAt = -Infinity;
  /** The moves since a preferred node last spoke. So many requests to move are ignored on each stream. */
  #moves = 0;

  /**
   * @param {string[] | string | Directory | Named} urls The control nodes. Give several, so that a request outlives any one.
   * @param {string} token
   * @param {ClientOptions | ClientOptions["discover"]} [options]
   */
  constructor(urls, token, options) {
    super();
    const { discover, transport } = typeof options === "function" ? { discover: options, transport: undefined } : (options ?? {});
    if (transport !== undefined && typeof transport !== "function") throw new TypeError("transport must be a function (url, request)");
    this.transport = transport ?? builtInTransport();
    const { room } = readToken(token);
    this.token = token;
    this.#ofRoom = Boolean(room);
    if (typeof urls === "string" || Array.isArray(urls)) this.nodes = new Nodes([urls].flat(), discover);
    else if (!("renew" in urls)) this.nodes = new Nodes(urls.control, discover).fallBackOn(urls.fallback);
    else this.nodes = new Nodes(urls.controlOf(room), async () => (await urls.renew()).controlOf(room)).fallBackOn(urls.fallbackOf(room));
    // A room's clients are many, and would otherwise all meet at the first node.
    if (room) this.nodes.beginAtRandom(typeof urls === "object" && "renew" in urls ? urls.homeOf(room) : []);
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
      if (!response.body) return response; // A fetch that cannot stream, as React Native's, has the whole answer already.
      const reader = response.body.getReader();
      return new Response(new ReadableStream({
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
   * Asks the present node, and one more whenever all that were asked have been silent for a while. The first definite answer counts.
   * @param {string} path @param {Record<string, string>} headers @param {RequestInit} options @param {Outcome} outcome
   */
  #hedge(path, headers, options, outcome) {
    const first = this.nodes.present;
    // A lone URL may be a proxy's, which hands each request to any node, a hung one too. So it is itself asked again.
    let hedges = (this.nodes.urls.length > 1 ? Math.min(MOST_ASKED, this.nodes.urls.length) : MOST_ASKED) - 1;
    let [waiting, timer, last] = [0, 0, first];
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
      const hedge = () => {
        if (this.#mayHedge(String(options.body))) ask((last = this.nodes.after(last)));
        if (--hedges > 0) timer = setTimeout(hedge, HEDGE_MS);
      };
      timer = setTimeout(hedge, HEDGE_MS);
    }).finally(() => clearTimeout(timer));
  }

  /**
   * Gives a bulky request twice as long while signaling is heard. Our uplink is then the likely delay,
   * and what we gave up would still have to cross it, ahead of the next try.
   * @param {string} body
   */
  #deadline(body) {
    if (body.length <= BULKY_BYTES) return afterTimeout(PATIENCE_MS);
    const late = new AbortController();
    const abortAfter = (/** @type {number} */ ms, unless = () => false) => {
      afterTimeout(ms).onabort = () => unless() || late.abort();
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
   * Yields a stream's lines until it ends or fails, and then turns to the next node. If a better node is named, it resumes there,
   * with the headers as they are by then. EventSource would do, if it could send a token or notice a silent server.
   * @protected @param {string} path @param {Record<string, string>} headers @param {AbortSignal} stop
   */
  async *lines(path, headers, stop) {
    while (yield* this.#linesOfOneNode(path, headers, stop));
  }

  /** Returns whether the client has moved. @param {string} path @param {Record<string, string>} headers @param {AbortSignal} stop */
  async *#linesOfOneNode(path, headers, stop) {
    const silent = new AbortController();
    let watchdog = setTimeout(() => silent.abort(), 2 * SILENCE_MS);
    let [node, moved, ignore] = [this.nodes.present, false, this.#moves];
    try {
      const opened = await this.#open(path, headers, firstOf([stop, silent.signal]));
      const { response } = opened;
      node = opened.node;
      // Another cell forwards this stream, and need not.
      if (opened.forwarded && this.#moves === 0) return (moved = this.#noteMove());
      for (let rest = "", piece; (piece = await response.read()) !== undefined; ) {
        clearTimeout(watchdog);
        this.#heardAt = performance.now();
        const lines = (rest + piece).split("\n");
        const seconds = Math.max(1, ...lines.map((line) => Number(BUSY_PING.exec(line)?.[1] ?? 1)));
        watchdog = setTimeout(() => silent.abort(), SILENCE_MS + 1000 * (seconds - 1));
        rest = lines.pop() ?? "";
        if (this.nodes.isPreferred(node)) this.#moves = 0;
        yield* lines;
        const move = lines.find((line) => line.startsWith(MOVE));
        if (move && --ignore < 0 && this.nodes.reorder(node, JSON.parse(move.slice(MOVE.length)))) return (moved = this.#noteMove());
      }
      return false;
    } finally {
      if (!moved) this.nodes.passOver(node);
      clearTimeout(watchdog);
      silent.abort();
    }
  }

  #noteMove() {
    this.#moves = Math.min(this.#moves + 1, MOST_IGNORED_MOVES);
    return true;
  }

  /**
   * Opens a stream at the present node, and at one more whenever all that were asked have been silent for a while.
   * @param {string} path @param {Record<string, string>} headers @param {AbortSignal} stop
   * @returns {Promise<{node: number, response: TextStream, forwarded: boolean}>}
   */
  #open(path, headers, stop) {
    const first = this.nodes.present;
    /** @type {Set<AbortController>} */
    const waiting = new Set();
    let [asked, timer] = [0, 0];
    return new Promise((resolve, reject) => {
      const ask = async (/** @type {number} */ node) => {
        const unwanted = new AbortController();
        waiting.add(unwanted);
        if (++asked < Math.min(MOST_ASKED, this.nodes.urls.length)) timer = setTimeout(() => ask(this.nodes.after(node)), HEDGE_MS);
        try {
          const response = await this.#stream(node, path, headers, firstOf([stop, unwanted.signal]));
          if (unwanted.signal.aborted) return;
          waiting.delete(unwanted);
          for (const other of waiting) other.abort();
          if (this.nodes.present === first) this.nodes.present = node;
          const { control, fallback } = namedIn(response.headers), url = this.nodes.urls[node];
          const forwarded = this.nodes.isPreferred(this.nodes.present) && control.length > 0 && ![...control, ...fallback].includes(url);
          resolve({ node, response, forwarded });
        } catch (error) {
          waiting.delete(unwanted);
          if (isFinal(error) || waiting.size === 0) reject(error);
        }
      };
      ask(first);
    }).finally(() => clearTimeout(timer));
  }

  /** @param {number} node @param {string} path @param {Record<string, string>} headers @param {RequestInit} options */
  async #fetch(node, path, headers, options) {
    const response = await fetch(this.nodes.urls[node] + path, { ...options, headers: this.#authorized(headers) });
    this.#learnFrom(node, response);
    if (!response.ok) throw errorOf(response, await response.json());
    return response;
  }

  /** @param {number} node @param {string} path @param {Record<string, string>} headers @param {AbortSignal} signal */
  async #stream(node, path, headers, signal) {
    const { transport } = this;
    if (!transport) throw new Refusal("unsupported", "signaling needs a fetch that streams, XMLHttpRequest, or the option transport");
    const response = await transport(this.nodes.urls[node] + path, { headers: this.#authorized(headers), signal });
    if (typeof response?.read !== "function" || typeof response.headers?.get !== "function") {
      throw new Refusal("unsupported", "the transport must resolve with {status, headers, read}");
    }
    this.#learnFrom(node, response);
    if (response.status < 200 || response.status > 299) throw errorOf(response, JSON.parse(await readAll(response)));
    return response;
  }

  /** @param {Record<string, string>} headers */
  #authorized(headers) {
    // fetch throws alike for a dead node and for text that no header can hold, so such text is refused first.
    if (!HEADER_TEXT.test(this.token)) throw new Refusal("unauthorized", "the token is malformed");
    if (!HEADER_TEXT.test(headers["Idempotency-Key"] ?? "")) throw new Refusal("bad_request", "an idempotency key must be Latin-1 text");
    return { ...headers, Authorization: `Bearer ${this.token}` };
  }

  /** Takes note of the nodes that an answer names. @param {number} node @param {Pick<TextStream, "headers">} response */
  #learnFrom(node, response) {
    const named = namedIn(response.headers);
    // An operator's client has rooms in every cell, so it follows only the cell of the node that it is using.
    const concernsUs = this.#ofRoom || [...named.control, ...named.fallback].includes(this.nodes.urls[node]);
    if (named.control.length > 0 && concernsUs) this.nodes.learn(node, named);
  }
}

/** Returns the error that an answer stands for. @param {Omit<TextStream, "read">} response @param {any} body */
function errorOf({ status, headers }, { code, reason, instead }) {
  // A proxy's error may be JSON too, and says nothing of the request.
  const ours = typeof code === "string" && typeof reason === "string" && ![502, 504].includes(status);
  return ours ? new Refusal(code, reason, 1000 * (Number(headers.get("Retry-After")) || 0), instead) : new Error(`HTTP ${status}`);
}

const unreachable = () => new Refusal("unavailable", "the service cannot be reached; check your connection");

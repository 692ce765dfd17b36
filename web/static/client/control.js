// The HTTP API and the signaling of a cell, through whichever control node answers.

/**
 * @typedef {"invite" | "join" | "leave" | "kick" | "mute" | "unmute" | "ask" | "accept" | "spotlight" | "rename" | "end" | "layout" | "message" | DeviceOp} Op
 * @typedef {"mic_on" | "mic_off" | "camera_on" | "screen_on" | "video_off"} DeviceOp
 * @typedef {{self?: boolean, host?: boolean, operator?: boolean}} Mutes
 * @typedef {{version: number, op: Op, speaker?: number, by: number, operator?: boolean, seat: number, name?: string, mutes?: Mutes,
 *   reason?: "disconnected" | "empty", layout?: Layout}} SeatEvent
 * @typedef {{x?: number, y?: number, width: number, height: number}} Rect In shares of the canvas.
 * @typedef {"auto" | "fill" | "fit"} Fit
 * @typedef {{kind?: "grid" | "spotlight" | "side_by_side" | "custom", tiles?: (Rect & {speaker?: number, fit?: Fit})[], fit?: Fit,
 *   hide_names?: boolean, hide_talking?: boolean, background?: {color?: string, image?: string}, logo?: {image?: string, place?: Rect},
 *   avatars?: Record<number, string>}} Layout
 * @typedef {{speaker?: number, name?: string}} Person
 * @typedef {{version: number, seats: (Person & {muted_by?: number, mutes?: Mutes, mic_off?: boolean, video?: "screen" | "off"})[], invited?: number[], silenced?: number[], asking?: Person[], spotlight?: number, layout?: Layout, ended?: boolean}} Seats
 * @typedef {{node: string, run: number, epoch: number}} Post
 * @typedef {{version: number, primary?: Post, standby?: Post, turn_ms?: number}} Relays
 * @typedef {{speaker: number, codec: "VP8" | "H264", unseen_by?: number[]}} CodecChoice
 * @typedef {{speaker: number, media?: "audio" | "video", reason: string, message: string}} Problem
 * @typedef {{seats?: Seats, event?: SeatEvent, relays?: Relays, notice?: {speaker: number, late: boolean},
 *   presence?: {disconnected: number[], codecs?: CodecChoice[], problems?: Problem[]}, token?: string}} Signal
 */

/** The speaker who hosts a room. */
export const HOST = 1;

// A node that takes longer than this is passed over. The idempotency key makes that safe.
const PATIENCE_MS = 3000;
// After this long the next node is asked too, so that a join that meets a dead node still shows within 2 s.
const HEDGE_MS = 600;
// A request of over BULKY_BYTES, as an offer is, may be slow only because of our uplink, and a copy would make it slower. It is
// hedged only if its node has been silent for longer than a ping takes, and once in BULKY_HEDGE_MS.
const BULKY_BYTES = 4000;
const PING_MS = 1200;
const BULKY_HEDGE_MS = 10000;
// A longer list of nodes than this may be of several cells.
const USUAL_NODES = 3;
// Signaling is pinged every second, so this allows for one that TCP must send again.
const SILENCE_MS = 2500;
// A node that is short of CPU pings with the number of seconds that its next ping may take.
const BUSY_PING = /^:busy (\d)$/;
// An image may take this long to upload, and is sent to one node at a time.
const UPLOAD_MS = 30000;
const MIN_BACKOFF_MS = 400;
const MAX_BACKOFF_MS = 3000;

/** Why something did not work. Its code is for a program, and its message is fit to show to a person. */
export class Failure extends Error {
  /** @param {string} code @param {string} reason */
  constructor(code, reason) {
    super(reason);
    this.code = code;
  }
}

/** A request that the cell refused. */
export class Refusal extends Failure {
  /** @param {string} code One of the codes in the API's description. @param {string} reason */
  constructor(code, reason, retryAfterMs = 0, instead = "") {
    super(code, reason);
    this.retryAfterMs = retryAfterMs;
    /** A cell that would open a room under a new key, if this opening's key needs one that does not answer. */
    this.instead = instead;
  }
}

/** @param {unknown} error */
export const isFinal = (error) => error instanceof Refusal && !["unavailable", "rate_limited"].includes(error.code);

/**
 * Waits a random while, longer with each failure, so that a crowd does not return as one. The first retry
 * goes to another node. Each later one also waits for as long as the last refusal asked.
 * @param {number} failures @param {unknown} [error] The last failure.
 */
export function backOff(failures, error) {
  const asked = failures > 0 && error instanceof Refusal ? error.retryAfterMs : 0;
  return new Promise((done) => setTimeout(done, asked + Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** failures, MAX_BACKOFF_MS)));
}

/** @param {string} token */
function claimsOf(token) {
  try {
    return JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    throw new Refusal("unauthorized", "the token is malformed");
  }
}

/** Speaks to a cell's control nodes with one token. It fires "ownmute" as it asks to mute or unmute the token's holder. */
export class Control extends EventTarget {
  /** Called with each token that signaling gives in place of the last. Keep it, to come back with. @type {((token: string) => void) | undefined} */
  onrenew;

  #urls;
  #discover;
  #token;
  #node = 0;
  #passedOver = 0;
  #heardAt = -Infinity;
  #bulkyHedgeAt = -Infinity;

  /**
   * @param {string[]} urls @param {string} token An operator's, a host's or a guest's.
   * @param {() => Promise<string[]>} [discover] Returns the present URLs. It is called when all have failed, as nodes may have been replaced.
   */
  constructor(urls, token, discover) {
    super();
    this.#urls = urls;
    this.#discover = discover;
    this.#token = token;
    const claims = claimsOf(token);
    /** The room that the token is for. @type {string} */
    this.room = claims.room;
    /** The token's holder. @type {number} */
    this.speaker = claims.speaker;
    /** @type {"operator" | "host" | "guest" | "audience"} */
    this.role = claims.role;
  }

  /** When signaling last said anything, by performance.now. */
  get heardAt() {
    return this.#heardAt;
  }

  /** @returns {Promise<{state: Seats, disconnected: number[], feeds: string[], watch: string[], ice_servers: RTCIceServer[] | null}>} */
  show() {
    return this.request("GET", `/v1/rooms/${this.room}`);
  }

  /**
   * Returns a token with which viewers can ask for a seat. It takes the host's.
   * @param {string} [viewer] The application's id for one viewer, whose limits are then their own.
   * @returns {Promise<string>}
   */
  async audienceToken(viewer) {
    return (await this.request("POST", `/v1/rooms/${this.room}/tokens`, { speaker: 0, viewer })).token;
  }

  /**
   * Asks for a seat, with the audience's token. The one returned can follow the
   * room, and can join once the host has accepted.
   * @param {string} name @returns {Promise<SeatEvent & {token: string}>}
   */
  ask(name) {
    return this.request("POST", `/v1/rooms/${this.room}/asks`, { name, secret: randomText() });
  }

  /** @returns {Promise<SeatEvent & {token: string}>} */
  invite() {
    return this.request("POST", `/v1/rooms/${this.room}/invitations`);
  }

  /**
   * Changes a seat, and returns the change's place in the room's order.
   * @param {"join" | "leave" | "kick" | "mute" | "unmute" | "accept" | "spotlight" | "rename" | DeviceOp} op
   * @param {number} speaker Whom it is about. To spotlight 0 shows the grid.
   * @param {string} [name] What to call whoever joins, or is renamed.
   * @param {string} [client] As in an offer. It then cannot change a seat that a later client has joined.
   * @param {boolean} [stopped] With video_off: no video is sent while it is off, so the feed may show any that comes.
   * @returns {Promise<SeatEvent>}
   */
  change(op, speaker = this.speaker, name, client, stopped) {
    const answer = this.request("POST", `/v1/rooms/${this.room}/changes`, { op, speaker, name, client, stopped });
    if (speaker === this.speaker && (op === "mute" || op === "unmute")) {
      this.dispatchEvent(new CustomEvent("ownmute", { detail: { muted: op === "mute", answer } }));
    }
    return answer;
  }

  /**
   * Changes how the feed looks. What the change leaves out stays as it is. It takes the host's token.
   * @param {Layout} change @returns {Promise<SeatEvent>}
   */
  setLayout(change) {
    return this.request("PATCH", `/v1/rooms/${this.room}/layout`, change);
  }

  /**
   * Saves a PNG, JPEG, WebP or GIF of up to 10 MB, and returns the id by which a layout can name it. It takes the host's token.
   * @param {Blob} file @returns {Promise<{id: string, width: number, height: number}>}
   */
  async uploadImage(file) {
    if (file.size > 10 << 20) throw new Refusal("bad_request", "an image is at most 10 MB");
    return this.request("POST", `/v1/rooms/${this.room}/images`, file);
  }

  /**
   * Puts text of up to 1,024 bytes into the feed, at the frame that is being captured. Viewers get it from a Timeline.
   * @param {string} data @returns {Promise<SeatEvent>}
   */
  sendMessage(data) {
    return this.request("POST", `/v1/rooms/${this.room}/messages`, { data });
  }

  /** @returns {Promise<SeatEvent>} */
  end() {
    return this.request("DELETE", `/v1/rooms/${this.room}`);
  }

  /**
   * Passes an offer to a relay. It is tried once: after a failure, make a fresh one.
   * @param {string} relay @param {string} sdp
   * @param {{client: string, age_ms: number, encoding_ms?: number}} [from] Names the client, and says for how long it has had the seat,
   * and for how long after an unmute its video may still be from before.
   * @returns {Promise<{relay: Post, sdp: string}>}
   */
  offer(relay, sdp, from) {
    return this.request("POST", `/v1/rooms/${this.room}/offers?relay=${encodeURIComponent(relay)}`, { relay, sdp, ...from }, 1);
  }

  /**
   * Makes any request of the API. However many nodes it asks, it happens once.
   * @param {string} method @param {string} path @param {object} [body]
   * @returns {Promise<any>}
   */
  async request(method, path, body, tries = 2 * this.#urls.length) {
    const headers = { "Content-Type": "application/json", "Idempotency-Key": randomText(), "Request-Timeout-Ms": String(PATIENCE_MS) };
    for (let failures = 0; ; failures++) {
      const node = this.#node;
      try {
        if (body instanceof Blob) {
          return await (await this.#fetch(node, path, {}, { method, body, signal: AbortSignal.timeout(UPLOAD_MS) })).json();
        }
        return await this.#hedge(path, headers, { method, body: JSON.stringify(body) });
      } catch (error) {
        if (isFinal(error)) throw error;
        if (error instanceof Refusal && error.instead) return this.request(method, `${path}?cell=${error.instead}`, body, tries);
        this.#passOver(node);
        if (failures + 1 >= tries) throw error instanceof Refusal ? error : new Refusal("unavailable", "the service cannot be reached; check your connection");
        await backOff(failures, error);
      }
    }
  }

  /**
   * Asks the present node, and the next too if that is silent for a while. The first definite answer counts.
   * @param {string} path @param {Record<string, string>} headers @param {RequestInit} options
   */
  #hedge(path, headers, options) {
    const first = this.#node;
    let waiting = 0, timer = 0;
    return new Promise((resolve, reject) => {
      const ask = async (/** @type {number} */ node) => {
        waiting++;
        try {
          resolve(await (await this.#fetch(node, path, headers, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) })).json());
          if (waiting > 1 && this.#node === first) this.#node = node;
        } catch (error) {
          if (isFinal(error) || waiting === 1) reject(error);
        }
        waiting--;
      };
      ask(first);
      if (this.#urls.length > 1) timer = setTimeout(() => this.#mayHedge(String(options.body)) && ask(this.#after(first)), HEDGE_MS);
    }).finally(() => clearTimeout(timer));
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
   * Calls hear with the room's signals: first its seats, then every event once
   * and in order, whichever nodes fail. It returns when the room has ended, the
   * token's holder is kicked, or stop is aborted. Meanwhile a seated speaker's token is renewed.
   * @param {(signal: Signal) => void} hear @param {AbortSignal} stop
   */
  async follow(hear, stop) {
    /** @type {Record<string, string>} */
    const resume = {};
    for (let failures = 0, failure; !stop.aborted; await backOff(failures++, failure)) {
      const node = this.#node;
      try {
        for await (const line of this.#lines(`/v1/rooms/${this.room}/signals`, resume, stop)) {
          failures = 0;
          if (line === "event: farewell") return;
          if (!line.startsWith("data: ")) continue;
          /** @type {Signal} */
          const signal = JSON.parse(line.slice("data: ".length));
          const place = signal.event ?? signal.seats;
          if (place) resume["Last-Event-ID"] = String(place.version);
          if (signal.token) this.#renew(signal.token);
          else hear(signal);
        }
      } catch (error) {
        if (isFinal(error)) throw error;
        failure = error;
      }
      this.#passOver(node);
    }
  }

  /** @param {string} token */
  #renew(token) {
    this.#token = token;
    this.onrenew?.(token);
  }

  /**
   * EventSource would do, if it could send a token or notice a silent server.
   * @param {string} path @param {Record<string, string>} headers @param {AbortSignal} stop
   */
  async *#lines(path, headers, stop) {
    const silent = new AbortController();
    let watchdog = setTimeout(() => silent.abort(), 2 * SILENCE_MS);
    try {
      const response = await this.#fetch(this.#node, path, headers, { signal: AbortSignal.any([stop, silent.signal]) });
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
    const response = await fetch(this.#urls[node] + path, { ...options, headers: { ...headers, Authorization: `Bearer ${this.#token}` } });
    if (response.ok) return response;
    const { code, reason, instead } = await response.json();
    // A proxy's error may be JSON too, and says nothing of the request.
    if (typeof code !== "string" || typeof reason !== "string" || [502, 504].includes(response.status)) throw new Error(`HTTP ${response.status}`);
    throw new Refusal(code, reason, 1000 * (Number(response.headers.get("Retry-After")) || 0), instead);
  }

  /** @param {number} node */
  #passOver(node) {
    if (this.#node !== node) return;
    this.#node = this.#after(node);
    if (++this.#passedOver % this.#urls.length === 0) this.#discover?.().then((urls) => this.#learn(urls), () => {});
  }

  /** Turns to any nodes that are new. The old keep their places, which requests on their way go by. @param {string[]} urls */
  #learn(urls) {
    const added = urls.filter((url) => !this.#urls.includes(url));
    if (added.length > 0) [this.#node, this.#urls] = [this.#urls.length, [...this.#urls, ...added]];
  }

  /** Returns the node to ask when one has failed. A cell can be lost whole, so a long list's halves take turns. @param {number} node */
  #after(node) {
    const [all, half] = [this.#urls.length, Math.ceil(this.#urls.length / 2)];
    if (all <= USUAL_NODES) return (node + 1) % all;
    return node < half ? (node + half) % all : (node - half + 1) % half;
  }
}

/** Returns 128 random bits as 32 hex digits. Unlike crypto.randomUUID, it also works on a page without HTTPS. */
export function randomText() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

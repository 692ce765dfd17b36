// One room's API and signaling.

import { Client } from "./client.js";
import { backOff, isFinal, Refusal } from "./errors.js";
import { randomText, readToken } from "./tokens.js";

const CLIENTS_KEPT = 8;

/** @import { Ban, ChangeOp, Invitation, InvitedGuest, Layout, Post, Restream, RoomDetail } from "./api.js" */
/** @import { SeatEvent, Signal, StreamKey, Track, User, ViewerToken } from "./api.js" */
/** @import { ClientOptions } from "./client.js" */
/** @import { Directory } from "./directory.js" */

/**
 * Acts in a room as a token's holder. Each call throws a Refusal, and happens once however many nodes it asks.
 * It fires "ownmute" as it asks to mute or unmute the holder.
 */
export class Control extends Client {
  /**
   * Called with each token that takes the place of the last, as after a hand-over. Keep it, to come back with.
   * @type {((token: string) => void) | undefined}
   */
  onrenew;

  /**
   * The secret names under which we have joined, newest first. A hand-over gives its role to the one that has the seat at that moment.
   * So a page that may be reloaded keeps them, as `onjoin` gives them, and sets them here again.
   * @type {string[]}
   */
  clients = [];
  /** Called with `clients` before each join under a new name. @type {((clients: string[]) => void) | undefined} */
  onjoin;

  /** @type {Promise<void> | undefined} A claim that is under way. */
  #claiming;

  /**
   * @param {string[] | string | Directory | import("./nodes.js").Named} urls The control nodes. Give several, so that a request
   *   outlives any one. A room's description will do, with its `control` and `fallback`.
   * @param {string} token A token of the room. For the operator's, see Service.
   * @param {ClientOptions | ClientOptions["discover"]} [options]
   */
  constructor(urls, token, options) {
    super(urls, token, options);
    const claims = readToken(token);
    /** The room's id. */
    this.room = /** @type {string} */ (claims.room);
    /** The holder's number in the room. */
    this.speaker = claims.speaker;
    /** The token's kind. Who is the host or a moderator at present is for the Room to say. */
    this.role = claims.role;
    this.user = claims.user;
  }

  get #path() {
    return `/v1/rooms/${encodeURIComponent(this.room)}`;
  }

  /**
   * Makes any request of the API, like Client.request. If a hand-over has left our token short of its speaker's powers, it claims another.
   * @override @type {Client["request"]}
   */
  async request(...request) {
    const used = this.token;
    try {
      return await super.request(...request);
    } catch (error) {
      if (!(await this.#replaces(used, error))) throw error;
      return super.request(...request);
    }
  }

  /** Reports whether a token was refused, and another has taken its place. @param {string} used @param {unknown} error */
  async #replaces(used, error) {
    if (!(error instanceof Refusal && error.code === "unauthorized")) return false;
    await this.#claim();
    return this.token !== used;
  }

  /** Asks for a token in place of one that a host has made, and so may have kept. Only the client that had the seat gets one. */
  async #claim() {
    await this.#claiming?.catch(() => {}); // It may have been answered before the change of roles.
    const { maker, inviter, former_host } = readToken(this.token);
    if (maker || inviter || former_host) await (this.#claiming ??= this.#claimAsAnyClient().finally(() => (this.#claiming = undefined)));
  }

  async #claimAsAnyClient() {
    for (const client of this.clients) {
      try {
        const { token } = await super.request("POST", `${this.#path}/claims`, { client });
        return void (token && this.#renew(token));
      } catch (error) {
        if (!isFinal(error)) throw error;
      }
    }
  }

  /** Claims a token after a change of roles, before any request needs it. @param {AbortSignal} stop */
  async #claimAhead(stop) {
    for (let failures = 0; !stop.aborted; ) {
      try {
        return await this.#claim();
      } catch (error) {
        await backOff(++failures, error);
      }
    }
  }

  /** @returns {Promise<RoomDetail>} */
  show() {
    return this.request("GET", this.#path);
  }

  /**
   * Returns a token with which viewers can ask for a seat. It takes the host's.
   * @param {User | string} [viewer] One user, or their id, which takes the operator's.
   * They then have limits of their own, and can be banned.
   * @returns {Promise<string>}
   */
  async audienceToken(viewer) {
    const whose = typeof viewer === "string" ? { viewer } : { user: viewer };
    return (await this.request("POST", `${this.#path}/tokens`, { speaker: 0, ...whose })).token;
  }

  /**
   * Returns a token with which to watch a private room, or its recording. It takes the host's.
   * @param {{user?: User, ttl_s?: number}} [terms] It lasts 6 hours by default. @returns {Promise<ViewerToken>}
   */
  viewerToken(terms = {}) {
    return this.request("POST", `${this.#path}/viewer-tokens`, terms);
  }

  /** Returns a fresh token for a speaker whom the room knows. It takes the host's. @param {number} speaker @returns {Promise<string>} */
  async speakerToken(speaker) {
    return (await this.request("POST", `${this.#path}/tokens`, { speaker })).token;
  }

  /**
   * Asks for a seat, with the audience's token. The one returned can follow the
   * room, and can join once the host has accepted.
   * @param {string} [name] Needed unless the token's user has one. @returns {Promise<Invitation>}
   */
  ask(name) {
    return this.request("POST", `${this.#path}/asks`, { name, secret: randomText() });
  }

  /**
   * Names a new guest, whose token joins until they are kicked. A moderator need never join. A `user` takes the operator's token.
   * @param {{user?: User, moderator?: boolean, backstage?: boolean}} [guest] @returns {Promise<Invitation>}
   */
  invite(guest = {}) {
    return this.request("POST", `${this.#path}/invitations`, guest);
  }

  /**
   * Lists the invitations that stand, for the host or a moderator. The change "kick" withdraws one.
   * @returns {Promise<InvitedGuest[]>}
   */
  async invitations() {
    return (await this.request("GET", `${this.#path}/invitations`)).invitations;
  }

  /** Lets in a viewer who asks. @param {number} speaker @param {{backstage?: boolean}} [where] */
  accept(speaker, where) {
    return this.#submit({ op: "accept", speaker, ...where });
  }

  /** Ends a rehearsal, and starts the feed and the recording. It takes the host's token. */
  goLive() {
    return this.#submit({ op: "go_live" });
  }

  /** Kicks a user from their seat, their asks and their invitations, and refuses all of their tokens. @param {string} user Their id. */
  ban(user) {
    return this.#submit({ op: "ban", user });
  }

  /** @param {string} user Their id. */
  unban(user) {
    return this.#submit({ op: "unban", user });
  }

  /** @returns {Promise<Ban[]>} */
  async bans() {
    return (await this.request("GET", `${this.#path}/bans`)).bans ?? [];
  }

  /** Replaces the room's metadata. It takes the host's token. @param {string} metadata @returns {Promise<SeatEvent>} */
  setMetadata(metadata) {
    return this.request("PATCH", this.#path, { metadata });
  }

  /** @param {object} change @returns {Promise<SeatEvent>} */
  #submit(change) {
    return this.request("POST", `${this.#path}/changes`, change);
  }

  /**
   * Changes a seat, and returns the change's place in the room's order.
   * @param {ChangeOp} op
   * @param {number} speaker Whom it is about. To spotlight 0 shows the grid.
   * @param {string} [name] What to call whoever joins, or is renamed.
   * @param {string} [client] As in an offer. It then cannot change a seat that is another client's.
   * @param {boolean} [stopped] With video_off: no video is sent while it is off, so the feed may show any that comes.
   * @returns {Promise<SeatEvent>}
   */
  change(op, speaker = this.speaker, name, client, stopped) {
    if (op === "join" && client && !this.clients.includes(client)) {
      this.clients = [client, ...this.clients].slice(0, CLIENTS_KEPT);
      this.onjoin?.(this.clients);
    }
    const answer = this.#submit({ op, speaker, name, client, stopped });
    if (speaker === this.speaker && (op === "mute" || op === "unmute")) {
      this.dispatchEvent(new CustomEvent("ownmute", { detail: { muted: op === "mute", answer } }));
    }
    return answer;
  }

  /** Takes back the join of a client that has never connected. An earlier client keeps the seat. @param {string} client */
  withdraw(client) {
    return this.#submit({ op: "leave", client, unconnected: true });
  }

  /**
   * Changes how the feed looks. What the change leaves out stays as it is. It takes the host's token.
   * @param {Layout} change @returns {Promise<SeatEvent>}
   */
  setLayout(change) {
    return this.request("PATCH", `${this.#path}/layout`, change);
  }

  /**
   * Saves a PNG, JPEG, WebP or GIF of up to 10 MB, and returns the id by which a layout can name it. It takes the host's token.
   * @param {Blob} file @returns {Promise<{id: string, width: number, height: number}>}
   */
  async uploadImage(file) {
    if (file.size > 10 << 20) throw new Refusal("bad_request", "an image is at most 10 MB");
    return this.request("POST", `${this.#path}/images`, file);
  }

  /**
   * Puts text of up to 1,024 bytes into the feed, at the frame that is being captured. Viewers get it from a Timeline.
   * @param {string} data @returns {Promise<SeatEvent>}
   */
  sendMessage(data) {
    return this.request("POST", `${this.#path}/messages`, { data });
  }

  /**
   * Sends the feed to an RTMP or RTMPS destination too. It takes the host's token, as do the next three.
   * @param {{url: string, key?: string, name?: string, rendition?: number}} destination @returns {Promise<Restream>}
   */
  addRestream(destination) {
    return this.request("POST", `${this.#path}/restreams`, destination);
  }

  /** @returns {Promise<Restream[]>} */
  async restreams() {
    return (await this.request("GET", `${this.#path}/restreams`)).restreams ?? [];
  }

  /** @param {number} id @returns {Promise<SeatEvent>} */
  removeRestream(id) {
    return this.request("DELETE", `${this.#path}/restreams/${id}`);
  }

  /**
   * Returns the URL and the key with which an RTMP encoder takes the seat of the host, or of an invited guest.
   * @param {number} speaker @param {{name?: string, ttl_s?: number, encoding_ms?: number}} [terms] @returns {Promise<StreamKey>}
   */
  streamKey(speaker, terms) {
    return this.request("POST", `${this.#path}/stream-keys`, { speaker, ...terms });
  }

  /** Lists the speakers' saved tracks, also after the room's end. It takes the host's token. @returns {Promise<Track[]>} */
  async tracks() {
    return (await this.request("GET", `${this.#path}/tracks`)).tracks ?? [];
  }

  /** Starts to download one of those. If that breaks off, reading the body throws. @param {string} name */
  downloadTrack(name) {
    return this.slowly("GET", `${this.#path}/tracks/${encodeURIComponent(name)}`);
  }

  /**
   * Lists the files of media that could be shown neither to be on air nor off air. It takes the operator's token.
   * @returns {Promise<Track[]>}
   */
  async quarantine() {
    return (await this.request("GET", `${this.#path}/quarantine`)).tracks ?? [];
  }

  /** Starts to download one of those. Much of it is from under a mute, so give it only to its own speaker. @param {string} name */
  downloadQuarantined(name) {
    return this.slowly("GET", `${this.#path}/quarantine/${encodeURIComponent(name)}`);
  }

  /** Ends the room for everyone. The recording stays. @returns {Promise<SeatEvent>} */
  end() {
    return this.request("DELETE", this.#path);
  }

  /**
   * Passes an offer to a relay. It is tried once: after a failure, make a fresh one.
   * @param {string} relay @param {string} sdp
   * @param {{client: string, age_ms: number, encoding_ms?: number, site?: string}} [from]
   * Names the client and its site, and says for how long it has had the seat,
   * and for how long after an unmute its video may still be from before.
   * @returns {Promise<{relay: Post, sdp: string}>}
   */
  offer(relay, sdp, from) {
    return this.request("POST", `${this.#path}/offers?relay=${encodeURIComponent(relay)}`, { relay, sdp, ...from }, 1);
  }

  /**
   * Resolves once a relay forwards by the room's seats of a version, or by later ones. It is tried once, and takes a seat.
   * @param {string} relay @param {number} version @returns {Promise<{relay: Post, version: number}>}
   */
  checkRelay(relay, version) {
    return this.request("POST", `${this.#path}/relay-checks`, { relay, version }, 1);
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
    let bookmark = "";
    for (let failures = 0, failure; !stop.aborted; await backOff(failures++, failure)) {
      const used = this.token;
      try {
        for await (const line of this.lines(`${this.#path}/signals?viewers=true`, resume, stop)) {
          failures = 0;
          if (line === "event: farewell") return;
          if (line.startsWith(":bookmark ")) bookmark = line.slice(":bookmark ".length);
          if (!line.startsWith("data: ")) continue;
          /** @type {Signal} */
          const signal = JSON.parse(line.slice("data: ".length));
          const place = signal.event ?? signal.seats;
          if (place) resume["Last-Event-ID"] = String(place.version);
          if (place && bookmark) resume["Last-Bookmark"] = bookmark;
          if (signal.token) this.#renew(signal.token);
          else hear(signal);
          if (signal.seats?.host || signal.event?.op === "hand_over" || signal.event?.op === "promote") this.#claimAhead(stop);
        }
      } catch (error) {
        // A claim that has had no answer is tried again at the next refusal.
        if (isFinal(error) && !(await this.#replaces(used, error).catch(() => true))) throw error;
        failure = error;
      }
    }
  }

  /** @param {string} token */
  #renew(token) {
    this.token = token;
    this.onrenew?.(token);
  }
}

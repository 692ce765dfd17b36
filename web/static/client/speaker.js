// A host or a guest: their seat, the others' seats, and the move between relays.

import { Activity, SELF } from "./activity.js";
import { Connection } from "./connection.js";
import { HOST, Refusal } from "./control.js";

/**
 * @typedef {object} Seat A taken seat.
 * @property {number} seat
 * @property {number} speaker
 * @property {string} name
 * @property {boolean} self
 * @property {number} mutedBy Who muted it, or 0.
 * @property {boolean} spotlit
 * @property {boolean} talking
 * @property {boolean} poor Their link, or ours, has lately been bad enough to notice.
 * @property {boolean} late Their frames keep coming too late for the feed.
 * @property {boolean} disconnected Nothing has come from them for 3 s. Hide their video, which is frozen. They keep the seat for a minute.
 * @property {MediaStream | null} stream Null while the seat is muted or we are not connected.
 */

// The relay that we send to sends something at least every 60 to 90 ms. This is several
// losses in a row, and one look at the counters.
const SILENCE_MS = 350;
const LISTEN_MS = 50;
// A browser checks an idle connection every 2.5 s, so one that is heard this recently is alive.
const ALIVE_MS = 6000;
// The primary must answer for this long before we go back, as each move costs a keyframe.
const PROBATION_MS = 3000;
// The longest that a joining speaker puts off the offer to the standby.
const JOIN_SPREAD_MS = 1500;
// A browser sends keyframes only on request. With one this often, a relay always
// holds one to start a new listener from, or a mixer that takes over.
const KEYFRAME_MS = 2000;
// A relay drops what may have been captured before it knew of an unmute.
const AIR_LEAD_MS = 50;
const ACTIVITY_MS = 300;

/**
 * Fires "change" whenever `seats`, `asking`, `relay` or `state` may have changed, and "event",
 * with a SeatEvent as its detail, for each change in the room's order.
 */
export class Speaker extends EventTarget {
  /** @type {"new" | "seated" | "left" | "kicked" | "ended" | "refused"} */
  state = "new";
  /** Why the state is "refused". @type {Error | undefined} */
  error;
  /** Set if a timeout made the state "left" or "ended". @type {import("./control.js").SeatEvent["reason"]} */
  reason;
  /** How often we have changed relay. */
  moves = 0;
  /** The viewers who ask for a seat, oldest first. @type {import("./control.js").Person[]} */
  asking = [];

  #control;
  #media;
  #configuration;
  #stop = new AbortController();
  #joinedAt = 0;
  /** @type {import("./control.js").Seats["seats"]} */
  #seats = [];
  #spotlight = 0;
  /** The guests who left under the host's mute. @type {Set<number>} */
  #silenced = new Set();
  #activity = new Activity();
  /** @type {Set<number>} */
  #late = new Set();
  /** @type {number[]} */
  #disconnected = [];
  /** @type {import("./control.js").Relays} */
  #relays = { version: 0 };
  /** @type {Connection[]} */
  #connections = [];
  /** @type {Connection | undefined} */
  #active;
  #movedAt = 0;
  /** The connection to the relay that was primary when we came. @type {Connection | undefined} */
  #firstChoice;

  /**
   * @param {import("./control.js").Control} control With a host's or a guest's token.
   * @param {MediaStream} media The camera and the microphone.
   * @param {RTCConfiguration} configuration TURN servers, for one.
   */
  constructor(control, media, configuration = {}) {
    super();
    this.#control = control;
    this.#media = media;
    this.#configuration = configuration;
  }

  /** Takes a seat, or the one that we have already, and starts to talk. It throws a Refusal. */
  async join(name = "") {
    try {
      this.#joinedAt = (await this.#control.change("join", undefined, name)).version;
    } catch (error) {
      if (!(error instanceof Refusal && error.code === "seated")) throw error;
    }
    this.state = "seated";
    this.#control.follow((signal) => this.#hear(signal), this.#stop.signal).catch((error) => {
      this.error = error;
      this.#finish({ not_invited: "kicked", ended: "ended" }[String(error.code)] ?? "refused");
    });
    this.#every(LISTEN_MS, async () => {
      const asked = performance.now();
      await Promise.all(this.#connections.map((c) => c.listen()));
      if (this.state === "seated") this.#chooseRelay(asked);
    });
    this.#every(KEYFRAME_MS, () => this.#active?.sendKeyframe());
    this.#every(ACTIVITY_MS, async () => {
      const stats = await this.stats();
      this.#activity.update(stats);
      this.#active?.syncLips(stats);
      this.dispatchEvent(new Event("change"));
    });
  }

  /** Gives up the seat. */
  async leave() {
    this.#finish("left");
    await this.#control.change("leave");
  }

  /** The taken seats, in order. @returns {Seat[]} */
  get seats() {
    const own = this.#seats.findIndex(({ speaker }) => speaker === this.#control.speaker);
    return this.#seats.flatMap(({ speaker, name = "", muted_by: mutedBy = 0 }, seat) => {
      if (!speaker) return [];
      const slot = seat === own ? SELF : own >= 0 && seat > own ? seat - 1 : seat;
      return {
        seat, speaker, name, mutedBy, self: slot === SELF, spotlit: speaker === this.#spotlight,
        talking: !mutedBy && this.#activity.talking.has(slot), poor: this.#activity.isPoor(slot), late: this.#late.has(speaker),
        // Media that arrives outranks signaling, which may be down while a speaker returns.
        disconnected: this.#disconnected.includes(speaker) && !this.#activity.receiving.has(slot),
        // A seat is discarded as soon as we are told, whatever a relay still sends.
        stream: mutedBy ? null : slot === SELF ? this.#media : (this.#active?.slots[slot] ?? null),
      };
    });
  }

  /** The name of the relay that we talk through, while it answers. */
  get relay() {
    return this.#active?.post.node;
  }

  /** The browser's own figures for the connection in use. */
  async stats() {
    return (await this.#active?.stats()) ?? [];
  }

  /** @param {import("./control.js").Signal} signal */
  #hear({ seats, event, relays, notice, presence }) {
    if (seats) [this.#seats, this.asking, this.#spotlight] = [seats.seats, seats.asking ?? [], seats.spotlight ?? 0];
    if (seats) this.#silenced = new Set(seats.silenced);
    // A stream opens with the relays, and then repeats the notices that still stand.
    if (relays && relays.version === this.#relays.version) this.#late.clear();
    if (event) this.#apply(event);
    if (relays && relays.version > this.#relays.version) this.#place(relays);
    if (notice) this.#late[notice.late ? "add" : "delete"](notice.speaker);
    if (presence) this.#disconnected = presence.disconnected;

    const own = this.seats.find(({ self }) => self);
    // The relay enforces a mute. Not to send at all is for our own peace of mind.
    for (const track of this.#media.getTracks()) track.enabled = !own?.mutedBy;
    if (seats?.ended || event?.op === "end") this.#finish("ended", event?.reason);
    else if (event?.op === "kick" && event.speaker === this.#control.speaker) this.#finish("kicked");
    else if (!own && ((event ?? seats)?.version ?? -1) >= this.#joinedAt) this.#finish("left", event?.reason);
    else this.dispatchEvent(new Event("change"));
  }

  /** @param {import("./control.js").SeatEvent} event */
  #apply(event) {
    const { op, seat, speaker = 0, by, name } = event;
    const gone = op === "leave" || op === "kick";
    if (op === "ask") this.asking = [...this.asking, { speaker, name }];
    if (op === "accept" || gone) this.asking = this.asking.filter((asker) => asker.speaker !== speaker);
    if (op === "join") this.#seats[seat] = { speaker, name, muted_by: this.#silenced.delete(speaker) ? HOST : 0 };
    if (op === "leave" && speaker !== HOST && this.#seats[seat]?.muted_by === HOST) this.#silenced.add(speaker);
    if (gone && seat >= 0) this.#seats[seat] = {};
    if (gone && speaker === this.#spotlight) this.#spotlight = 0;
    if (op === "spotlight") this.#spotlight = speaker;
    if (op === "mute" && this.#seats[seat].muted_by !== HOST) this.#seats[seat].muted_by = by;
    if (op === "unmute") this.#seats[seat].muted_by = 0;
    if (op === "unmute" && speaker === this.#control.speaker) setTimeout(() => this.#active?.sendKeyframe(), AIR_LEAD_MS);
    this.dispatchEvent(new CustomEvent("event", { detail: event }));
  }

  /**
   * Starts a connection to each relay that we have none to. When a relay fails, thousands of speakers
   * hear of the next at once, so each offers in its turn, whose length control sets.
   * @param {import("./control.js").Relays} relays
   */
  #place(relays) {
    const joining = this.#connections.length === 0;
    this.#relays = relays;
    for (const post of [relays.primary, relays.standby]) {
      if (!post) continue;
      const primary = post === relays.primary;
      const known = this.#connectionTo(post);
      const connection = known ?? this.#connect(post);
      if (joining && primary) this.#firstChoice = connection;
      if (joining) connection.offerWithin(primary ? 0 : Math.random() * JOIN_SPREAD_MS);
      else if (!known) connection.offerInTurn(this.#rank(), relays.turn_ms ?? 0);
      else if (primary) connection.shortenTurns(relays.turn_ms ?? 0);
    }
  }

  /** @param {import("./control.js").Post} post */
  #connect(post) {
    const connection = new Connection(post);
    this.#connections.push(connection);
    connection.keep(this.#control, this.#configuration, () => this.#active === connection && this.#move(undefined));
    return connection;
  }

  /**
   * Returns how many of the room's speakers have their turn before ours. They go in the order of their
   * seats, and the muted last, so the first turn brings the picture of every room back.
   */
  #rank() {
    const order = this.seats.sort((a, b) => Number(a.mutedBy > 0) - Number(b.mutedBy > 0));
    return Math.max(0, order.findIndex(({ self }) => self));
  }

  /** @param {import("./control.js").Post} [post] */
  #connectionTo(post) {
    return this.#connections.find((c) => c.post.node === post?.node && c.post.run === post.run && c.post.epoch === post.epoch);
  }

  /** @param {number} ms @param {() => unknown} act */
  async #every(ms, act) {
    while (this.state === "seated") {
      await act();
      await new Promise((done) => setTimeout(done, ms));
    }
  }

  /** Moves if there is reason to. It needs no signaling and nobody's agreement. @param {number} now */
  #chooseRelay(now) {
    const primary = this.#connectionTo(this.#relays.primary);
    const standby = this.#connectionTo(this.#relays.standby);
    const active = this.#active;
    // A relay that is no longer named serves until another can.
    const kept = this.#connections.filter((c) => c === primary || c === standby || c === active);
    for (const c of this.#connections) if (!kept.includes(c)) c.close();
    this.#connections = kept;

    // A relay cannot know of a move before the encoder has started and its first packet has arrived.
    const silent = !active || now - Math.max(active.fedAt, this.#movedAt + SILENCE_MS + active.roundTripMs) > SILENCE_MS;
    const stranded = silent || (active !== primary && active !== standby);
    // One that we left must have been heard since: when our own link is out, moving to and fro is no use.
    const usable = (/** @type {Connection} */ c) => c !== active && c.ready && c.heardAt > c.leftAt && now - c.heardAt < ALIVE_MS;
    const trusted = (/** @type {Connection} */ c) => c.heardAt - c.steadySince > PROBATION_MS;
    // Control may well hear a primary that we cannot reach, so nobody else will tell us.
    const unreachedMs = primary?.unreachedMs(now) ?? 0;
    if (!active && unreachedMs > SILENCE_MS) standby?.offerWithin(0);
    // We have nowhere to send, and control may never know. The standby's turns were meant for speakers who do.
    if (stranded) standby?.shortenTurns(3 * SILENCE_MS);
    // At the start, the standby may merely have won the race to connect, unless it had a head start or the primary is out of reach.
    const premature = (/** @type {Connection} */ c) => !this.#movedAt && c !== this.#firstChoice && !trusted(c) && unreachedMs <= SILENCE_MS + c.roundTripMs;
    if (primary && usable(primary) && (stranded || trusted(primary))) this.#move(primary);
    else if (standby && usable(standby) && stranded && !premature(standby)) this.#move(standby);
  }

  /** @param {Connection | undefined} to */
  #move(to) {
    const from = this.#active;
    if (to && this.#movedAt) this.moves++;
    this.#active = to;
    this.#movedAt = performance.now();
    if (from) from.leftAt = this.#movedAt;
    from?.send(null);
    to?.send(this.#media);
    this.dispatchEvent(new Event("change"));
  }

  /** @param {string} state @param {Speaker["reason"]} [reason] */
  #finish(state, reason) {
    if (this.state !== "seated") return;
    this.state = /** @type {Speaker["state"]} */ (state);
    this.reason = reason;
    this.#stop.abort();
    for (const c of this.#connections) c.close();
    this.#active = undefined;
    this.#seats = [];
    this.dispatchEvent(new Event("change"));
  }
}

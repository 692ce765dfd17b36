// A speaker's connections to the room's two relays, and the move from one to the other.

import { Connection } from "./connection.js";
import { Failure } from "./errors.js";
import { Platform } from "./platform.js";
import { ANY_RELAY } from "./sites.js";

/** @import { Post, Relays } from "./api.js" */
/** @import { Gate } from "./gate.js" */

/**
 * @typedef {object} Owner What a Failover needs of its speaker.
 * @property {(relay: string, sdp: string) => Promise<{sdp: string}>} offer
 * @property {() => number} rank Returns how many of the room's speakers have their turn to offer before ours.
 * @property {() => void} stranded Is called again and again while no relay serves us.
 * @property {() => void} moved Is called when `active` has changed. Nothing is sent on the new one until the owner does so.
 * @property {(failure: Failure | undefined) => void} failed Is called when an attempt to connect has ended, and none is in use.
 * @property {(refusal: Failure) => void} replaced Is called when a relay says that a later client has our seat.
 */

// The relay that we send to sends something at least every 60 to 90 ms. This is several
// losses in a row, and one look at the counters.
const SILENCE_MS = 350;
// Chromium checks an idle connection every 2.5 s, and Firefox every 4 to 6. One that is heard this recently is alive.
const ALIVE_MS = 7000;
// The primary must answer for this long before we go back, as each move costs a keyframe.
const PROBATION_MS = 3000;
// When no relay has been heard for this long, our network may have changed. A browser finds a new one only for a new connection.
const DEAF_MS = 1000;
// Such a connection that has made no progress for this long may have been made before there was a network.
const REDIAL_MS = 1500;
// A link that has stalled may take this long to deliver what it holds.
const DRAIN_MS = 5000;
// A relay that we leave meanwhile may ask for the reports that date that, for this long.
const LONGEST_STALL_MS = 30_000;
// The longest that a joining speaker puts off the offer to the standby.
const JOIN_SPREAD_MS = 1500;
// A speaker who has never connected gives up their seat after so many failures at each relay, or after so long.
const STRIKES = 2;
const FIRST_CONNECTION_MS = 20_000;

export class Failover {
  /** The connection that we send on. @type {Connection | undefined} */
  active;
  /** How often we have changed relay. */
  moves = 0;

  #owner;
  #gate;
  #configuration;
  #platform;
  /** @type {Relays} */
  #relays = { version: 0 };
  /** @type {Connection[]} */
  #connections = [];
  #movedAt = 0;
  /** When we first looked for a connection. @type {number | undefined} */
  #begunAt;
  /** When the relay that we send to was last found silent. */
  #stalledAt = -Infinity;
  #site = "";
  /** The connection to the relay that was primary when we came. @type {Connection | undefined} */
  #firstChoice;

  /** @param {Owner} owner @param {Gate} gate @param {RTCConfiguration} configuration */
  constructor(owner, gate, configuration, platform = new Platform()) {
    this.#owner = owner;
    this.#gate = gate;
    this.#configuration = configuration;
    this.#platform = platform;
  }

  /**
   * Whether the relay that we send to has lately answered. A hidden page looks only once a second.
   * A relay goes on answering the checks of a client that has been replaced, so those count only just after a move.
   */
  get connected() {
    const { active } = this;
    return active !== undefined && performance.now() - Math.min(active.heardAt, Math.max(active.fedAt, this.#movedAt)) < 2 * DEAF_MS;
  }

  /** Whether that relay has lately sent media or feedback, which it does only for the client that has the seat. */
  get served() {
    return this.active !== undefined && performance.now() - this.active.fedAt <= DEAF_MS;
  }

  /** The connections to the room's primary relay and to its standby, whether or not they are up. */
  get named() {
    return [this.#relays.primary, this.#relays.standby].flatMap((post) => this.#connectionTo(post) ?? []);
  }

  get everConnected() {
    return this.#movedAt > 0;
  }

  /** A speaker who has been connected keeps trying, as the outage may be a tunnel. The cell frees their seat in the end. */
  get hopeless() {
    return this.#overdue || (!this.everConnected && this.#connections.every((c) => c.strikes >= STRIKES));
  }

  /** With its relays dead, a room has no connections that could fail, or only refusals that might pass. */
  get #overdue() {
    return !this.everConnected && performance.now() - (this.#begunAt ?? Infinity) >= FIRST_CONNECTION_MS;
  }

  /** Reads each connection's counters, and moves if there is reason to. */
  async check() {
    const asked = performance.now();
    this.#begunAt ??= asked;
    await Promise.all(this.#connections.map((c) => c.listen()));
    this.#chooseRelay(asked);
    if (!this.#overdue) return;
    const failure = this.#connections.find((c) => c.failure)?.failure;
    this.#owner.failed(failure ?? new Failure("unavailable", "none of the room's media servers has answered; join again later"));
  }

  close() {
    for (const c of this.#connections) [c, c.successor].forEach((each) => each?.close());
    [this.#connections, this.active] = [[], undefined];
    this.#relays = { version: Infinity };
    this.#begunAt = Infinity;
  }

  /**
   * Starts a connection to each relay that we have none to. When a relay fails, thousands of speakers
   * hear of the next at once, so each offers in its turn, whose length control sets.
   * @param {Relays} relays @param {string} [site] Where they are.
   */
  place(relays, site = "") {
    if (relays.version <= this.#relays.version) return;
    const joining = this.#connections.length === 0;
    this.#relays = relays;
    const unnamed = this.#connectionTo(ANY_RELAY);
    if (unnamed && relays.primary && site === this.#site) unnamed.post = relays.primary;
    this.#site = site;
    for (const post of [relays.primary, relays.standby]) {
      if (!post) continue;
      const primary = post === relays.primary;
      const known = this.#connectionTo(post);
      const connection = known ?? this.#connect(post);
      if (!known) this.#connections.push(connection);
      if (joining && primary) this.#firstChoice = connection;
      if (joining) connection.offerWithin(primary ? 0 : Math.random() * JOIN_SPREAD_MS);
      else if (!known) connection.offerInTurn(this.#owner.rank(), relays.turn_ms ?? 0);
      else if (primary) connection.shortenTurns(relays.turn_ms ?? 0);
    }
  }

  /** @param {Post} post */
  #connect(post) {
    const connection = new Connection(post, this.#gate, this.#platform);
    connection.keep((sdp) => this.#owner.offer(post.node, sdp), this.#configuration, () => this.#lost(connection));
    return connection;
  }

  /** Handles the end of a connection, or of an attempt at one. @param {Connection} connection */
  #lost(connection) {
    if (connection.failure?.code === "seated") return this.#owner.replaced(connection.failure);
    if (connection.successor) connection.close(); // The two would replace each other's offers.
    if (this.active === connection) this.#move(undefined);
    if (!this.active && this.#connections.includes(connection)) this.#owner.failed(connection.failure);
  }

  /** @param {Post} [post] */
  #connectionTo(post) {
    return this.#connections.find((c) => c.post.node === post?.node && c.post.run === post.run && c.post.epoch === post.epoch);
  }

  /** Moves if there is reason to. It needs no signaling and nobody's agreement. @param {number} now */
  #chooseRelay(now) {
    this.#adoptSuccessors();
    const primary = this.#connectionTo(this.#relays.primary);
    const standby = this.#connectionTo(this.#relays.standby);
    const active = this.active;
    // A relay that is no longer named serves until another can.
    const inUse = this.#connections.filter((c) => c === primary || c === standby || c === active);
    const mayHoldBacklog = (/** @type {Connection} */ c) =>
      c.ready && c.leftAt > 0 && now - c.leftAt < LONGEST_STALL_MS && c.leftAt - this.#stalledAt < DRAIN_MS;
    const kept = this.#connections.filter((c) => inUse.includes(c) || mayHoldBacklog(c));
    for (const c of this.#connections) if (!kept.includes(c)) [c, c.successor].forEach((each) => each?.close());
    this.#connections = kept;

    // A relay cannot know of a move before the encoder has started and its first packet has arrived.
    const silent = !active || now - Math.max(active.fedAt, this.#movedAt + SILENCE_MS + active.roundTripMs) > SILENCE_MS;
    if (silent) this.#stalledAt = now;
    if (silent) this.#owner.stranded();
    const stranded = silent || (active !== primary && active !== standby);
    // One that we left must have been heard since: when our own link is out, moving to and fro is no use.
    const usable = (/** @type {Connection} */ c) => c !== active && c.ready && c.heardAt > c.leftAt && now - c.heardAt < ALIVE_MS;
    const trusted = (/** @type {Connection} */ c) => c.heardAt - c.steadySince > PROBATION_MS;
    // Control may well hear a primary that we cannot reach, so nobody else will tell us.
    const unreachedMs = primary?.unreachedMs(now) ?? 0;
    if (!active && unreachedMs > SILENCE_MS) standby?.offerWithin(0);
    // We have nowhere to send, and control may never know. The standby's turns were meant for speakers who do.
    // At this length the four or five that are usually left end in time for us to be back within 3 s.
    if (stranded) standby?.shortenTurns(1.5 * SILENCE_MS);
    // At the start, the standby may merely have won the race to connect, unless it had a head start or the primary is out of reach.
    const premature = (/** @type {Connection} */ c) =>
      !this.#movedAt && c !== this.#firstChoice && !trusted(c) && unreachedMs <= SILENCE_MS + c.roundTripMs;
    if (primary && usable(primary) && (stranded || trusted(primary))) this.#move(primary);
    else if (standby && usable(standby) && stranded && !premature(standby)) this.#move(standby);
    else if (silent && inUse.every((c) => now - c.heardAt > DEAF_MS)) {
      for (const c of [primary, standby]) if (c?.heardAt) this.#redial(c, now);
    }
  }

  /** Connects afresh, beside a connection that may yet come back. @param {Connection} connection @param {number} now */
  #redial(connection, now) {
    if (connection.successor && connection.successor.waitedMs(now) < REDIAL_MS) return;
    connection.successor?.close();
    connection.successor = this.#connect(connection.post);
    // Two offers at once may be more than a narrow uplink carries in time.
    connection.successor.offerWithin(connection === this.#connectionTo(this.#relays.primary) ? 0 : REDIAL_MS);
  }

  /** Puts each successor that is up in the place of its connection, and gives up those that are not needed after all. */
  #adoptSuccessors() {
    this.#connections.forEach((c, i) => {
      const { successor } = c;
      if (successor?.ready) {
        this.#connections[i] = successor;
        if (c === this.active) this.#move(successor);
        c.close();
      } else if (successor && !successor.answered && c.ready && performance.now() - c.heardAt < DEAF_MS) {
        successor.close();
        c.successor = undefined;
      }
    });
  }

  /** @param {Connection | undefined} to */
  #move(to) {
    const from = this.active;
    if (to && this.#movedAt) this.moves++;
    this.active = to;
    this.#movedAt = performance.now();
    if (from) from.leftAt = this.#movedAt;
    from?.send(null);
    if (!this.#platform.gated) from?.playOnly([]); // A native stack plays every connection's audio, and only `active` is guarded.
    this.#owner.moved();
  }
}

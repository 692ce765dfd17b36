// Who is talking, whose video moves and whose link is poor, as the browser's own figures show them.

// About -34 dB: above a quiet room, below a quiet voice.
const TALKING_LEVEL = 0.02;
// A picture that stood still for this share of a second is one that people notice.
const POOR_FREEZE = 0.25;
const POOR_LOSS = 0.08;
const POOR_ROUND_TRIP_S = 0.5;
// A link stays marked for this long, so that the mark does not flicker.
const POOR_FOR_MS = 5000;
// Video that has had no frame for this long has stopped. The feed drops a tile after as long.
const VIDEO_STOP_MS = 3000;
// Video is steady while it has no longer gap than this. A camera in the dark still sends a few frames a second.
const STEADY_GAP_MS = 1200;
// The weight of each update in the figures of a link, which are averages.
const LINK_WEIGHT = 0.15;

/** Our own place among the slots. */
export const SELF = -1;

/**
 * @typedef {object} Link
 * @property {number} kbps The media's rate.
 * @property {number} loss The share of packets that were lost, from 0 to 1.
 * @property {number} [roundTripMs] To the relay. Only our own link has it.
 */

export class Activity {
  /** @type {Set<number>} */
  talking = new Set();
  /** The slots on which RTP has arrived between the last two updates. @type {Set<number>} */
  receiving = new Set();
  /** @type {Map<number, number>} */
  #poorAt = new Map();
  /** Since when each slot's video has been steady, and the time of its latest frame. @type {Map<number, {from: number, to: number}>} */
  #videoRuns = new Map();
  /** @type {Map<string, any>} */
  #last = new Map();
  /** @type {Map<number, Link>} */
  #links = new Map();

  /** @param {number} slot @returns {Link} */
  link(slot) {
    return this.#links.get(slot) ?? { kbps: 0, loss: 0 };
  }

  /** @param {number} slot */
  isPoor(slot) {
    return performance.now() - (this.#poorAt.get(slot) ?? -Infinity) < POOR_FOR_MS;
  }

  /** Returns when a slot's video last became steady and last had a frame, unless it had stopped by a time. @param {number} slot */
  videoRun(slot, by = performance.now()) {
    const run = this.#videoRuns.get(slot);
    return run && by - run.to < VIDEO_STOP_MS ? run : undefined;
  }

  /** Returns for how many milliseconds a slot's video has been steady since a time, or 0. @param {number} slot @param {number} since */
  steadyFor(slot, since = -Infinity) {
    const run = this.#videoRuns.get(slot);
    return run && performance.now() - run.to <= STEADY_GAP_MS ? run.to - Math.max(run.from, since) : 0;
  }

  /** @param {any[]} stats A connection's, whose sections are ours and then two for each slot. */
  update(stats) {
    this.talking.clear();
    this.receiving.clear();
    for (const now of stats) {
      const before = this.#last.get(now.id) ?? now;
      const grown = (/** @type {string} */ field) => now[field] - before[field];
      const slot = slotOf(now);
      if (Math.sqrt(grown("totalAudioEnergy") / grown("totalSamplesDuration")) > TALKING_LEVEL) this.talking.add(slot);
      if (slot !== SELF && grown("packetsReceived") > 0) this.receiving.add(slot);
      // The pause of a camera that was turned off counts as a freeze when it ends, and says nothing of the link.
      const froze = grown("totalFreezesDuration") > POOR_FREEZE && this.videoRun(slot);
      if (now.framesDecoded > 0 && now.framesDecoded !== this.#last.get(now.id)?.framesDecoded) {
        const [run, to] = [this.#videoRuns.get(slot), performance.now()];
        this.#videoRuns.set(slot, { from: run && to - run.to <= STEADY_GAP_MS ? run.from : to, to });
      }
      if (froze || now.roundTripTime > POOR_ROUND_TRIP_S) this.#poorAt.set(slot, performance.now());
    }
    const slots = [...new Set(stats.map(slotOf))];
    this.#links = new Map(slots.map((slot) => [slot, this.#measure(slot, stats.filter((s) => slotOf(s) === slot))]));
    if (this.link(SELF).loss > POOR_LOSS) this.#poorAt.set(SELF, performance.now());
    this.#last = new Map(stats.map((s) => [s.id, s]));
  }

  /** @param {number} slot @param {any[]} stats That slot's. @returns {Link} */
  #measure(slot, stats) {
    const grown = (/** @type {any} */ s, /** @type {string} */ field) => Math.max(0, s[field] - this.#last.get(s.id)?.[field]) || 0;
    const streams = stats.filter(({ type }) => type === "inbound-rtp" || type === "outbound-rtp");
    const sum = (/** @type {string} */ field) => streams.reduce((total, s) => total + grown(s, field), 0);
    const most = (/** @type {string} */ field) => Math.max(0, ...stats.map((s) => s[field] ?? 0));
    const ms = Math.max(1, ...streams.map((s) => grown(s, "timestamp")));
    const kbps = (8 * (sum("bytesReceived") + sum("bytesSent"))) / ms;
    // The relay reports on each of our streams. One packet is an eighth of a thumbnail's report, so each counts by its packets.
    const lostOf = (/** @type {any} */ s) => grown(s, "packetsSent") * (stats.find(({ localId }) => localId === s.id)?.fractionLost ?? 0);
    const lost = sum("packetsLost") + streams.reduce((total, s) => total + lostOf(s), 0);
    const loss = lost / (sum("packetsSent") + sum("packetsReceived") + sum("packetsLost") || 1);
    const before = this.link(slot);
    return {
      kbps: before.kbps + LINK_WEIGHT * (kbps - before.kbps),
      loss: before.loss + LINK_WEIGHT * (loss - before.loss),
      ...(slot === SELF && { roundTripMs: 1000 * most("roundTripTime") }),
    };
  }
}

/** @param {any} s One entry of a connection's statistics. */
const slotOf = (s) => (s.type === "inbound-rtp" ? Math.floor(s.mid / 2) - 1 : SELF);

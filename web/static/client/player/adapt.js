// Decides which rendition a link can carry, and how far behind the live end to play it. It is handed the time, in seconds.

/** @typedef {import("./playlist.js").Rendition} Rendition */

// A rendition is taken when the link has UP times its peak, and kept while it has DOWN times.
const UP = 1.6;
const DOWN = 1.15;
// The link's rate is bits over the time that they took to come. Waiting for a part to exist is not counted.
// Each download's weight halves with every HALF_LIFE_S of the feed that follows it.
const HALF_LIFE_S = 1.5;
// A download's recent rate is taken over this long. It outlasts a round trip's gap between two of TCP's flights.
const WINDOW_S = 0.25;
// Small parts understate a link with a long round trip, so a larger one is tried now and then: at most this often, and ever more rarely.
const FIRST_PROBE_S = 4;
const LAST_PROBE_S = 20;
// After a move down, the next move up waits for so long.
const SETTLE_S = 5;
// A download that only meets a dead edge is over within this.
const FAILOVER_S = 2;

// On a fast link the player keeps LEAST_CUSHION_S behind the live end, which hides a mixer's failover. A link that needs a good share of
// each second has little to spare when it falters, so it gets up to MOST_CUSHION_S, which is under 4 s behind capture.
export const LEAST_CUSHION_S = 1.3;
const MOST_CUSHION_S = 2.6;
const CUSHION_FOR_A_FULL_LINK_S = 3.5;
const NEGLIGIBLE_SHARE = 0.1;

/** One download, as it comes. */
export class Download {
  /** @type {{at: number, bits: number}[]} */
  #steps = [];
  #totalBits = 0;

  /**
   * @param {number} now
   * @param {number} received In bytes, as is total.
   * @param {number} total
   */
  note(now, received, total) {
    if (!received) this.#steps = [];
    this.#steps.push({ at: now, bits: 8 * received });
    this.#totalBits = 8 * total;
  }

  get bits() {
    return this.#steps.at(-1)?.bits ?? 0;
  }

  /** @param {number} now */
  took(now) {
    return now - (this.#steps[0]?.at ?? now);
  }

  /**
   * Returns the recent rate in bits a second, and the seconds that the rest will take at it. It is too early to tell at first.
   * @param {number} now
   */
  forecast(now) {
    const earlier = this.#steps.findLast(({ at }) => at <= now - WINDOW_S);
    if (!earlier) return undefined;
    const rate = (this.bits - earlier.bits) / (now - earlier.at);
    return { rate, left: (this.#totalBits - this.bits) / rate };
  }
}

export class Adapter {
  #renditions;
  #level;
  /** The best level that the viewer has a use for. */
  #top;
  #bits = 0;
  #seconds = 0;
  #loweredAt = -Infinity;
  #probedAt;
  #probeGap = FIRST_PROBE_S;

  /**
   * It starts with the smallest video.
   * @param {Rendition[]} renditions From the least to the best.
   * @param {number} now
   */
  constructor(renditions, now) {
    this.#renditions = renditions;
    this.#probedAt = now;
    this.#level = this.#smallestVideo;
    this.#top = renditions.length - 1;
  }

  /** Sets the best rendition to take, whatever the link carries. @param {import("./size.js").SizeLimit} size */
  limit(size) {
    if (this.#top < this.#smallestVideo) this.#level = this.#smallestVideo; // The link was not why the picture was given up.
    this.#top = size.topOf(this.#renditions);
    this.#level = Math.min(this.#level, this.#top);
  }

  get rendition() {
    return this.#renditions[this.#level];
  }

  /** How far behind the live end to play, in seconds. */
  get cushion() {
    const share = this.#renditions[Math.max(this.#level, this.#smallestVideo)].bandwidth / this.#rate;
    return Math.min(MOST_CUSHION_S, LEAST_CUSHION_S + CUSHION_FOR_A_FULL_LINK_S * Math.max(0, share - NEGLIGIBLE_SHARE));
  }

  get #smallestVideo() {
    return Math.max(0, this.#renditions.findIndex(({ video }) => video));
  }

  get #rate() {
    return this.#seconds ? this.#bits / this.#seconds : Infinity;
  }

  /**
   * Counts a download that has ended.
   * @param {Download} download
   * @param {number} length The seconds of the feed in it.
   * @param {number} now
   */
  learn(download, length, now) {
    const kept = 0.5 ** (length / HALF_LIFE_S);
    this.#bits = kept * this.#bits + download.bits;
    this.#seconds = kept * this.#seconds + Math.max(download.took(now), 0.001);
  }

  /**
   * Chooses the rendition of the next segment. The picture is given up only by a player that has run dry.
   * @param {number} buffered The seconds that are left to play.
   * @param {boolean} starved
   * @param {number} now
   */
  choose(buffered, starved, now) {
    const fits = (/** @type {number} */ level, /** @type {number} */ margin) => this.#renditions[level].bandwidth * margin <= this.#rate;
    const least = starved && !fits(this.#smallestVideo, 0.9) ? 0 : this.#smallestVideo;
    while (this.#level > least && !fits(this.#level, DOWN)) [this.#level, this.#loweredAt] = [this.#level - 1, now];
    // Parts of audio alone are too small to measure a link by, so only a probe brings the picture back.
    const steady = this.#seconds && this.rendition.video && now - this.#loweredAt > SETTLE_S && buffered > this.cushion / 2;
    while (steady && this.#level < this.#top && fits(this.#level + 1, UP)) this.#level++;
    return this.rendition;
  }

  /**
   * Reports whether to drop a download, and load its segment again in a smaller rendition, which it then chooses.
   * @param {Download} download
   * @param {number} buffered
   * @param {number} now
   */
  abandons(download, buffered, now) {
    const forecast = download.forecast(now);
    if (!forecast || this.#level <= this.#smallestVideo || forecast.rate >= this.rendition.bandwidth) return false;
    const again = this.#renditions[this.#smallestVideo].bandwidth / forecast.rate; // for a whole segment
    if (forecast.rate && (forecast.left < again || forecast.left < buffered / 4)) return false;
    [this.#bits, this.#seconds] = [forecast.rate * WINDOW_S, WINDOW_S];
    this.choose(buffered, false, now);
    return true;
  }

  /**
   * Reports whether a player that has run dry is to drop its download of video, and go on with the sound, which it then chooses.
   * @param {number} waited The seconds since the download was asked for.
   * @param {number} now
   */
  givesUpPicture(waited, now) {
    return waited > FAILOVER_S && this.rendition.video && !this.choose(0, true, now).video;
  }

  /**
   * Returns a better rendition of which to try a part, if that is due.
   * @param {number} buffered
   * @param {number} now
   */
  probe(buffered, now) {
    const better = this.#level < this.#top ? this.#renditions[this.#level + 1] : undefined;
    const due = now - Math.max(this.#probedAt, this.#loweredAt) > this.#probeGap && buffered > this.cushion / 2;
    if (!better || !due || (this.rendition.video && this.#rate < better.bandwidth / 2)) return undefined;
    [this.#probedAt, this.#probeGap] = [now, Math.min(2 * this.#probeGap, LAST_PROBE_S)];
    return better;
  }

  /**
   * Moves up to the rendition of a probe, if it came at a rate that can be kept up.
   * @param {Rendition} rendition
   * @param {Download} download
   * @param {number} now
   */
  probed(rendition, download, now) {
    const took = Math.max(download.took(now), 0.001);
    if (download.bits / took < rendition.bandwidth * (DOWN + UP) / 2) return;
    [this.#level, this.#bits, this.#seconds] = [this.#renditions.indexOf(rendition), download.bits, took];
  }
}

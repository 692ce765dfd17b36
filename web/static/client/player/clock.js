// The service's time, which dates the feed. The viewer's own clock may be wrong by minutes, and is not used.

// The time is read after pauses that double between these.
const [LEAST_PAUSE_MS, MOST_PAUSE_MS] = [500, 30000];
// So many readings count. An older one is dropped, in case the service's clock has been set back.
const READINGS = 8;

export class ServiceClock {
  #read;
  /** By how much the service's time was ahead of performance.now() at each reading, in milliseconds. @type {number[]} */
  #offsets = [];
  #pause = LEAST_PAUSE_MS;
  #readAt = -Infinity;
  #plausible = false;

  /** @param {() => Promise<{now: string}>} read Asks an edge for the time. */
  constructor(read) {
    this.#read = read;
  }

  /**
   * Returns the service's time in milliseconds since 1970, or NaN until an edge has told it. It takes a new reading when one is due.
   * @param {number} past A time that is known to have passed. It shows when performance.now() has stood still, as in a device's sleep.
   */
  now(past) {
    // A link or a cache can only make a reading older, so the one that is furthest ahead is the best.
    const now = performance.now() + Math.max(...this.#offsets);
    if (now < past && this.#plausible) this.#pause = LEAST_PAUSE_MS;
    this.#plausible = now >= past;
    if (performance.now() - this.#readAt > this.#pause) this.#takeReading();
    return this.#offsets.length > 0 ? Math.max(now, past) : NaN;
  }

  async #takeReading() {
    this.#readAt = Infinity;
    const time = await this.#read().then(({ now }) => Date.parse(now), () => NaN);
    this.#readAt = performance.now();
    if (!isNaN(time)) this.#offsets = [time - this.#readAt, ...this.#offsets].slice(0, READINGS);
    this.#pause = Math.min(2 * this.#pause, MOST_PAUSE_MS);
  }
}

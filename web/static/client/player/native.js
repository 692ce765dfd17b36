// Watches a browser that plays the feed by itself. Such a browser gives up at an error without a word, or plays on far behind.

// A picture that stands still for longer than a failover may hold it, or falls that far behind, is not live.
const LONGEST_HOLD_S = 3;
// A source gets this long to start, and a replay this long to go on.
const PATIENCE_S = 10;

/** What is known of one source's playback. Its times are in seconds. */
export class NativePlayback {
  #video;
  #attachedAt;
  #sampledAt;
  #position = NaN;
  /** When the picture last moved on. */
  #movedAt = -Infinity;
  /** The least by which the feed's end has been ahead of the video's own timeline, which may start anywhere. */
  #leastLead = Infinity;
  #late = 0;

  /** @param {HTMLVideoElement} video It has just been given the source. @param {number} now */
  constructor(video, now) {
    this.#video = video;
    this.#attachedAt = now;
    this.#sampledAt = now;
  }

  /** Looks at the video. @param {number} end The feed's. @param {number} now */
  sample(end, now) {
    const { currentTime, readyState, HAVE_FUTURE_DATA } = this.#video;
    if (currentTime > this.#position && readyState >= HAVE_FUTURE_DATA) {
      [this.#movedAt, this.#leastLead] = [now, Math.min(this.#leastLead, end - currentTime)];
    }
    [this.#position, this.#sampledAt, this.#late] = [currentTime, now, end - currentTime - this.#leastLead];
  }

  /** Whether the picture moves, and keeps up with the feed. */
  get live() {
    return this.#sampledAt - this.#movedAt <= LONGEST_HOLD_S && this.#late <= LONGEST_HOLD_S;
  }

  /**
   * Reports whether the video needs a new source. A live one is replaced only when the feed is well ahead, so it never goes backward.
   * @param {boolean} replay
   */
  isLost(replay) {
    const { error, paused, ended, readyState, HAVE_FUTURE_DATA } = this.#video;
    if (paused && !error) return false;
    if (!replay && this.#movedAt > -Infinity) return this.#late > LONGEST_HOLD_S;
    const still = this.#sampledAt - Math.max(this.#movedAt, this.#attachedAt);
    return error ? still > LONGEST_HOLD_S : still > PATIENCE_S && readyState < HAVE_FUTURE_DATA && !ended;
  }
}

// Decides how fast to play a live feed. Time is won back, and given, without a skip or a stop. It is handed the time, in seconds.

import { LEAST_CUSHION_S } from "./adapt.js";

// Viewers are promised 4 s behind capture. So while the feed itself is late, a player gives up to SPARE_CUSHION_S of its cushion
// to stay within MOST_DELAY_S. The rest of the 4 s is for slowing down when the buffer runs low.
const MOST_DELAY_S = 3.4;
const SPARE_CUSHION_S = 0.8;

// A browser's playback follows its audio output, which loses the time for which a busy device has not served it. No event tells of that.
// So the speed that it achieves is measured, with a weight that halves every HALF_LIFE_S.
const HALF_LIFE_S = 0.35;
// A share above this may only be a change of speed that has yet to take effect.
const FULL_SHARE = 0.9;
const MOST_SPEED = 2.5;

/**
 * @typedef {object} Standing Where a player stands, in seconds.
 * @property {number} late How far it is behind where its cushion would put it.
 * @property {number} buffered What is left to play.
 * @property {number} cushion How far behind the live end its link would have it play.
 * @property {() => number} delay Returns how far it is behind capture, or NaN. It may make a request, and so is called only if it matters.
 */

export class Pacer {
  /** The speed that is wanted, before any allowance for a busy device. */
  #speed = 1;
  /** The seconds of the feed that should have played lately, and those that have. */
  #asked = 0;
  #played = 0;
  /** @type {{now: number, position: number} | undefined} */
  #last;

  /**
   * Notes how far a video has got, which has been playing at a speed since the last call.
   * @param {number} now
   * @param {number} position
   * @param {number} speed
   */
  note(now, position, speed) {
    if (this.#last && (this.#asked || position > this.#last.position)) { // An audio output takes a moment to start.
      const elapsed = now - this.#last.now;
      const kept = 0.5 ** (elapsed / HALF_LIFE_S);
      this.#asked = kept * this.#asked + speed * elapsed;
      this.#played = kept * this.#played + Math.max(0, position - this.#last.position);
    }
    this.#last = { now, position };
  }

  /** Notes that the video has paused, has sought or waits for media. What it lost by that says nothing of the device. */
  interrupt() {
    [this.#last, this.#asked, this.#played] = [undefined, 0, 0];
  }

  /** Returns the playbackRate to set. @param {Standing} standing */
  rate({ late, buffered, cushion, delay }) {
    const spare = Math.min(SPARE_CUSHION_S, cushion - LEAST_CUSHION_S);
    const overdue = spare > 0 ? delay() - MOST_DELAY_S : NaN;
    this.#speed = pace(this.#speed, overdue > late ? Math.min(overdue, late + spare) : late, buffered, cushion);
    const share = this.#asked > HALF_LIFE_S ? this.#played / this.#asked : 1;
    if (this.#speed <= 1 || buffered <= 1 || share > FULL_SHARE) return this.#speed;
    return Math.min(MOST_SPEED, Math.round(10 * this.#speed / share) / 10);
  }
}

/**
 * @param {number} speed The present one.
 * @param {number} late Seconds behind where the player should be.
 * @param {number} buffered
 * @param {number} cushion
 */
function pace(speed, late, buffered, cushion) {
  // In a steady feed the buffer falls to the cushion less one part. Below that, a part is overdue, and a slow link needs more warning.
  if (buffered < (cushion > 2 ? 0.8 : 0.6)) return 0.7;
  if (late > (speed > 1.1 ? 0.1 : 0.4)) return buffered > 1 || speed > 1.1 ? 1.2 : 1.05;
  if (late > (speed > 1 ? 0 : 0.08)) return 1.05;
  if (late < (speed < 1 ? -0.1 : -0.5)) return 0.85;
  return late < (speed < 1 ? 0 : -0.15) ? 0.95 : 1;
}

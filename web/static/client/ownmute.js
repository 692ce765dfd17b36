// A speaker's own choice to be off air. It holds in this client at once, and the room is told until it knows.

import { backOff } from "./errors.js";

export class OwnMute {
  /** Whether the speaker has chosen to be off air. Nothing that the service says undoes that. */
  chosen = false;

  #control;
  #changed;
  /** The requests on their way, each with its backoff if it fails. @type {Set<Promise<unknown>>} */
  #telling = new Set();
  /** The room's version after the last of those. */
  #toldAt = 0;
  #failures = 0;

  /** @param {import("./control.js").Control} control @param {() => void} changed @param {AbortSignal} stop */
  constructor(control, changed, stop) {
    this.#control = control;
    this.#changed = changed;
    control.addEventListener("ownmute", (event) => this.#note(/** @type {CustomEvent} */ (event).detail), { signal: stop });
  }

  /** @param {{muted: boolean, answer: Promise<import("./api.js").SeatEvent>}} request */
  #note({ muted, answer }) {
    const telling = answer.then(
      ({ version }) => ([this.#toldAt, this.#failures] = [Math.max(this.#toldAt, version), 0]),
      (error) => backOff(this.#failures++, error),
    );
    this.#telling.add(telling);
    telling.then(() => this.#telling.delete(telling));
    this.chosen = muted;
    this.#changed();
  }

  /** Acts on a choice, and tells the room of it after any earlier one. @param {boolean} chosen */
  async choose(chosen) {
    this.chosen = chosen;
    this.#changed(); // That sends a mute, by way of insist.
    if (chosen) return;
    await Promise.all(this.#telling);
    if (!this.chosen) await this.#control.change("unmute");
  }

  /** Whether a seat has the mute of our side. @param {import("./api.js").Mutes} [mutes] */
  isIn(mutes) {
    return Boolean(this.#control.role === "operator" ? mutes?.operator : mutes?.self);
  }

  /** Asks for the mute if our seat lacks it at a version. @param {import("./api.js").Mutes | undefined} mutes @param {number} version */
  insist(mutes, version) {
    const settled = this.#telling.size === 0 && version >= this.#toldAt;
    if (this.chosen && settled && !this.isIn(mutes)) this.#control.change("mute"); // #note handles its failure.
  }
}

// Proof of which seats each relay knows, for a WebRTC stack that does not tell whom a packet is from. A relay that has
// missed a kick goes on sending the kicked guest, on the slot that signaling has given to the seat's next speaker.

import { backOff } from "./errors.js";

/** @import { Post } from "./api.js" */
/** @import { Control } from "./control.js" */

// What a relay sent just before it knew may wait this long in the jitter buffer.
const PLAYOUT_MS = 400;

export class RelayChecks {
  #control;
  /** The newest version of the room that each relay is known to forward by. @type {WeakMap<Post, number>} */
  #versions = new WeakMap();
  /** The relays whose check is under way, or has just failed. @type {WeakSet<Post>} */
  #pending = new WeakSet();
  /** The version of our own join, which a relay knows before it answers our offer. */
  joinedAt = 0;

  /** @param {Control} control */
  constructor(control) {
    this.#control = control;
  }

  /** Returns the newest version of the room that a relay is known to forward by. @param {Post} post */
  versionAt(post) {
    return this.#versions.get(post) ?? this.joinedAt;
  }

  /**
   * Checks a relay unless it is known to have a version. Call it again and again, since a check that fails is not repeated.
   * @param {Post} post @param {number} version
   */
  async demand(post, version) {
    if (!post.node || this.versionAt(post) >= version || this.#pending.has(post)) return;
    this.#pending.add(post);
    try {
      const checked = await this.#control.checkRelay(post.node, version);
      await new Promise((done) => setTimeout(done, PLAYOUT_MS));
      if (checked.relay.run === post.run) this.#versions.set(post, checked.version);
    } catch (error) {
      await backOff(2, error);
    }
    this.#pending.delete(post);
  }
}

// Tells the room of a speaker's devices and name, again and again until it knows.

import { backOff, isFinal, Refusal } from "./errors.js";

/** @import { DeviceOp, SeatEvent, SeatState } from "./api.js" */

/**
 * @typedef {object} Owner What an Announcer needs of its speaker.
 * @property {(op: "join" | "rename" | DeviceOp, name?: string) => Promise<SeatEvent>} change Changes our own seat.
 * @property {{micOff: boolean, video: string}} devices
 * @property {{served: boolean}} relays
 * @property {(refusal: Refusal) => void} nameRefused
 * @property {AbortSignal} stop
 */

// A relay waits this long for the client that has made an offer to connect.
const SETUP_MS = 10000;
// These refusals of a rename are about the name. Any other is about the seat.
const NAME_REFUSALS = ["bad_request", "forbidden"];

export class Announcer {
  #owner;
  /** The last changes of our microphone and our video that the room has acknowledged. @type {(string | undefined)[] | undefined} */
  #announced;
  /** The room's version after the last of those. */
  #announcedAt = 0;
  #announcing = false;
  #newName = "";

  /** @param {Owner} owner */
  constructor(owner) {
    this.#owner = owner;
  }

  /** Notes that we found our seat taken by an earlier client. @param {string} name What to rename it, once we send from it. */
  takeOver(name) {
    this.#announced = [undefined, undefined]; // Signaling may not yet show that client's last change.
    this.#newName = name;
  }

  /**
   * Another client with our token may change a device. If it never connects, we must say ours again.
   * @param {SeatEvent} event About us.
   */
  hear({ op, version }) {
    const device = [["mic_on", "mic_off"], ["camera_on", "screen_on", "video_off"]].findIndex((ops) => ops.includes(op));
    if (device >= 0 && this.#announced && version > this.#announcedAt) this.#announced[device] = op;
  }

  /** Tells the room whatever it lacks. @param {SeatState} own Our seat, as signaling has it. */
  update(own) {
    this.#rename(own.name);
    if (!this.#announcing) this.#announce((this.#announced ??= deviceOps({ micOff: own.mic_off, video: own.video })));
  }

  /** @param {string | undefined} present The seat's name. */
  async #rename(present) {
    const name = this.#newName;
    this.#newName = "";
    for (let failures = 0; name && name !== present && !this.#owner.stop.aborted; ) {
      try {
        return await this.#owner.change("rename", name);
      } catch (error) {
        if (error instanceof Refusal && NAME_REFUSALS.includes(error.code)) this.#owner.nameRefused(error);
        if (isFinal(error)) return; // The name is refused, or we have lost the seat.
        await backOff(++failures, error);
      }
    }
  }

  /**
   * Makes one change at a time until the room knows our devices, so quick toggles stay in order.
   * @param {(string | undefined)[]} announced
   */
  async #announce(announced) {
    this.#announcing = true;
    for (let failures = 0; !this.#owner.stop.aborted; ) {
      const wanted = deviceOps(this.#owner.devices);
      const i = wanted.findIndex((op, i) => op !== announced[i]);
      if (i < 0) break;
      try {
        announced[i] = undefined; // A request that fails may have been applied.
        this.#announcedAt = (await this.#owner.change(wanted[i])).version;
        announced[i] = wanted[i];
      } catch (error) {
        if (error instanceof Refusal && error.code === "seated") await this.#reclaim(announced);
        else if (isFinal(error)) return; // We have lost the seat or the token, and #announcing stays set.
        else await backOff(++failures, error);
      }
    }
    this.#announcing = false;
  }

  /**
   * Takes the seat back from a later client that has joined and does not connect. One that does takes our
   * connections, and then the relay refuses our offers.
   * @param {(string | undefined)[]} announced
   */
  async #reclaim(announced) {
    await new Promise((done) => setTimeout(done, SETUP_MS));
    if (!this.#owner.relays.served) return;
    announced.fill(undefined); // That client may have changed either device.
    await this.#owner.change("join").catch(() => {}); // It is refused as seated. If it is lost, our next change is refused again.
  }
}

/**
 * Returns the changes that describe a speaker's microphone and their video.
 * @param {{micOff?: boolean, video?: string}} devices @returns {DeviceOp[]}
 */
function deviceOps({ micOff, video }) {
  return [micOff ? "mic_off" : "mic_on", video === "off" ? "video_off" : video === "screen" ? "screen_on" : "camera_on"];
}

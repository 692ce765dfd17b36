// The seats as a page should show them: what signaling says of each, and what arrives on its slot.

import { SELF } from "./activity.js";
import { HOST } from "./api.js";

/** @import { Activity, Link } from "./activity.js" */
/** @import { Mutes, Problem, Signal } from "./api.js" */
/** @import { Connection } from "./connection.js" */
/** @import { Devices } from "./devices.js" */
/** @import { Room } from "./room.js" */

/**
 * @typedef {object} Seat A taken seat.
 * @property {number} seat
 * @property {number} speaker
 * @property {string} name
 * @property {boolean} self
 * @property {number} mutedBy 1 if the host or the operator has muted it, else the speaker if they are off air, else 0.
 * @property {Mutes} mutes Each side that keeps them off the air.
 * @property {boolean} micOff They have turned off their microphone, or have none.
 * @property {"camera" | "screen" | "off"} video What they say that their video is.
 * @property {boolean} showsVideo False while the stream has no video, or only an old frame. Hide it then, and play on.
 * @property {boolean} spotlit
 * @property {boolean} talking
 * @property {Link} link How their media reaches us, or how ours reaches the relay.
 * @property {boolean} poor Their link, or ours, has lately been bad enough to notice.
 * @property {Problem[]} problems What is not carried of their media, and why. A guest learns only their own.
 * @property {boolean} late Their frames keep coming too late for the feed.
 * @property {boolean} disconnected Nothing has come from them for 3 s. They keep the seat for a minute.
 * @property {boolean} undecodable We get no video of them, as we have no codec in common.
 * @property {boolean} cannotSeeUs They get no video of us, for the same reason.
 * @property {MediaStream | null} stream Null while the seat is muted or we are not connected.
 * It has a video track once that is known to be theirs.
 */

// Video that runs for this long is live: it is not what was on its way, nor a relay's catch-up from an old keyframe.
const LIVE_VIDEO_MS = 1500;

export class SeatView {
  #self;
  #room;
  #activity;
  #devices;
  /** When signaling last said what each speaker's video is, by their seat. @type {number[]} */
  #videoSaidAt = [];

  /** @param {number} self Our number in the room. @param {Room} room @param {Activity} activity @param {Devices} devices */
  constructor(self, room, activity, devices) {
    this.#self = self;
    this.#room = room;
    this.#activity = activity;
    this.#devices = devices;
  }

  /** @param {Signal} signal */
  hear({ seats, event }) {
    if (seats) this.#videoSaidAt = seats.seats.map(() => performance.now());
    if (event?.op === "screen_on" || event?.op === "video_off") this.#videoSaidAt[event.seat] = performance.now();
  }

  /** @param {Connection | undefined} active @param {boolean} offAir Our own choice, which the room may not have yet. @returns {Seat[]} */
  list(active, offAir) {
    const [room, activity] = [this.#room, this.#activity];
    const own = room.seats.findIndex(({ speaker }) => speaker === this.#self);
    return room.seats.flatMap(({ speaker, name = "", ...said }, seat) => {
      if (!speaker) return [];
      const self = seat === own;
      const mutes = { ...said.mutes, ...(self && offAir && { self: true }) };
      const mutedBy = mutes.host || mutes.operator ? HOST : mutes.self ? speaker : 0;
      const slot = self ? SELF : own >= 0 && seat > own ? seat - 1 : seat;
      // Media that arrives outranks signaling, which may be down while a speaker returns or turns their camera on.
      const [audible, visible] = [self || Boolean(active?.plays(slot, "audio")), self || Boolean(active?.plays(slot, "video"))];
      const arriving = (audible || visible) && activity.receiving.has(slot);
      const disconnected = room.presence.disconnected.includes(speaker) && !arriving;
      const { micOff, video } = self ? this.#devices : { micOff: !!said.mic_off, video: said.video ?? /** @type {const} */ ("camera") };
      const hasVideo = self ? video !== "off" : visible && !disconnected && this.#hasVideo(seat, slot);
      const problems = room.presence.problems.filter((problem) => problem.speaker === speaker);
      return {
        seat, speaker, name, mutedBy, mutes, self, micOff, video, disconnected, problems,
        spotlit: speaker === room.spotlight,
        undecodable: this.#unseen(speaker, this.#self),
        cannotSeeUs: this.#unseen(this.#self, speaker),
        showsVideo: !mutedBy && hasVideo,
        talking: !mutedBy && audible && activity.talking.has(slot),
        late: problems.some(({ reason }) => reason === "late"),
        link: activity.link(slot),
        poor: activity.isPoor(slot) && (self || video !== "screen"), // A still screen counts as frozen.
        // A seat is discarded as soon as we are told, whatever a relay still sends.
        stream: mutedBy ? null : self ? this.#devices.stream : (active?.slots[slot] ?? null),
      };
    });
  }

  /** Reports whether the last frame that a slot has decoded is fit to show. @param {number} seat @param {number} slot */
  #hasVideo(seat, slot) {
    const [said, saidAt] = [this.#room.seats[seat].video, this.#videoSaidAt[seat]];
    // A screen on which nothing moves may send no frames.
    const run = this.#activity.videoRun(slot, said === "screen" ? saidAt : undefined);
    return run !== undefined && (said !== "off" || run.to - Math.max(run.from, saidAt) > LIVE_VIDEO_MS);
  }

  /** Whether a listener cannot decode a sender's video. @param {number} sender @param {number} listener */
  #unseen(sender, listener) {
    return this.#room.presence.codecs.some(({ speaker, unseen_by = [] }) => speaker === sender && unseen_by.includes(listener));
  }
}

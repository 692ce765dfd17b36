// The seats as a page should show them: what signaling says of each, and what arrives on its slot.

import { SELF } from "./activity.js";

/** @import { Activity, Link } from "./activity.js" */
/** @import { Signal } from "./api.js" */
/** @import { Connection } from "./connection.js" */
/** @import { Devices } from "./devices.js" */
/** @import { Admission } from "./gate.js" */
/** @import { Occupant, Room } from "./room.js" */

/**
 * @typedef {Occupant & Reception} Seat A taken seat.
 *
 * @typedef {object} Reception
 * @property {boolean} self
 * @property {number} mutedBy The host, under any mute but the speaker's own. Else the speaker if they are off air, else 0.
 * @property {boolean} showsVideo False while the stream has no video, or only an old frame. Hide it then, and play on.
 * @property {boolean} talking
 * @property {Link} link How their media reaches us, or how ours reaches the relay.
 * @property {boolean} poor Their link, or ours, has lately been bad enough to notice.
 * @property {boolean} late Their frames keep coming too late for the feed.
 * @property {boolean} undecodable We get no video of them, as we have no codec in common.
 * @property {boolean} cannotSeeUs They get no video of us, for the same reason.
 * @property {MediaStream | null} stream Null while the seat is muted or we are not connected.
 * It has a video track once that is known to be theirs.
 */

// A browser that gets no video asks for a keyframe every 3 s, and a relay may answer with the frames since the last one, which
// cover up to 2 s. Video that is steady for longer than this is live, and not such a repeat.
const LIVE_VIDEO_MS = 3000;

export class SeatView {
  #self;
  #room;
  #activity;
  #devices;
  /** When signaling last said what each speaker's video is, by their seat. @type {number[]} */
  #videoSaidAt = [];
  /** When each seat's camera was last turned on after a pause. An earlier frame is from before that pause. @type {number[]} */
  #resumedAt = [];

  /** @param {number} self Our number in the room. @param {Room} room @param {Activity} activity @param {Devices} devices */
  constructor(self, room, activity, devices) {
    this.#self = self;
    this.#room = room;
    this.#activity = activity;
    this.#devices = devices;
  }

  /** Takes a signal before the room does. @param {Signal} signal */
  hear({ seats, event }) {
    if (seats) this.#videoSaidAt = seats.seats.map(() => performance.now());
    if (event?.op === "screen_on" || event?.op === "video_off") this.#videoSaidAt[event.seat] = performance.now();
    if (event?.op === "camera_on" && this.#room.seats[event.seat]?.video === "off") this.#resumedAt[event.seat] = performance.now();
  }

  /**
   * Returns whom each slot may play. A relay enforces the same, but may be out of touch with the ledger.
   * @param {object} [which]
   * @param {boolean} [which.unmutedOnly] A page plays no muted seat anyway, as it has no stream. A native stack plays all audio.
   * @param {number} [which.seatedBy] Leaves out the speakers who took their seats after this version of the room.
   * @returns {Admission[]}
   */
  admissions({ unmutedOnly, seatedBy = Infinity } = {}) {
    const room = this.#room;
    const getsBackstage = room.roleOf(this.#self) !== "guest" || room.seatOf(this.#self)?.backstage;
    return room.seats.filter(({ speaker }) => speaker !== this.#self).map(({ speaker, since = 0, backstage, mutes, video_muted }) => {
      const withheld = (backstage && !getsBackstage) || (mutes && unmutedOnly) || since > seatedBy;
      return withheld ? {} : { audio: speaker, video: video_muted ? undefined : speaker };
    });
  }

  /** The version of the room by which all the other speakers had their seats. */
  get seatedBy() {
    return Math.max(0, ...this.#room.seats.map(({ speaker, since = 0 }) => (speaker === this.#self ? 0 : since)));
  }

  /** @param {Connection | undefined} active @param {boolean} offAir Our own choice, which the room may not have yet. @returns {Seat[]} */
  list(active, offAir) {
    const [room, activity] = [this.#room, this.#activity];
    const own = room.seats.findIndex(({ speaker }) => speaker === this.#self);
    return room.occupants.map((said) => {
      const { seat, speaker } = said;
      const self = seat === own;
      const mutes = { ...said.mutes, ...(self && offAir && { self: true }) };
      const mutedBy = mutes.host || mutes.operator ? room.host : mutes.self ? speaker : 0;
      const slot = self ? SELF : own >= 0 && seat > own ? seat - 1 : seat;
      // Media that arrives outranks signaling, which may be down while a speaker returns or turns their camera on.
      const [audible, visible] = [self || Boolean(active?.plays(slot, "audio")), self || Boolean(active?.plays(slot, "video"))];
      const arriving = (audible || visible) && activity.receiving.has(slot);
      const disconnected = said.disconnected && !arriving;
      const { micOff, video } = self ? this.#devices : said;
      const hasVideo = self ? video !== "off" : visible && !disconnected && this.#hasVideo(seat, slot);
      return {
        ...said, mutedBy, mutes, self, micOff, video, disconnected,
        undecodable: this.#unseen(speaker, this.#self),
        cannotSeeUs: this.#unseen(this.#self, speaker),
        showsVideo: !mutedBy && !said.videoMuted && hasVideo,
        talking: !mutedBy && audible && activity.talking.has(slot),
        late: said.problems.some(({ reason }) => reason === "late"),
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
    if (said === "off") return this.#activity.steadyFor(slot, saidAt) > LIVE_VIDEO_MS;
    // A screen on which nothing moves may send no frames.
    if (said === "screen") return this.#activity.videoRun(slot, saidAt) !== undefined;
    return (this.#activity.videoRun(slot)?.to ?? -Infinity) > (this.#resumedAt[seat] ?? -Infinity);
  }

  /** Whether a listener cannot decode a sender's video. @param {number} sender @param {number} listener */
  #unseen(sender, listener) {
    return this.#room.presence.codecs.some(({ speaker, unseen_by = [] }) => speaker === sender && unseen_by.includes(listener));
  }
}

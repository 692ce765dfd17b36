// A room's state, kept up to date from its signaling.

import { HOST } from "./api.js";
import { Emitter } from "./events.js";

/** @import { Layout, Mutes, Person, Presence, Problem, SeatEvent, Seats, SeatState, Signal, User } from "./api.js" */
/** @import { Control } from "./control.js" */

/**
 * @typedef {object} Occupant What signaling says of whoever is in a seat.
 * @property {number} seat
 * @property {number} speaker
 * @property {string} name
 * @property {User | undefined} user
 * @property {"host" | "moderator" | "guest"} role
 * @property {Mutes} mutes Each side that keeps them off the air.
 * @property {boolean} backstage Only the host, the moderators and the others backstage get them.
 * @property {boolean} videoMuted The host or a moderator keeps their video from everyone.
 * @property {boolean} micOff They have turned off their microphone, or have none.
 * @property {"camera" | "screen" | "off"} video What they say that their video is.
 * @property {boolean} spotlit
 * @property {boolean} disconnected Nothing has come from them for 3 s. They keep the seat for a minute.
 * @property {Problem[]} problems What is not carried of their media, and why. A guest learns only their own.
 */

/**
 * Each Speaker has one. Without a seat, make one and call `follow`. It fires "event" for each change in the
 * room's order, and "change" after each signal.
 * @extends {Emitter<{change: Event, event: Event & {detail: SeatEvent}}>}
 */
export class Room extends Emitter {
  version = 0;
  /** All nine, the free ones too. It is empty until signaling has spoken. @type {SeatState[]} */
  seats = [];
  /** The guests who may join. @type {number[]} */
  invited = [];
  /** The viewers who ask for a seat, oldest first. @type {Person[]} */
  asking = [];
  /** The speaker in the spotlight, or 0. */
  spotlight = 0;
  /** @type {Layout} */
  layout = {};
  host = HOST;
  /** @type {number[]} */
  moderators = [];
  metadata = "";
  /** The room has not gone live yet. */
  rehearsal = false;
  ended = false;
  /** How many watch, at all edges. */
  viewers = 0;
  /** @type {Required<Presence>} */
  presence = { disconnected: [], codecs: [], problems: [] };

  /**
   * Follows the room until it ends, the token's holder is kicked, or stop is aborted.
   * @param {Control} control @param {AbortSignal} stop
   */
  follow(control, stop = new AbortController().signal) {
    return control.follow((signal) => this.hear(signal), stop);
  }

  /** @param {number} speaker */
  seatOf(speaker) {
    return this.seats.find((seat) => seat.speaker === speaker);
  }

  /** @param {number} speaker @returns {Occupant["role"]} */
  roleOf(speaker) {
    return speaker === this.host ? "host" : this.moderators.includes(speaker) ? "moderator" : "guest";
  }

  /** Those who are seated, in order. @returns {Occupant[]} */
  get occupants() {
    return this.seats.flatMap(({ speaker, name = "", user, mutes = {}, video = /** @type {const} */ ("camera"), ...said }, seat) => {
      if (!speaker) return [];
      return {
        seat, speaker, name, user, mutes, video,
        role: this.roleOf(speaker),
        backstage: Boolean(said.backstage),
        videoMuted: Boolean(said.video_muted),
        micOff: Boolean(said.mic_off),
        spotlit: speaker === this.spotlight,
        disconnected: this.presence.disconnected.includes(speaker),
        problems: this.presence.problems.filter((problem) => problem.speaker === speaker),
      };
    });
  }

  /** Takes the room's next signal. @param {Signal} signal */
  hear({ seats, event, presence, viewers }) {
    this.viewers = viewers ?? this.viewers;
    if (seats) this.#replace(seats);
    if (event) this.#apply(event);
    if (presence) this.presence = { codecs: [], problems: [], ...presence };
    if (event) this.emit("event", event);
    this.emit("change");
  }

  /** @param {Seats} state */
  #replace({ version, seats, invited = [], asking = [], spotlight = 0, layout = {}, ended = false, ...more }) {
    const { host = HOST, moderators = [], metadata = "", rehearsal = false } = more;
    Object.assign(this, { version, seats, invited, asking, spotlight, layout, ended, host, metadata, rehearsal });
    this.moderators = moderators.map(({ speaker }) => speaker);
  }

  /** @param {SeatEvent} event */
  #apply(event) {
    const { op, speaker = 0, name, user } = event;
    const gone = op === "leave" || op === "kick";
    const without = (/** @type {number[]} */ list) => list.filter((other) => other !== speaker);
    this.version = event.version;
    this.layout = event.layout ?? this.layout;
    if (op === "ask") this.asking = [...this.asking, { speaker, name, user }];
    if (op === "accept" || gone) this.asking = this.asking.filter((asker) => asker.speaker !== speaker);
    if (op === "invite" || op === "accept") this.invited = [...this.invited, speaker];
    if (op === "kick") this.invited = without(this.invited);
    if (op === "hand_over" && speaker !== this.host) [this.invited, this.host] = [[...without(this.invited), this.host], speaker];
    if (["kick", "demote", "hand_over"].includes(op)) this.moderators = without(this.moderators);
    if (op === "promote" || (op === "invite" && event.moderator)) this.moderators = [...without(this.moderators), speaker];
    if (op === "metadata") this.metadata = event.metadata ?? "";
    if (op === "go_live") this.rehearsal = false;
    if (op === "spotlight" || (gone && speaker === this.spotlight)) this.spotlight = gone ? 0 : speaker;
    if (op === "end") Object.assign(this, { ended: true, seats: this.seats.map(() => ({})), invited: [], asking: [], moderators: [] });
    if (event.seat >= 0) this.seats[event.seat] = gone ? {} : changed(this.seats[event.seat], event);
  }
}

/** @param {SeatState} seat @param {SeatEvent} event @returns {SeatState} */
function changed(seat, { op, version, speaker, name, user, mutes, backstage, video_muted }) {
  switch (op) {
    case "join": return { speaker, name, since: version, user, mutes, backstage, video_muted };
    case "backstage": case "on_stage": return { ...seat, backstage: op === "backstage" };
    case "mute_video": case "unmute_video": return { ...seat, video_muted: op === "mute_video" };
    // A mute by the last host becomes the new one's own.
    case "hand_over": return seat.mutes?.host ? { ...seat, mutes: { self: true, ...(seat.mutes.operator && { operator: true }) } } : seat;
    case "rename": return { ...seat, name };
    case "mute": case "unmute": return { ...seat, mutes };
    case "mic_on": case "mic_off": return { ...seat, mic_off: op === "mic_off" };
    case "camera_on": return { ...seat, video: undefined };
    case "screen_on": return { ...seat, video: "screen" };
    case "video_off": return { ...seat, video: "off" };
    default: return seat;
  }
}

// A room's state, kept up to date from its signaling.

import { Emitter } from "./events.js";

/** @import { Layout, Person, Presence, SeatEvent, Seats, SeatState, Signal } from "./api.js" */
/** @import { Control } from "./control.js" */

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
  ended = false;
  /** @type {Required<Presence>} */
  presence = { disconnected: [], codecs: [], problems: [] };

  /** Follows the room until it ends, the token's holder is kicked, or stop is aborted. @param {Control} control @param {AbortSignal} stop */
  follow(control, stop = new AbortController().signal) {
    return control.follow((signal) => this.hear(signal), stop);
  }

  /** @param {number} speaker */
  seatOf(speaker) {
    return this.seats.find((seat) => seat.speaker === speaker);
  }

  /** Takes the room's next signal. @param {Signal} signal */
  hear({ seats, event, presence }) {
    if (seats) this.#replace(seats);
    if (event) this.#apply(event);
    if (presence) this.presence = { codecs: [], problems: [], ...presence };
    if (event) this.emit("event", event);
    this.emit("change");
  }

  /** @param {Seats} state */
  #replace({ version, seats, invited = [], asking = [], spotlight = 0, layout = {}, ended = false }) {
    Object.assign(this, { version, seats, invited, asking, spotlight, layout, ended });
  }

  /** @param {SeatEvent} event */
  #apply(event) {
    const { op, speaker = 0, name } = event;
    const gone = op === "leave" || op === "kick";
    this.version = event.version;
    this.layout = event.layout ?? this.layout;
    if (op === "ask") this.asking = [...this.asking, { speaker, name }];
    if (op === "accept" || gone) this.asking = this.asking.filter((asker) => asker.speaker !== speaker);
    if (op === "invite" || op === "accept") this.invited = [...this.invited, speaker];
    if (op === "kick") this.invited = this.invited.filter((guest) => guest !== speaker);
    if (op === "spotlight" || (gone && speaker === this.spotlight)) this.spotlight = gone ? 0 : speaker;
    if (op === "end") this.ended = true;
    if (event.seat >= 0) this.seats[event.seat] = gone ? {} : changed(this.seats[event.seat], event);
  }
}

/** @param {SeatState} seat @param {SeatEvent} event @returns {SeatState} */
function changed(seat, { op, speaker, name, mutes }) {
  switch (op) {
    case "join": return { speaker, name, mutes };
    case "rename": return { ...seat, name };
    case "mute": case "unmute": return { ...seat, mutes };
    case "mic_on": case "mic_off": return { ...seat, mic_off: op === "mic_off" };
    case "camera_on": return { ...seat, video: undefined };
    case "screen_on": return { ...seat, video: "screen" };
    case "video_off": return { ...seat, video: "off" };
    default: return seat;
  }
}

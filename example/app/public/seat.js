// Asking for a seat, and talking from one.

import { Control, openDevice, Room, Speaker } from "kiteline";
import { button, element, say } from "./dom.js";

/**
 * Returns a guest's Control once the ask is accepted.
 * @param {import("kiteline").Directory} directory @param {Control} member
 */
export async function ask(directory, member) {
  const guest = new Control(directory, (await member.ask()).token);
  const [room, accepted] = [new Room(), new AbortController()];
  room.on("change", () => room.invited.includes(guest.speaker) && accepted.abort());
  say("You have asked for a seat.");
  await room.follow(guest, accepted.signal).finally(() => say(""));
  if (!accepted.signal.aborted) throw new Error("You were not let in.");
  return guest;
}

/** Takes a seat, and shows the other speakers until it is gone. @param {Control} control */
export async function speak(control) {
  const { ice_servers } = await control.show();
  const tracks = [await openDevice("microphone"), await openDevice("camera", { width: 640, height: 360 })];
  const speaker = new Speaker(control, new MediaStream(tracks), { iceServers: ice_servers ?? [] });
  const leave = button("Leave the seat", () => speaker.leave());
  const gone = new Promise((resolve) => speaker.on("change", () => {
    draw(speaker.seats);
    say(describe(speaker));
    if (speaker.state !== "seated") resolve(undefined);
  }));
  try {
    await speaker.join();
    element("actions").append(leave);
    await gone;
  } finally {
    leave.remove();
    for (const track of tracks) track.stop();
  }
}

/** @param {Speaker} speaker */
function describe({ state, reason, error, onAir, seats }) {
  if (state === "ended") return "The show has ended.";
  if (state !== "seated") return `Your seat is gone: ${reason ?? error?.message ?? state}.`;
  if (seats.some((seat) => seat.self && seat.backstage)) return "You are backstage.";
  return onAir ? "You are on air." : "You are off air.";
}

const cameras = Array.from({ length: 9 }, () => {
  const video = Object.assign(document.createElement("video"), { autoplay: true, playsInline: true, hidden: true });
  return element("cameras").appendChild(video);
});

/** @param {import("kiteline").Seat[]} seats */
function draw(seats) {
  cameras.forEach((video, place) => {
    const seat = seats.find(({ seat }) => seat === place);
    const stream = seat?.stream ?? null;
    if (video.srcObject !== stream) video.srcObject = stream;
    Object.assign(video, { title: seat?.name ?? "", muted: Boolean(seat?.self), hidden: !seat?.showsVideo });
  });
}

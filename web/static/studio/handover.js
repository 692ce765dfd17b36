// What a hand-over stops. The host is told before they confirm it, and the new host as they get the role.

import { say } from "../page.js";
import { guestName, refreshGuests } from "./guests.js";
import { session } from "./session.js";

const listed = new Intl.ListFormat("en");
/** For each room that the page has followed, what the steps of its latest hand-over have stopped. */
const stopped = new WeakMap();

/** Returns the question that the host must confirm before they make someone the host. */
export async function handOverQuestion(name, { disconnected }) {
  const { control, room } = session;
  const restreams = (await control.restreams()).filter(({ operator, state }) => !operator && state !== "ended");
  const unseated = room.moderators.filter((speaker) => !room.seatOf(speaker));
  return [
    `Make ${name} the host? You become a guest, and cannot take that back.`,
    disconnected && "They are not connected, so nobody may be left in charge.",
    restreams.length && `Your restreams stop at once: ${listed.format(restreams.map((to) => to.name || to.server))}.`,
    "Stream keys that you made for others stop working, and so do their encoders.",
    unseated.length && "Moderators whom you invited, and who have no seat, become guests.",
  ].filter(Boolean).join(" ");
}

/** Has the page note what each hand-over in a room stops. Each such thing has an event of its own, just before the hand-over's. */
export function noteHandOvers(room) {
  if (stopped.has(room)) return;
  stopped.set(room, []);
  let steps = [];
  room.on("event", ({ detail: event }) => {
    if (event.op === "hand_over") stopped.set(room, steps);
    steps = event.op === "restream" || event.op === "demote" ? [...steps, event] : [];
  });
}

/** Tells the person that they have become the host. The words stay, since there may be something to do. */
export async function tellNewHost() {
  const steps = stopped.get(session.room) ?? [];
  const demoted = steps.filter(({ op }) => op === "demote").map(({ speaker }) => speaker);
  if (demoted.length) await refreshGuests(); // A guest's page does not know their names.
  say([
    "You are now the host.",
    steps.some(({ op }) => op === "restream") && "The former host's restreams have stopped, so add those that you want again.",
    "Any stream keys that the former host made no longer work.",
    demoted.length && `No longer moderating: ${listed.format(demoted.map(guestName))}.`,
  ].filter(Boolean).join(" "));
}

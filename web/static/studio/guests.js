// The guests whose invitations stand, for the host and the moderators. Signaling says who they are, and the API what they were called.

import { make, redraw, rescueFocus, singly, ui } from "../page.js";
import { checkAim, noteMoves } from "./actions.js";
import { isHost, nameOf, ownRole, session } from "./session.js";

const RETRY_MS = 2000;

/** What the API last said of each guest, by speaker. */
let details = new Map();
/** The guests and seats for which the API was last asked. */
let askedFor;
let asking;

export const isEncoder = (speaker) => Boolean(details.get(speaker)?.encoder);
export const guestName = (speaker) => nameOf({ speaker, name: details.get(speaker)?.name });

/** Asks the API about the guests, unless that is under way, and draws them. A failure leaves only names out, so it is not reported. */
export function refreshGuests() {
  return (asking ??= session.control.invitations()
    .then((list) => (details = new Map(list.map((guest) => [guest.speaker, guest]))))
    .catch(() => setTimeout(() => ((askedFor = undefined), ui.stage.hidden || drawGuests()), RETRY_MS))
    .finally(() => ((asking = undefined), drawGuests())));
}

/** Withdraws an invitation. If its guest has taken a seat just now, that kicks them. */
async function withdraw(speaker) {
  await session.control.change("kick", speaker);
  if (ui.shared.speaker === speaker) [ui.shared.hidden, ui.sharedLink.value] = [true, ""];
}

function item(speaker) {
  const moderates = session.room.roleOf(speaker) === "moderator";
  const note = moderates ? "moderates without a seat" : "can take a seat";
  const button = (words, act, hidden) => make("button", { hidden, onclick: singly((event) => (checkAim(event), act())) }, words);
  return make("li", { key: speaker },
    make("div", {}, make("bdi", {}, guestName(speaker)), make("p", { className: "quiet small" }, note)),
    make("div", { className: "row" },
      button("Demote", () => session.control.change("demote", speaker), !moderates || !isHost()),
      button("Withdraw", () => withdraw(speaker), moderates && !isHost())));
}

export function drawGuests() {
  const { room } = session;
  if (ownRole() === "guest" || !room.seats.length || room.ended) return;
  const present = JSON.stringify([room.host, room.invited, room.seats.map(({ speaker, name }) => [speaker, name])]);
  if (present !== askedFor && !asking) {
    askedFor = present;
    refreshGuests();
  }
  const unseated = room.invited.filter((speaker) => !room.seatOf(speaker));
  const hadFocus = [ui.unseated, ui.invited].some((list) => list.contains(document.activeElement));
  redraw(ui.unseated, unseated.filter((speaker) => room.moderators.includes(speaker)).map(item));
  redraw(ui.invited, unseated.filter((speaker) => !room.moderators.includes(speaker)).map(item));
  ui.aboutInvited.hidden = unseated.length > 0;
  noteMoves(ui.inviting.querySelectorAll("li"));
  if (hadFocus) rescueFocus(ui.inviting.querySelector("summary"));
}

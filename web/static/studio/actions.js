// What the host or a moderator can do to someone, and the guard against doing it to the wrong person.

import { handOverQuestion } from "./handover.js";
import { nameOf, ownRole, session } from "./session.js";

// A click this soon after a list has shifted was aimed at whoever was there before.
const AIM_MS = 500;

export const WORDS = {
  on_stage: "Bring on stage",
  backstage: "Move backstage",
  spotlight: "Spotlight",
  mute: "Mute",
  unmute: "Unmute",
  mute_video: "Hide their video",
  unmute_video: "Allow their video",
  promote: "Make moderator",
  demote: "Remove as moderator",
  hand_over: "Make host",
  kick: "Kick",
  ban: "Ban",
};
const QUESTIONS = {
  hand_over: handOverQuestion,
  ban: (name) => `Ban ${name}? They are removed, and cannot ask for a seat again.`,
};

/** Returns the changes that we may make to someone who is seated. The service has the last word. */
export function opsFor({ speaker, role, user, mutes, backstage, videoMuted }, isEncoder = false) {
  const [own, self] = [ownRole(), speaker === session.control.speaker];
  const host = own === "host";
  const outranks = !self && (host || (own === "moderator" && role === "guest"));
  return [
    (outranks || (self && own !== "guest")) && (backstage ? "on_stage" : "backstage"),
    host && !backstage && "spotlight",
    outranks && !mutes.operator && (mutes.host ? "unmute" : "mute"),
    (outranks || (host && videoMuted)) && (videoMuted ? "unmute_video" : "mute_video"),
    host && !self && (role === "moderator" ? "demote" : !isEncoder && "promote"),
    host && !self && !isEncoder && "hand_over", // An encoder has no way to run a show.
    outranks && "kick",
    outranks && user && "ban",
  ].filter(Boolean);
}

export async function actOn(person, op) {
  const { control, room } = session;
  if (QUESTIONS[op] && !confirm(await QUESTIONS[op](nameOf(person), person))) return;
  await control.change(op, op === "spotlight" && room.spotlight === person.speaker ? 0 : person.speaker);
}

/** Where each card is, and when it last moved. */
const places = new WeakMap();

export function noteMoves(cards) {
  for (const card of cards) {
    const [place, before] = [[card.offsetLeft, card.offsetTop, card.offsetWidth].join(), places.get(card)];
    if (before?.place !== place) places.set(card, { place, movedAt: before && performance.now() });
  }
}

/** Throws if the card of a button that was clicked has only just come under the pointer. */
export function checkAim({ detail: clicks, target }) {
  if (clicks > 0 && performance.now() - places.get(target.closest("li"))?.movedAt < AIM_MS) {
    throw new Error("the list moved as you clicked, so nothing was done; click again");
  }
}

// What the lobby says will happen to someone who takes their seat. Nobody goes on air who was last told that they would not.

import { setText, ui } from "../page.js";

// A press this soon after the words changed was meant for the words before.
const READING_MS = 1000;

/** When the person was first told that they would be on air, after being told otherwise. */
let warnedAt = -Infinity;

/** Tells the person, and returns whether they knew it. @param {import("../client/api.js").Seats} state @param {number} speaker */
export function tellProspect({ backstage = [], rehearsal }, speaker) {
  const unseen = backstage.includes(speaker) ? "You start backstage, where viewers do not get you." :
    rehearsal && "The show is not live yet.";
  warnedAt = unseen ? Infinity : Math.min(warnedAt, performance.now());
  const changed = Number.isFinite(warnedAt);
  setText(ui.prospect, unseen || `The show is live, and is being recorded.${changed ? " You will now be on air at once." : ""}`);
  ui.prospect.className = changed ? "warn small" : "quiet small";
  return Boolean(unseen) || performance.now() - warnedAt > READING_MS;
}

/** Forgets what was told, as the lobby opens anew. */
export function forgetProspect() {
  warnedAt = -Infinity;
}

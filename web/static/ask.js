// A viewer's ask for a seat, on the watch page.

import { Control } from "./client/control.js";
import { Room } from "./client/room.js";
import { readToken } from "./client/tokens.js";
import { base, cell, link, remembered, say, singly, trying, ui } from "./page.js";

// The ask that waits for the host's answer. Only its token can take the seat, so it must outlive a reload.
const kept = remembered(`ask ${location.pathname.split("/").pop()}`);

async function askForSeat() {
  const name = ui.asker.value.trim();
  if (!name) throw new Error("give a name, so that the host knows who asks");
  const ask = (kept.ask ??= { token: (await new Control(cell, link.get("token")).ask(name)).token, name });
  ui.asked.textContent = "The host has been asked. Keep watching: you will be taken to the studio when they accept.";
  const answer = await awaitAnswer(new Control(cell, ask.token)).finally(() => ([kept.ask, ui.asked.textContent] = [undefined, ""]));
  if (answer === "accepted") location.href = `${base}/studio#${new URLSearchParams(ask)}`;
  else say(answer === "ended" ? "The show has ended." : "The host has no seat for you this time.");
}

/** @param {Control} guest @returns {Promise<"accepted" | "declined" | "ended">} */
async function awaitAnswer(guest) {
  const [room, accepted] = [new Room(), new AbortController()];
  room.on("change", () => room.invited.includes(guest.speaker) && accepted.abort());
  await room.follow(guest, accepted.signal).catch((error) => {
    if (error.code === "ended") room.ended = true;
    else if (error.code !== "not_invited") throw error;
  });
  return accepted.signal.aborted ? "accepted" : room.ended ? "ended" : "declined";
}

ui.ask.onsubmit = singly(async () => {
  ui.askButton.disabled = true;
  await askForSeat().finally(() => (ui.askButton.disabled = false));
});
await trying(() => {
  const name = readToken(link.get("token")).user?.name;
  [ui.asker.value, ui.asker.readOnly] = [name ?? kept.ask?.name ?? "", Boolean(name)];
})();
if (kept.ask) ui.ask.onsubmit();

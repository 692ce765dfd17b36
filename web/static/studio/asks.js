// The viewers who ask for a seat, and the users who may not.

import { make, redraw, singly, ui } from "../page.js";
import { actOn, checkAim } from "./actions.js";
import { whileShown } from "./panel.js";
import { nameOf, ownRole, session } from "./session.js";

const GUEST_SEATS = 8;
const FULL = "All eight guest seats are taken, so they cannot join until a guest leaves.";

const isFull = () => session.room.occupants.filter(({ role }) => role !== "host").length >= GUEST_SEATS;

async function accept({ speaker }, backstage) {
  if (!isFull() || confirm(`${FULL} Accept them all the same?`)) await session.control.accept(speaker, { backstage });
}

export function drawAsks() {
  const answer = (words, className, act) => make("button", { className, onclick: singly((event) => (checkAim(event), act())) }, words);
  redraw(ui.asking, (ownRole() === "guest" ? [] : session.room.asking).map((asker) => make("li", { key: asker.speaker },
    make("p", { className: "who" }, make("b", {}, nameOf(asker)), " asks for a seat"),
    make("p", { className: "warn small", hidden: !isFull() }, FULL),
    make("div", { className: "row" },
      answer("Accept", "main", () => accept(asker)),
      answer("Backstage", "", () => accept(asker, true)),
      answer("Decline", "", () => actOn(asker, "kick")),
      asker.user ? answer("Ban", "danger", () => actOn(asker, "ban")) : ""))));
}

const drawBans = whileShown(ui.bans.parentElement, async () => {
  const bans = await session.control.bans();
  ui.noBans.hidden = bans.length > 0;
  redraw(ui.bans, bans.map(({ user: { id }, name, operator }) => make("li", { key: `${operator} ${id}` },
    make("div", {}, make("bdi", {}, name || id), make("p", { className: "quiet small", hidden: !name }, "User ", make("bdi", {}, id))),
    operator ? "by the operator" : make("button", { onclick: singly(() => session.control.unban(id).then(drawBans)) }, "Unban"))));
});

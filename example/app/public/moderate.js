// The list of askers and speakers. The room checks each button's request, so the backend need not.

import { Room } from "kiteline";
import { button, element } from "./dom.js";

/** @param {import("kiteline").Control} control The host's or a moderator's. */
export async function moderate(control) {
  const room = new Room();

  /** @param {{name?: string, user?: {id: string}}} person @param {string} doing @param {HTMLButtonElement} next */
  function row({ name = "", user }, doing, next) {
    const item = Object.assign(document.createElement("li"), { ariaLabel: name });
    item.append(`${name} ${doing}`, next);
    if (user) item.append(button("Ban", () => control.ban(user.id)));
    return item;
  }

  let drawn = -1;
  room.on("change", () => {
    if (drawn === room.version) return;
    drawn = room.version;
    element("people").replaceChildren(
      ...room.asking.map((asker) => row(asker, "asks", button("Let in", () => control.accept(asker.speaker, { backstage: true })))),
      ...room.occupants.filter(({ role }) => role === "guest").map((guest) => guest.backstage
        ? row(guest, "is backstage", button("Bring on stage", () => control.change("on_stage", guest.speaker)))
        : row(guest, "is on stage", button("Send backstage", () => control.change("backstage", guest.speaker)))),
    );
  });
  await room.follow(control);
  element("people").replaceChildren();
}

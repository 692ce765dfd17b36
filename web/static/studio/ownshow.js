// The way back to a show that this browser has started, for a host who opens the operator's link again.

import { HOST, Service } from "../client/kiteline.js";
import { cell, remembered } from "../page.js";

const SHOWS_KEPT = 5;

/** Only the rooms' ids are kept. It takes the operator's token to make the host's again. */
const shows = remembered("shows", true);

export function rememberShow(id) {
  shows.started = [id, ...(shows.started ?? [])].slice(0, SHOWS_KEPT);
}

/** Returns its first host's token for the newest of those shows that is still live and still admits them, if there is one. */
export async function findOwnShow(operatorToken) {
  const service = new Service(cell, operatorToken);
  for (const id of shows.started ?? []) {
    try {
      return await service.room(id).speakerToken(HOST);
    } catch ({ code }) {
      if (["ended", "not_found", "not_invited"].includes(code)) shows.started = shows.started.filter((other) => other !== id);
    }
  }
  return undefined;
}

// Takes back the words that the service cannot be reached, as soon as it can.

import { isFinal } from "../client/errors.js";
import { flash, ui } from "../page.js";
import { session } from "./session.js";

const ASK_MS = 500;

const saysUnreachable = () => /service cannot be reached/.test(ui.status.textContent);

/** Asks the service for as long as the page says that it is out of reach. @param {() => unknown} returned Is called when it answers. */
export async function watchForReturn(returned) {
  for (; ; await new Promise((done) => setTimeout(done, ASK_MS))) {
    if (!saysUnreachable()) continue;
    const { control } = session;
    const path = control.room ? `/v1/rooms/${control.room}` : "/v1/cells";
    const answers = await control.request("GET", path, undefined, 1).then(() => true, isFinal);
    if (!answers || !saysUnreachable()) continue;
    flash("The service answers again.");
    await returned();
  }
}

// What is known of all the tries of one change.

import { Refusal } from "./errors.js";

/** These refusals can come before the key is looked up, so they say nothing of other tries. @param {unknown} error */
const isOfOneTry = (error) => error instanceof Refusal && ["unauthorized", "rate_limited"].includes(error.code);

export class Outcome {
  /** Whether each try is known to have changed nothing. @type {Promise<boolean>[]} */
  #idle = [];

  /** Notes a try, and returns it. @param {Promise<Response>} response */
  note(response) {
    this.#idle.push(response.then(() => false, isOfOneTry));
    return response;
  }

  /** Returns the last try's error, or "unavailable" if that would wrongly say that nothing was changed. @param {Error} error */
  async qualify(error) {
    if (!isOfOneTry(error) || (await Promise.all(this.#idle)).every(Boolean)) return error;
    return new Refusal("unavailable", `an earlier try may have taken effect, and the last was refused: ${error.message}`);
  }
}

// What is known of all the tries of one change.

import { Refusal } from "./errors.js";

/** These refusals can come before the key is looked up, so they say nothing of other tries. */
const OF_ONE_TRY = ["unauthorized", "rate_limited"];
/** So it is with these too, if the change has no record under a key. */
const OF_ONE_KEYLESS_TRY = [...OF_ONE_TRY, "forbidden", "banned", "not_invited", "ended"];

export class Outcome {
  /** Whether each try is known to have changed nothing. @type {Promise<boolean>[]} */
  #idle = [];
  /** @type {(error: unknown) => boolean} */
  #isOfOneTry;

  /** @param {{keyless?: boolean}} [change] */
  constructor({ keyless } = {}) {
    this.#isOfOneTry = (error) => error instanceof Refusal && (keyless ? OF_ONE_KEYLESS_TRY : OF_ONE_TRY).includes(error.code);
  }

  /** Notes a try, and returns it. @param {Promise<Response>} response */
  note(response) {
    this.#idle.push(response.then(() => false, this.#isOfOneTry));
    return response;
  }

  /** Returns the last try's error, or "unavailable" if that would wrongly say that nothing was changed. @param {Error} error */
  async qualify(error) {
    if (!this.#isOfOneTry(error) || (await Promise.all(this.#idle)).every(Boolean)) return error;
    return new Refusal("unavailable", `an earlier try may have taken effect, and the last was refused: ${error.message}`);
  }
}

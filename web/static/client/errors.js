// What goes wrong, and how long to wait before the next try.

const MIN_BACKOFF_MS = 400;
const MAX_BACKOFF_MS = 3000;

/** Why something did not work. Its code is for a program, and its message is fit to show to a person. */
export class Failure extends Error {
  /** @param {string} code @param {string} reason */
  constructor(code, reason) {
    super(reason);
    this.code = code;
  }
}

/** A request that the cell refused. */
export class Refusal extends Failure {
  /** @param {string} code One of the codes in the API's description. @param {string} reason */
  constructor(code, reason, retryAfterMs = 0, instead = "") {
    super(code, reason);
    this.retryAfterMs = retryAfterMs;
    /** A cell that would open a room under a new key, if this opening's key needs one that does not answer. */
    this.instead = instead;
  }
}

/** @param {unknown} error */
export const isFinal = (error) => error instanceof Refusal && !["unavailable", "rate_limited"].includes(error.code);

/**
 * Waits a random while, longer with each failure, so that a crowd does not return as one. The first retry
 * goes to another node. Each later one also waits for as long as the last refusal asked.
 * @param {number} failures @param {unknown} [error] The last failure.
 */
export function backOff(failures, error) {
  const asked = failures > 0 && error instanceof Refusal ? error.retryAfterMs : 0;
  return new Promise((done) => setTimeout(done, asked + Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** failures, MAX_BACKOFF_MS)));
}

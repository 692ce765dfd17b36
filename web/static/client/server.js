// What a backend needs: the API, tokens and the check of webhooks. It is `kiteline/server`, and its types need no DOM.

export * from "./api.js";
export { Control } from "./control.js";
export { Directory } from "./directory.js";
export { Failure, Refusal } from "./errors.js";
export { Room } from "./room.js";
export { Service } from "./service.js";
export { readToken } from "./tokens.js";
export { verifyWebhook } from "./webhooks.js";

/** @typedef {import("./tokens.js").Claims} Claims */
/** @typedef {import("./transport.js").Transport} Transport */

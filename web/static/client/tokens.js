// Tokens, which the service signs. See Control for how to get one.

import { Failure, Refusal } from "./errors.js";

/**
 * @typedef {object} Claims What a token says of its holder.
 * @property {"operator" | "host" | "guest" | "audience"} role
 * @property {string} [room] An operator's token has none.
 * @property {number} speaker The holder's number in the room, or 0 for the audience.
 * @property {import("./api.js").User} [user]
 * @property {number} [maker] The host who renewed it for another speaker.
 * @property {number} [inviter] The host who got it for a new guest.
 * @property {number} [former_host] The host who renewed the token that it has replaced.
 * @property {Date} expires
 */

/**
 * Returns what a token says. It does not check the signature, which only the service can, so grant nothing by it.
 * @param {string} token @returns {Claims}
 */
export function readToken(token) {
  try {
    // React Native has no TextDecoder, so the UTF-8 is decoded as a URI's.
    const escaped = Array.from(fromBase64(token.split(".")[1]), (byte) => `%${hex(byte)}`).join("");
    const { exp, ...claims } = JSON.parse(decodeURIComponent(escaped));
    return { ...claims, expires: new Date(1000 * exp) };
  } catch {
    throw new Refusal("unauthorized", "the token is malformed");
  }
}

/** Decodes base64, in either alphabet. @param {string} text */
export function fromBase64(text) {
  return Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (byte) => byte.charCodeAt(0));
}

/** Returns 128 random bits as 32 hex digits. Unlike crypto.randomUUID, it also works on a page without HTTPS. */
export function randomText() {
  if (!globalThis.crypto?.getRandomValues) {
    throw new Failure("unsupported", "crypto.getRandomValues is missing; in React Native, import react-native-get-random-values first");
  }
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), hex).join("");
}

const hex = (/** @type {number} */ byte) => byte.toString(16).padStart(2, "0");

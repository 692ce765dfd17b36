// Checks a webhook's signature, as in Standard Webhooks, with the runtime's own Web Crypto.

import { Failure } from "./errors.js";
import { fromBase64 } from "./tokens.js";

/** @import { Delivery } from "./api.js" */

// A delivery that is dated further from our clock than this may be a replay. Each retry is signed afresh.
const TOLERANCE_S = 300;
const HMAC = { name: "HMAC", hash: "SHA-256" };

/**
 * Returns a delivery that the service has signed, or throws a Failure with the code bad_signature or stale.
 * A delivery may come twice, and then has the same `id`.
 * @param {string} secret From `kiteline token webhook`.
 * @param {{get(name: string): string | null} | Record<string, string | string[] | undefined>} headers A Request's, or Node's.
 * @param {string | Uint8Array | ArrayBuffer} body The bytes as they came, before any JSON parser.
 * @returns {Promise<Delivery & {id: string}>}
 */
export async function verifyWebhook(secret, headers, body) {
  const raw = typeof body === "string" || body instanceof ArrayBuffer || ArrayBuffer.isView(body);
  if (!raw) throw new TypeError("give the webhook's body as it came, and not parsed");
  if (!/^whsec_[\w+/=-]+\s*$/.test(secret)) throw new TypeError("the secret is what `kiteline token webhook` prints");
  const key = await crypto.subtle.importKey("raw", fromBase64(secret.slice("whsec_".length)), HMAC, false, ["verify"]);

  const [id, sent, signatures] = ["id", "timestamp", "signature"].map((name) => header(headers, `webhook-${name}`));
  const bytes = new Blob([typeof body === "string" ? body : new Uint8Array(body)]);
  const signed = await new Blob([`${id}.${sent}.`, bytes]).arrayBuffer();
  // There is one for each secret while that is being rotated.
  const candidates = signatures.split(" ").filter((signature) => /^v1,[A-Za-z0-9+/]{43}=$/.test(signature));
  const verdicts = await Promise.all(candidates.map((each) => crypto.subtle.verify(HMAC, key, fromBase64(each.slice(3)), signed)));
  if (!verdicts.includes(true)) throw new Failure("bad_signature", "the webhook was not signed with this secret");
  const fresh = Math.abs(Date.now() / 1000 - Number(sent)) <= TOLERANCE_S;
  if (!fresh) throw new Failure("stale", "the webhook's date is over five minutes from this machine's clock");
  return { ...JSON.parse(await bytes.text()), id };
}

/** @param {Parameters<typeof verifyWebhook>[1]} headers @param {string} name In lower case. */
function header(headers, name) {
  if (typeof headers.get === "function") return headers.get(name) ?? "";
  return String(Object.entries(headers).find(([other]) => other.toLowerCase() === name)?.[1] ?? "");
}

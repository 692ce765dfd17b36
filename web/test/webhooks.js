import assert from "node:assert/strict";
import { createHmac, randomBytes } from "node:crypto";
import { test } from "node:test";
import { verifyWebhook } from "kiteline/server";

const key = randomBytes(32);
const secret = `whsec_${key.toString("base64")}`;
const body = JSON.stringify({ room: { id: "r" }, events: [{ op: "join", name: "Zoë" }] });

function signed({ by = [key], age = 0 } = {}) {
  const sent = `${Math.floor(Date.now() / 1000) - age}`;
  const signatures = by.map((each) => `v1,${createHmac("sha256", each).update(`m1.${sent}.${body}`).digest("base64")}`);
  return { "Webhook-Id": "m1", "Webhook-Timestamp": sent, "Webhook-Signature": signatures.join(" ") };
}

test("a signed webhook is read, in every form of headers and body", async () => {
  const bytes = new TextEncoder().encode(body);
  for (const headers of [signed(), new Headers(signed()), signed({ by: [randomBytes(32), key] })]) {
    for (const form of [body, bytes, bytes.buffer, Buffer.from(body)]) {
      assert.deepEqual(await verifyWebhook(`${secret}\n`, headers, form), { ...JSON.parse(body), id: "m1" });
    }
  }
});

test("any other webhook is refused", async () => {
  for (const [code, headers, sent = body] of [
    ["bad_signature", signed(), body.replace("join", "kick")],
    ["bad_signature", signed({ by: [randomBytes(32)] })],
    ["bad_signature", { ...signed(), "Webhook-Id": "m2" }],
    ["bad_signature", { ...signed({ age: 600 }), "Webhook-Timestamp": signed()["Webhook-Timestamp"] }],
    ["bad_signature", { ...signed(), "Webhook-Signature": "v1, v1,!" }],
    ["bad_signature", {}],
    ["stale", signed({ age: 600 })],
    ["stale", signed({ age: -600 })],
  ]) await assert.rejects(verifyWebhook(secret, headers, sent), { code });
});

test("a missing secret or a parsed body is the program's mistake", async () => {
  for (const wrong of ["", "whsec_", undefined]) await assert.rejects(verifyWebhook(wrong, signed(), body), TypeError);
  await assert.rejects(verifyWebhook(secret, signed(), JSON.parse(body)), TypeError);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../static/client/client.js";

test("a token or a key that no header can hold is refused, and not taken for an outage", async (t) => {
  t.mock.method(globalThis, "fetch", async (url, request) => new Request(url, request) && Response.json({}));
  const token = `e30.${btoa(JSON.stringify({ role: "operator" }))}.signature`;
  const urls = ["http://127.0.0.1:1"];
  await assert.rejects(new Client(urls, `${token}”`).request("GET", "/v1/rooms"), { code: "unauthorized" });
  await assert.rejects(new Client(urls, token).request("POST", "/v1/rooms", {}, undefined, "第1回"), { code: "bad_request" });
});

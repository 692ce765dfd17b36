import assert from "node:assert/strict";
import { test } from "node:test";

import { Refusal } from "../static/client/errors.js";
import { Access } from "../static/client/player/access.js";
import { Edges } from "../static/client/player/edges.js";

const [OLD, NEW, EXPIRED] = ["1.old.mac", "2.new.mac", "the token has expired; ask for a new one"];

// Each call gives the next of some tokens, or throws it if it is an error.
const inTurn = (...outcomes) => () => {
  const next = outcomes.shift();
  if (next instanceof Error) throw next;
  return next;
};

// Fetches a file from an edge that refuses all but the new token.
function getWith(t, reason, source) {
  t.mock.method(globalThis, "fetch", async (url) => (url.includes(NEW) ? new Response("ok") : Response.json({ reason }, { status: 401 })));
  return new Edges(["http://edge"], "room", new Access(source), new AbortController().signal).get("init.mp4", (body) => body.length);
}

test("a viewer whose token expires in an outage plays on after it", async (t) => {
  const source = inTurn(OLD, new Error("down"), "502 Bad Gateway", new Refusal("unavailable", "later"), NEW);
  assert.equal(await getWith(t, EXPIRED, source), 2);
});

test("a viewer who is refused a token, or banned, is told so", async (t) => {
  await assert.rejects(getWith(t, EXPIRED, inTurn(OLD, new Refusal("forbidden", "no"))), { code: "unauthorized" });
  await assert.rejects(getWith(t, "banned", inTurn(OLD, new Error("no"))), { code: "unauthorized", message: "banned" });
});

test("an error's text does not replace a token that is still good", async (t) => {
  const access = new Access(inTurn(OLD, "502 Bad Gateway"));
  await access.ready();
  const later = Date.now() + 60000;
  t.mock.method(Date, "now", () => later);
  await access.ready();
  await new Promise(setImmediate);
  assert.equal(access.prefix, `/t/${OLD}`);
});

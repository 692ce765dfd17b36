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

const never = new Promise(() => {});

// Lets fake time pass, in steps between which promises settle.
async function pass(t, seconds) {
  for (let i = 0; i < seconds; i++) {
    await new Promise(setImmediate);
    t.mock.timers.tick(1000);
  }
}

test("a token function that does not answer is called again", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const access = new Access(inTurn(never, OLD, never, never, NEW));
  access.ready();
  await pass(t, 15);
  assert.equal(access.prefix, `/t/${OLD}`);
  access.replace(access.prefix, EXPIRED);
  await pass(t, 35);
  assert.equal(access.prefix, `/t/${NEW}`);
});

test("a token function may take as long as it needs", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const access = new Access(() => new Promise((resolve) => setTimeout(resolve, 200000, NEW)));
  access.ready();
  await pass(t, 205);
  assert.equal(access.prefix, `/t/${NEW}`);
});

test("a player that is stopped waits for no token, and asks for no more", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [stop, source, ended] = [new AbortController(), t.mock.fn(() => never), t.mock.fn()];
  new Access(source, stop.signal).ready().catch(ended);
  stop.abort();
  await pass(t, 100);
  assert.deepEqual([ended.mock.callCount(), source.mock.callCount()], [1, 1]);
});

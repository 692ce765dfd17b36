import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { readToken, Service } from "kiteline/server";
import { Access } from "../static/client/player/access.js";
import { Edges } from "../static/client/player/edges.js";

const tokenOf = (claims) => `x.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.x`;
const operator = tokenOf({ role: "operator", speaker: 1 });
const refusal = (status, code, more) => [status, { code, reason: `it is ${code}`, ...more }];

/** Starts a node whose answer to each request is [status, body], and returns its URL and the requests so far. */
async function node(t, answer) {
  const asked = [];
  const server = createServer((request, response) => {
    asked.push(request);
    const [status, body] = answer(`${request.method} ${request.url}`);
    response.writeHead(status, { Connection: "close" }).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  return [`http://127.0.0.1:${server.address().port}`, asked];
}

test("a token's user is read as UTF-8", () => {
  const user = { id: "u1", name: "Zoë 李" };
  assert.deepEqual(readToken(tokenOf({ user, exp: 60 })), { user, expires: new Date(60000) });
  assert.throws(() => readToken("x"), { code: "unauthorized" });
});

test("a change goes to the next node under the same key, and later rooms start there", async (t) => {
  const [[bad, askedBad], [good, askedGood]] = [await node(t, () => refusal(503, "unavailable")), await node(t, () => [200, {}])];
  const service = new Service([bad, good], operator);
  await service.room("a").ban("u1");
  assert.equal(askedGood[0].headers["idempotency-key"], askedBad[0].headers["idempotency-key"]);
  assert.equal(service.room("b").nodes.present, 1);
});

test("a change outlives a node that hangs behind a lone URL", async (t) => {
  const keys = [];
  t.mock.method(globalThis, "fetch", (_, { headers }) => (
    keys.push(headers["Idempotency-Key"]) < 3 ? new Promise(() => {}) : Promise.resolve(Response.json({ version: 7 }))));
  const answer = new Service("http://proxy", operator).request("POST", "/v1/rooms/r/changes", {});
  assert.deepEqual([await answer, new Set(keys).size], [{ version: 7 }, 1]);
});

test("a service's rooms follow signaling over its transport", async () => {
  const transport = async () => {
    const pieces = [JSON.stringify({ code: "forbidden", reason: "from the transport" })];
    return { status: 403, headers: new Headers(), read: async () => pieces.shift() };
  };
  const room = new Service("http://127.0.0.1:1", operator, { transport }).room("r");
  await assert.rejects(room.follow(() => {}, AbortSignal.timeout(5000)), { message: "from the transport" });
});

test("a dead node's clients spread over the others", () => {
  const next = Array.from({ length: 100 }, () => new Service(["http://a", "http://b", "http://c"], operator).nodes.after(0));
  assert.deepEqual(new Set(next), new Set([1, 2]));
});

test("an empty idempotency key is replaced by one of the client's own", async (t) => {
  const [url, asked] = await node(t, () => [201, {}]);
  await new Service(url, operator).openRoom({}, "");
  assert.ok(asked[0].headers["idempotency-key"]);
});

for (const [why, answer] of [["is full", refusal(503, "at_capacity")], ["is lost", refusal(503, "unavailable", { instead: "b" })]]) {
  test(`a room opens in another cell if the first ${why}, and each cell is tried once`, async (t) => {
    const answers = {
      "POST /v1/room-ids": [201, { id: "a-1", cell: "a", alternatives: ["b"] }],
      "PUT /v1/rooms/a-1": answer,
      "POST /v1/room-ids?cell=b": [201, { id: "b-1", cell: "b", alternatives: ["a"] }],
      "PUT /v1/rooms/b-1": [201, { id: "b-1" }],
    };
    const service = new Service((await node(t, (request) => answers[request]))[0], operator);
    assert.equal((await service.openRoom()).id, "b-1");
    answers["PUT /v1/rooms/b-1"] = refusal(503, "at_capacity");
    await assert.rejects(service.openRoom(), { code: "at_capacity" });
  });
}

test("a player replaces a token that is refused, and gives up if that does not help", async (t) => {
  const [edge] = await node(t, (request) => (request === "GET /t/good/live/r/file" ? [200, 1] : refusal(401, "unauthorized")));
  const get = (token) => new Edges([edge], "r", new Access(token), t.signal).get("file", (body) => body.length);
  const tokens = ["old", "good"];
  assert.equal(await get(async () => tokens.shift()), 1);
  for (const token of [undefined, "old", () => `${Math.random()}`, () => Promise.reject(new Error("logged out"))]) {
    await assert.rejects(get(token), { code: "unauthorized" });
  }
});

for (const [status, code] of [[401, "unauthorized"], [429, "rate_limited"]]) {
  test(`${code} is not the answer to a change whose earlier try may have taken effect`, async (t) => {
    const [[unsure], [refuser]] = [await node(t, () => refusal(503, "unavailable")), await node(t, () => refusal(status, code))];
    await assert.rejects(new Service([unsure, refuser], operator).room("a").ban("u1"), { code: "unavailable", message: new RegExp(code) });
    await assert.rejects(new Service([unsure, refuser], operator).room("a").show(), { code });
    await assert.rejects(new Service([refuser], operator).room("a").ban("u1"), { code });
  });
}

test("forbidden is not the answer to an upload whose earlier try may have taken effect", async (t) => {
  const [[unsure], [refuser]] = [await node(t, () => refusal(503, "unavailable")), await node(t, () => refusal(403, "forbidden"))];
  const image = new Blob(["an image"]);
  await assert.rejects(new Service([unsure, refuser], operator).room("a").uploadImage(image), { code: "unavailable" });
  await assert.rejects(new Service([refuser], operator).room("a").uploadImage(image), { code: "forbidden" });
});

test("a download whose node falls silent ends in an error", async (t) => {
  const server = createServer((_, response) => response.write("a start")).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const timers = t.mock.method(globalThis, "setTimeout");
  const response = await new Service([`http://127.0.0.1:${server.address().port}`], operator).room("a").downloadTrack("1-opus.mkv");
  const reader = response.body.getReader();
  assert.equal(new TextDecoder().decode((await reader.read()).value), "a start");
  const rest = reader.read();
  await new Promise(setImmediate);
  const limits = timers.mock.calls.filter((call) => call.arguments[1] === 30000);
  assert.ok(limits.length > 1, "only the headers have a limit");
  limits.at(-1).arguments[0]();
  await assert.rejects(rest);
});

test("a download is whole where fetch cannot stream", async (t) => {
  t.mock.method(globalThis, "fetch", async () => Object.defineProperty(new Response("the track"), "body", { value: undefined }));
  const response = await new Service(["http://control"], operator).room("a").downloadTrack(1);
  assert.equal(await response.text(), "the track");
});

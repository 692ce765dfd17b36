import assert from "node:assert/strict";
import { test } from "node:test";
import { Control } from "../static/client/control.js";
import { Directory } from "../static/client/directory.js";

const token = `x.${Buffer.from(JSON.stringify({ role: "guest", room: "r", speaker: 2 })).toString("base64url")}.x`;
const [control, fallback] = [["http://a0", "http://a1", "http://a2"], ["http://m0", "http://m1"]];

/** Stands in for a cell's nodes. A dead one is silent. `streams` has the URL and the writer of each stream that was opened. */
function stageCell(t) {
  const cell = { dead: new Set(), streams: [] };
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    const { origin, pathname } = new URL(url);
    if (pathname === "/static/cell.json") return Response.json({ control, fallback, edges: [], others: {} });
    if (cell.dead.has(origin)) return new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)));
    const body = new ReadableStream({
      start(stream) {
        signal.onabort = () => stream.error(signal.reason);
        cell.streams.push({ origin, say: (line) => stream.enqueue(Buffer.from(`${line}\n\n`)), close: () => stream.close() });
      },
    });
    return new Response(body, { headers: { "Kiteline-Control": control.join(", "), "Kiteline-Fallback": fallback.join(", ") } });
  });
  cell.stream = async (count) => {
    while (cell.streams.length < count) await new Promise((done) => setTimeout(done, 10));
    return cell.streams[count - 1];
  };
  return cell;
}

test("a room's clients begin at random API nodes", async (t) => {
  stageCell(t);
  for (const urls of [control, { control, fallback }, await Directory.load("http://edge")]) {
    const first = Array.from({ length: 200 }, () => new Control(urls, token).nodes).map((nodes) => nodes.urls[nodes.present]);
    assert.deepEqual(new Set(first), new Set(control));
  }
});

test("a stream goes to a member while every API node is silent, and comes back when it is asked to", { timeout: 20_000 }, async (t) => {
  const [cell, stop] = [stageCell(t), new AbortController()];
  t.after(() => stop.abort());
  new Control(control, token).follow(() => {}, stop.signal);
  const first = await cell.stream(1);
  assert.ok(control.includes(first.origin));
  cell.dead = new Set(control);
  first.close();
  const second = await cell.stream(2);
  assert.ok(fallback.includes(second.origin));
  cell.dead.clear();
  second.say(`:move ${JSON.stringify({ control, fallback })}`);
  assert.ok(control.includes((await cell.stream(3)).origin));
});

test("a request reaches a member within its first try while every API node is silent", async (t) => {
  const asked = [];
  t.mock.method(globalThis, "fetch", async (url, { signal }) => {
    asked.push(new URL(url).origin);
    if (fallback.includes(asked.at(-1))) return Response.json({ version: 7 });
    return new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)));
  });
  assert.deepEqual(await new Control({ control, fallback }, token).request("POST", "/v1/rooms/r/changes", {}, 1), { version: 7 });
  assert.equal(new Set(asked).size, 4);
});

test("a client that was given a proxy stays with it", async (t) => {
  const [cell, stop] = [stageCell(t), new AbortController()];
  t.after(() => stop.abort());
  const client = new Control(["http://proxy"], token);
  client.follow(() => {}, stop.signal);
  (await cell.stream(1)).say(`:move ${JSON.stringify({ control, fallback })}`);
  await new Promise((done) => setTimeout(done, 50));
  assert.deepEqual([client.nodes.urls, cell.streams.length], [["http://proxy"], 1]);
});

test("control nodes that share one public URL are one node to a room's clients", async (t) => {
  const shared = "https://live.example";
  t.mock.method(globalThis, "fetch", async () => Response.json({ control: [shared, shared, shared], edges: [], others: {} }));
  const directory = await Directory.load(shared);
  const first = Array.from({ length: 200 }, () => new Control(directory, token).nodes).map((nodes) => nodes.urls[nodes.present]);
  assert.deepEqual(new Set(first), new Set([shared]));
});

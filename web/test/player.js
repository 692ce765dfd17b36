import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { Player } from "../static/client/player.js";
import { Access } from "../static/client/player/access.js";
import { Adapter, Download } from "../static/client/player/adapt.js";
import { Edges } from "../static/client/player/edges.js";

const FILES = {
  "main.m3u8": '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,AVERAGE-BANDWIDTH=1000,CODECS="mp4a.40.2"\nindex.m3u8\n',
  "index.m3u8": "#EXTM3U\n#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:0\n#EXTINF:1,\n0.m4s\n#EXT-X-ENDLIST\n",
};

// Like the video of a hidden tab, it never opens its MediaSource.
function hiddenVideo() {
  const nothing = () => {};
  const textTracks = Object.assign([], { addEventListener: nothing });
  return Object.assign(new EventTarget(), { textTracks, removeAttribute: nothing, load: nothing });
}

// Its edge holds every blocking reload.
function playerOf(t, video, files) {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  [Player.supported, globalThis.MediaSource] = [true, Object.assign(class extends EventTarget {}, { isTypeSupported: () => true })];
  const held = new Promise(() => {});
  t.mock.method(globalThis, "fetch", async (url) => (url.includes("?") ? held : new Response(files[url.split("/").pop()])));
  return new Player(video, ["http://edge"], "room");
}

test("play returns at a stop, though the token function never answers", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  const player = new Player(hiddenVideo(), ["http://edge"], "room", { token: () => new Promise(() => {}) });
  const playing = player.play();
  player.stop();
  assert.equal(await playing, undefined);
});

test("play returns at a stop, though the browser never takes the recording", async (t) => {
  const player = playerOf(t, hiddenVideo(), FILES);
  const attach = t.mock.method(URL, "createObjectURL", () => void setImmediate(() => player.stop()));
  await player.play();
  assert.equal(attach.mock.callCount(), 1);
});

test("a video that a new source has paused does not pass for one that the viewer has", async (t) => {
  const video = Object.assign(hiddenVideo(), { paused: true, played: { length: 1 } }); // as Chromium has it after a seek
  const player = playerOf(t, video, { ...FILES, "index.m3u8": FILES["index.m3u8"].replace("#EXT-X-ENDLIST\n", "") });
  video.dispatchEvent(new Event("play"));
  const attached = new Promise((resolve) => t.mock.method(URL, "createObjectURL", resolve));
  player.play();
  await attached;
  assert.notEqual(player.state, "paused");
  video.dispatchEvent(new Event("playing")); // No "play" comes if the page has called play() before there was a source.
  assert.equal(player.state, "paused");
  player.stop();
});

test("an answer that waits behind those that were given up is waited for in the end", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", (_, { signal }) => new Promise((resolve, reject) => {
    setTimeout(resolve, 4000, new Response("ok"));
    signal.onabort = reject;
  }));
  const got = t.mock.fn();
  new Edges(["http://a", "http://b"], "room", new Access(), new AbortController().signal).get("0.m4s", got);
  for (let ms = 0; ms < 20000; ms += 100) {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
  }
  assert.equal(got.mock.callCount(), 1);
});

for (const [status, type] of [[404, "text/plain"], [404, "text/html"], [200, "text/html"]]) {
  test(`a proxy's own ${status} in ${type} neither ends a show nor is played`, async (t) => {
    const answers = [new Response("default backend - 404", { status, headers: { "Content-Type": type } }), new Response("media")];
    t.mock.method(globalThis, "fetch", async () => answers.shift());
    const edges = new Edges(["http://a"], "room", new Access(), new AbortController().signal);
    assert.equal(await edges.get("0.m4s", (body) => new TextDecoder().decode(body)), "media");
  });
}

test("an edge's own 404 is believed", async (t) => {
  for (const body of ["there is no such room\n", "this feed has no such segment or part: the recording has 0 s\n"]) {
    t.mock.method(globalThis, "fetch", async () => new Response(body, { status: 404 }));
    const edges = new Edges(["http://a"], "room", new Access(), new AbortController().signal);
    await assert.rejects(edges.get("0.m4s", String), { code: "not_found" });
  }
});

test("a player that has run dry gives the smallest video up for sound, but only on a link that is too narrow for it", () => {
  for (const [rate, waited, video] of [[150e3, 3, false], [150e3, 1, true], [1e6, 3, true]]) {
    const [adapter, download] = [new Adapter([{ bandwidth: 75e3, video: false }, { bandwidth: 400e3, video: true }], 0), new Download()];
    download.note(0, 0, rate / 8);
    download.note(1, rate / 8, rate / 8);
    adapter.learn(download, 1, 1);
    assert.deepEqual([adapter.givesUpPicture(waited, 1 + waited), adapter.rendition.video], [!video, video]);
  }
});

/** A video that, like a browser's, is paused and rewound by a new source, and then obeys `autoplay`. */
class Video extends EventTarget {
  textTracks = hiddenVideo().textTracks;
  buffered = { length: 0 };
  paused = true;
  autoplay = false;
  currentTime = 0;
  /** @type {{message: string} | undefined} */
  error;
  /** @type {string[]} */
  sources = [];
  canPlayType = () => "maybe";
  removeAttribute() {}
  load() {}

  get src() {
    return this.sources.at(-1) ?? "";
  }

  set src(url) {
    this.sources.push(url);
    [this.paused, this.currentTime, this.error] = [true, 0, undefined];
    setImmediate(() => {
      this.dispatchEvent(new Event("loadedmetadata"));
      if (this.autoplay) this.turn("play");
    });
  }

  /** @param {"play" | "pause"} event */
  turn(event) {
    this.paused = event === "pause";
    this.dispatchEvent(new Event(event));
  }
}

/** @param {import("node:test").TestContext} t @param {number} seconds */
async function pass(t, seconds) {
  for (let ms = 0; ms < 1000 * seconds; ms += 100) {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
  }
}

for (const byViewer of [true, false]) {
  test(byViewer ? "a viewer's pause outlasts a change of source" : "the pause that comes with an error does not last", async (t) => {
    const video = new Video();
    const player = playerOf(t, video, FILES);
    const attach = t.mock.method(URL, "createObjectURL", () => "blob:feed");
    t.mock.method(console, "warn", () => {});
    player.play();
    await pass(t, 1);
    if (!byViewer) video.error = { message: "cannot decode" };
    video.turn("pause");
    assert.ok(video.autoplay); // A browser needs it to resume what it has paused out of view.
    attach.mock.calls[0].arguments[0].dispatchEvent(new Event("sourceopen")); // It takes no buffer, and so is replaced.
    await pass(t, 2);
    assert.deepEqual([video.sources.length, video.paused], [2, byViewer]);
    player.stop();
  });
}

/**
 * Plays without Media Source Extensions, with tokens that last 20 s.
 * @param {import("node:test").TestContext} t @param {string} playlist @param {number} [aheadS] The error of the viewer's clock.
 */
function playNatively(t, playlist, aheadS = 0) {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout", "Date"], now: 1e9 });
  const [video, trueTime] = [new Video(), () => Math.floor(Date.now() / 1000) - aheadS];
  const expiredFor = (/** @type {string} */ url) => trueTime() - parseInt(url.split("/t/")[1]);
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => (
    expiredFor(url) < 0 ? new Response(playlist) : Response.json({ reason: "expired" }, { status: 401 })));
  Player.supported = false;
  const player = new Player(video, ["http://edge"], "room", { token: () => `${trueTime() + 20}.token` });
  player.play();
  t.after(() => player.stop());
  return { video, expiredFor };
}

for (const [feed, playlist] of [["recording", FILES["index.m3u8"]], ["live feed", FILES["index.m3u8"].replace("#EXT-X-ENDLIST\n", "")]]) {
  test(`a browser that plays a ${feed} by itself gets each token in time, and keeps its place and its pause`, async (t) => {
    const { video, expiredFor } = playNatively(t, playlist);
    await pass(t, 1);
    video.currentTime = 7;
    for (const event of /** @type {const} */ (["pause", "play"])) {
      video.turn(event);
      for (let second = 0; second < 25; second++) {
        await pass(t, 1);
        assert.ok(expiredFor(video.src) < 0);
      }
      assert.deepEqual([video.paused, video.currentTime], [event === "pause", feed === "recording" ? 7 : 0]);
    }
  });
}

test("a wrong clock does not have such a browser load the feed anew every few seconds", async (t) => {
  const { video, expiredFor } = playNatively(t, FILES["index.m3u8"], 3600);
  await pass(t, 30);
  assert.deepEqual([video.sources.length, expiredFor(video.src) < 0], [2, true]);
});

/**
 * Has a browser play a growing feed by itself. Its picture moves while `moving` is set.
 * @param {import("node:test").TestContext} t @param {boolean} [replay]
 */
function playGrowingFeed(t, replay) {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout", "Date"], now: 0 });
  t.mock.method(performance, "now", () => Date.now());
  const video = Object.assign(new Video(), { readyState: 4, HAVE_FUTURE_DATA: 3, moving: true });
  const feed = { moving: true, end: 20 };
  setInterval(() => {
    if (video.moving && !video.paused) video.currentTime += 0.1;
    if (feed.moving) feed.end += 0.1;
  }, 100);
  const playlist = () => `#EXTM3U\n#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:${Math.floor(feed.end)}\n`;
  t.mock.method(globalThis, "fetch", async () => new Response(playlist()));
  Player.supported = false;
  const player = new Player(video, ["http://edge"], "room", { replay });
  player.play();
  t.after(() => player.stop());
  return { player, video, feed };
}

test("a picture that such a browser has let freeze is not called live, and is started again", async (t) => {
  const { player, video } = playGrowingFeed(t);
  await pass(t, 20);
  assert.deepEqual([player.state, video.sources.length], ["live", 1]);
  video.moving = false;
  await pass(t, 6);
  assert.deepEqual([player.state, video.sources.length], ["waiting", 2]);
  video.moving = true;
  await pass(t, 20);
  assert.deepEqual([player.state, video.sources.length], ["live", 2]);
});

test("such a browser keeps its source while the feed stands still, and does not stay behind when that catches up", async (t) => {
  const { player, video, feed } = playGrowingFeed(t);
  await pass(t, 5);
  video.moving = feed.moving = false;
  await pass(t, 12);
  assert.deepEqual([player.state, video.sources.length], ["waiting", 1]);
  [video.moving, feed.moving, feed.end] = [true, true, feed.end + 12];
  await pass(t, 3);
  assert.deepEqual([player.state, video.sources.length], ["live", 2]);
});

test("a replay that such a browser has given up goes on from its place", async (t) => {
  const { video } = playGrowingFeed(t, true);
  await pass(t, 5);
  const place = video.currentTime;
  [video.moving, video.error] = [false, { message: "an error page is no segment" }];
  await pass(t, 5);
  assert.deepEqual([video.sources.length, video.currentTime], [2, place]);
});

test("the picture returns to a recording that is buffered to its end, at the viewer's speed", { timeout: 10_000 }, async (t) => {
  const sources = new EventTarget(), nothingBuffered = { length: 0 };
  class Source extends EventTarget {
    static isTypeSupported = () => true;
    readyState = "open";
    addSourceBuffer(type) {
      const buffer = Object.assign(new EventTarget(), { buffered: nothingBuffered });
      buffer.appendBuffer = () => setImmediate(() => buffer.dispatchEvent(new Event("updateend")));
      this.endOfStream = () => sources.dispatchEvent(new CustomEvent("filled", { detail: type }));
      return buffer;
    }
  }
  const video = Object.assign(hiddenVideo(), { buffered: nothingBuffered, playbackRate: 1 });
  Object.defineProperty(video, "src", { get: () => "blob:", set: () => (video.playbackRate = 1) });
  const withPicture = '#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS="avc1.42e01e,mp4a.40.2",RESOLUTION=640x360\nindex.m3u8\n';
  const player = playerOf(t, video, { ...FILES, "main.m3u8": FILES["main.m3u8"] + withPicture });
  globalThis.MediaSource = Source;
  t.mock.method(URL, "createObjectURL", (source) => void setImmediate(() => source.dispatchEvent(new Event("sourceopen"))));
  t.after(() => player.stop());

  player.maxHeight = 0;
  player.play();
  assert.doesNotMatch((await once(sources, "filled"))[0].detail, /avc1/);
  [video.playbackRate, player.maxHeight] = [2, undefined];
  assert.match((await once(sources, "filled"))[0].detail, /avc1/);
  assert.equal(video.playbackRate, 2);
});

test("a recording goes on past a gap that the edge marks only once an outage is over", async (t) => {
  const video = Object.assign(new Video(), { readyState: 0, HAVE_FUTURE_DATA: 3 });
  const segments = "#EXTINF:1,\n0.m4s\n#EXTINF:1,\n1.m4s\n#EXT-X-ENDLIST\n";
  const opening = "#EXTM3U\n#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:0\n";
  const files = { ...FILES, "index.m3u8": opening + segments, "replay.m3u8": `#EXTM3U\n${segments}` };
  const player = playerOf(t, video, files);
  t.mock.method(URL, "createObjectURL", () => "blob:feed");
  player.play();
  player.viewers().catch(() => {}); // No edge gives that, as none would a lost segment.
  await pass(t, 5);
  assert.deepEqual([player.unreachable, video.currentTime], [true, 0]);
  files["replay.m3u8"] = `#EXTM3U\n#EXT-X-GAP\n${segments}`;
  await pass(t, 15);
  assert.equal(Math.floor(video.currentTime), 1);
  player.stop();
});

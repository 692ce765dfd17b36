import assert from "node:assert/strict";
import { test } from "node:test";
import { Player } from "../static/client/player.js";
import { Adapter, Download } from "../static/client/player/adapt.js";
import { parseRenditions } from "../static/client/player/playlist.js";
import { SizeLimit } from "../static/client/player/size.js";

Object.assign(globalThis, {
  MediaSource: { isTypeSupported: () => true },
  getComputedStyle: ({ objectFit = "contain", padding = 0 }) => ({ objectFit, paddingLeft: `${padding}px`, paddingRight: `${padding}px` }),
});

const renditions = parseRenditions([1080, 720, 360, 0].map((height, i) => {
  const size = height ? `,RESOLUTION=${(height * 16) / 9}x${height}` : "";
  return `#EXT-X-STREAM-INF:BANDWIDTH=${1000 * (height + 64)},CODECS="any"${size}\n${i}/index.m3u8\n`;
}).join(""));

for (const [what, element, ratio, maxHeight, want] of [
  ["a thumbnail", { clientWidth: 320, clientHeight: 180 }, 1, undefined, 360],
  ["an element between two renditions", { clientWidth: 800, clientHeight: 450 }, 1, undefined, 720],
  ["a letterboxed picture on a phone", { clientWidth: 390, clientHeight: 700 }, 3, undefined, 720],
  ["a cropped picture on a phone", { clientWidth: 390, clientHeight: 700, objectFit: "cover" }, 3, undefined, 1080],
  ["an element that grows with its picture", { clientWidth: 640, clientHeight: 360 }, 1, undefined, 1080],
  ["such an element with padding", { clientWidth: 660, clientHeight: 380, padding: 10 }, 1, undefined, 1080],
  ["a hidden element", { clientWidth: 0, clientHeight: 0 }, 1, undefined, 1080],
  ["a thumbnail without a limit", { clientWidth: 320, clientHeight: 180 }, 1, Infinity, 1080],
  ["a maxHeight of 720", {}, 1, 720, 720],
  ["a maxHeight under the smallest picture", {}, 1, 100, 360],
  ["a maxHeight of 0", {}, 1, 0, 0],
]) {
  test(`${what} gets at most ${want} lines`, () => {
    globalThis.devicePixelRatio = ratio;
    const size = Object.assign(new SizeLimit({ videoWidth: 640, ownerDocument: {}, ...element }), { maxHeight });
    assert.equal(renditions[size.topOf(renditions)].height, want);
  });
}

test("an element that is styled to the very size of a rendition stays with it", () => {
  globalThis.devicePixelRatio = 1;
  const video = { clientWidth: 640, clientHeight: 360, videoWidth: 0, ownerDocument: {} }, size = new SizeLimit(video);
  for (video.videoWidth of [0, 640, 1280, 640]) assert.equal(renditions[size.topOf(renditions)].height, 360);
});

test("a fast link neither takes nor probes a rendition above the limit, and the picture is back as soon as it is wanted", () => {
  const [adapter, download] = [new Adapter(renditions, 0), new Download()];
  download.note(0, 1e6, 1e6);
  adapter.learn(download, 1, 0.01);
  const heightUnder = (maxHeight) => {
    adapter.limit(Object.assign(new SizeLimit({}), { maxHeight }));
    const { height } = adapter.choose(2, false, 100);
    assert.equal(adapter.probe(2, 100), undefined);
    return height;
  };
  assert.deepEqual([720, Infinity, 360, 0, 0, 720].map(heightUnder), [720, 1080, 360, 0, 0, 720]);
});

test("a maxHeight that is no height is refused", () => {
  for (const maxHeight of [-1, NaN, "720", null]) {
    assert.throws(() => new Player({}, ["http://edge"], "room", { maxHeight }), /maxHeight must be a number of pixels/);
  }
});

test("the width of a poster does not pass for the element's own", () => {
  globalThis.devicePixelRatio = 1;
  const video = { clientWidth: 640, clientHeight: 360, poster: "thumbnail.jpg", played: [], ownerDocument: {} };
  const size = new SizeLimit(video);
  for (const state of [{ videoWidth: 0 }, { videoWidth: 640, played: [{}] }]) {
    Object.assign(video, state);
    assert.equal(renditions[size.topOf(renditions)].height, 1080);
  }
});

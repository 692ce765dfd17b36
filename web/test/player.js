import assert from "node:assert/strict";
import { test } from "node:test";

import { Player } from "../static/client/player.js";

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

test("play returns at a stop, though the token function never answers", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  const player = new Player(hiddenVideo(), ["http://edge"], "room", { token: () => new Promise(() => {}) });
  const playing = player.play();
  player.stop();
  assert.equal(await playing, undefined);
});

test("play returns at a stop, though the browser never takes the recording", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  [Player.supported, globalThis.MediaSource] = [true, Object.assign(class extends EventTarget {}, { isTypeSupported: () => true })];
  t.mock.method(globalThis, "fetch", async (url) => new Response(FILES[url.split("/").pop()]));
  const player = new Player(hiddenVideo(), ["http://edge"], "room");
  const attach = t.mock.method(URL, "createObjectURL", () => void setImmediate(() => player.stop()));
  await player.play();
  assert.equal(attach.mock.callCount(), 1);
});

// node node.mjs TOKEN URL...: a speaker on node-webrtc, with a tone and a moving picture. It prints a report ten times a second.
import { get } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import webrtc from "@roamhq/wrtc";
import { join, narrow } from "./phone.mjs";

const [token, ...urls] = process.argv.slice(2);
const { RTCAudioSource, RTCVideoSource } = webrtc.nonstandard;
void fetch("data:,"); // Node loads its fetch on first use, and needs some of what narrow removes for that.
narrow(webrtc);
const client = await import("../../../web/static/client/kiteline.js");

/** Carries signaling with no fetch. */
const transport = (url, request) => new Promise((resolve, reject) => get(url, request, (response) => {
  const pieces = response.setEncoding("utf8")[Symbol.asyncIterator]();
  resolve({ status: response.statusCode, headers: new Headers(response.headers), read: async () => (await pieces.next()).value });
}).on("error", reject));

/**
 * Mends what node-webrtc does worse than react-native-webrtc. It has statistics only for a whole connection. Its setParameters
 * loses the SSRCs and fails, so each sender has one encoding, which is active from the start.
 * Its receivers' methods cannot be removed, so the client gets the track alone.
 */
function RTCPeerConnection(configuration) {
  const peer = new webrtc.RTCPeerConnection(configuration);
  const add = peer.addTransceiver.bind(peer);
  return Object.defineProperty(peer, "addTransceiver", { value(kind, { direction }) {
    const transceiver = add(kind, { direction });
    Object.defineProperty(transceiver.sender, "getStats", { value: () => peer.getStats() });
    return { receiver: { track: transceiver.receiver.track }, setCodecPreferences: (codecs) => transceiver.setCodecPreferences(codecs) };
  } });
}

async function every(ms, act) {
  for (let n = 0, start = performance.now(); ; n++) {
    await sleep(Math.max(0, start + ms * n - performance.now()));
    await act(n);
  }
}

const [microphone, spare, camera] = [new RTCAudioSource(), new RTCAudioSource(), new RTCVideoSource()];
const tone = Int16Array.from({ length: 480 }, (_, i) => 8000 * Math.sin((2 * Math.PI * i) / 96));
every(10, () => {
  microphone.onData({ samples: tone, sampleRate: 48000 });
  spare.onData({ samples: new Int16Array(480), sampleRate: 48000 });
});
every(66, (n) => camera.onFrame({ width: 320, height: 180, data: new Uint8ClampedArray(320 * 180 * 1.5).fill(n % 256) }));

const media = new webrtc.MediaStream([microphone.createTrack(), camera.createTrack()]);
const platform = { ...webrtc, RTCPeerConnection, silence: spare.createTrack() };
const { report } = await join(client, new client.Control(urls, token, { transport }), media, platform);
process.stdout.on("error", () => process.exit(1));
every(100, async () => console.log(JSON.stringify(await report())));

// One speaker's page. It uses the client as the studio does, and notes what it captures and what it plays.

import { Control, Speaker } from "/static/client/kiteline.js";

const now = () => performance.timeOrigin + performance.now();
const record = { audio: {}, video: {}, stats: [] };
/** The speaker whom each remote track plays, by the track's id. */
const sources = new Map();
let settings, speaker;

export async function join(given) {
  settings = given;
  // The speaker wears a headset: there is no echo to cancel.
  const media = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, channelCount: 1 }, video: settings.camera });
  recordAudio(media.getAudioTracks()[0], settings.index, () => true);
  recordCamera(media.getVideoTracks()[0]);
  speaker = window.speaker = new Speaker(new Control([location.origin], settings.token), media);
  if (settings.listens) speaker.addEventListener("change", () => speaker.seats.filter(({ self }) => !self).forEach(play));
  await speaker.join(String(settings.index));
  while (!speaker.relay) {
    if (speaker.state !== "seated") throw speaker.error ?? new Error(`the speaker is ${speaker.state}`);
    await new Promise((done) => setTimeout(done, 50));
  }
  setInterval(sampleStats, 1000);
}

export async function collect() {
  const audio = {};
  for (const [from, { chunks, samples }] of Object.entries(record.audio)) {
    audio[from] = { chunks: [...chunks], pcm: new Uint8Array(Int16Array.from(samples).buffer).toBase64() };
  }
  return { ...record, audio, moves: speaker.moves, relay: speaker.relay };
}

/** Shows a seat in a tile of its own. A speaker's name is their index. */
function play({ name, stream }) {
  const from = Number(name);
  const video = document.getElementById(name) ?? addTile(from);
  if (video.srcObject !== stream) video.srcObject = stream;
  for (const track of stream?.getTracks() ?? []) {
    if (track.kind === "audio" && !sources.has(track.id)) recordAudio(track, from, () => video.srcObject?.getTrackById(track.id));
    sources.set(track.id, from);
  }
}

function addTile(from) {
  const video = Object.assign(document.createElement("video"), { id: from, autoplay: true, width: 160, height: 90 });
  video.requestVideoFrameCallback(function shown(_, { expectedDisplayTime }) {
    video.requestVideoFrameCallback(shown);
    noteFrame(from, new VideoFrame(video), performance.timeOrigin + expectedDisplayTime);
  });
  return document.body.appendChild(video);
}

async function recordCamera(track) {
  for await (const frame of new MediaStreamTrackProcessor({ track, maxBufferSize: 2 }).readable) noteFrame(settings.index, frame, now());
}

/** Reads a frame's number from the strip at its top, in which each bit is a bright cell before or after a dark one. */
async function noteFrame(from, frame, at) {
  const { x, y, width, height } = frame.visibleRect;
  const rect = { x, y: y + 2 * Math.round(height / 48), width, height: 2 };
  const luma = new Uint8Array(frame.allocationSize({ rect }));
  await frame.copyTo(luma, { rect }).finally(() => frame.close());
  const cell = (i) => luma[Math.floor(((i + 0.5) * width) / (2 * settings.stampBits))];
  let number = 0;
  for (let bit = 0; bit < settings.stampBits; bit++) {
    const contrast = cell(2 * bit) - cell(2 * bit + 1);
    if (Math.abs(contrast) < 60) return; // A corrupt frame does not count as shown.
    if (contrast > 0) number |= 1 << bit;
  }
  (record.video[from] ??= []).push({ at, number, width, height });
}

/** Keeps a track's audio at a low sample rate, with the time at which each chunk reached the page. */
async function recordAudio(track, from, isPlaying) {
  const { chunks, samples } = (record.audio[from] ??= { chunks: [], samples: [] });
  let [sum, count, phase] = [0, 0, 0];
  let input = new Float32Array();
  for await (const data of new MediaStreamTrackProcessor({ track, maxBufferSize: 500 }).readable) {
    const [at, before, rate] = [now(), samples.length, data.sampleRate];
    if (input.length !== data.numberOfFrames) input = new Float32Array(data.numberOfFrames);
    data.copyTo(input, { planeIndex: 0, format: "f32-planar" });
    data.close();
    if (!isPlaying()) continue;
    for (const value of input) {
      sum += value;
      count++;
      phase += settings.sampleRate;
      if (phase < rate) continue;
      samples.push(Math.round((32767 * sum) / count));
      [sum, count, phase] = [0, 0, phase - rate];
    }
    chunks.push({ at, samples: samples.length - before });
  }
}

/** The last sample of each of getStats' objects. */
const lastStats = new Map();

async function sampleStats() {
  const at = now();
  for (const stats of await speaker.stats()) {
    const { type, kind, id } = stats;
    const from = sources.get(stats.trackIdentifier);
    const ownStats = type === "outbound-rtp" || (type === "candidate-pair" && stats.nominated);
    if (!(type === "inbound-rtp" ? from !== undefined : ownStats)) continue;
    const fields = Object.entries({ ...stats, cpuLimited: stats.qualityLimitationDurations?.cpu })
      .filter(([, value]) => typeof value === "number");
    const key = `${speaker.relay} ${id}`;
    const before = lastStats.get(key);
    lastStats.set(key, Object.fromEntries(fields));
    const grown = Object.fromEntries(fields.map(([name, value]) => [name, before ? value - (before[name] ?? 0) : 0]));
    record.stats.push({ at, type, kind, from, now: lastStats.get(key), grown });
  }
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../static/client/connection.js";
import { Control, Refusal, Speaker } from "../static/client/kiteline.js";
import { Platform } from "../static/client/platform.js";

const token = `x.${btoa(JSON.stringify({ role: "guest", room: "r", speaker: 2, exp: 4e9 }))}.x`;
const liveTrack = (kind) => ({ kind, enabled: true, readyState: "live" });

class Stream {
  constructor(tracks = []) {
    this.tracks = new Set(tracks);
  }
  getTracks = () => [...this.tracks];
  getAudioTracks = () => this.getTracks().filter(({ kind }) => kind === "audio");
  getVideoTracks = () => this.getTracks().filter(({ kind }) => kind === "video");
  addTrack = (track) => this.tracks.add(track);
  removeTrack = (track) => this.tracks.delete(track);
}

/** Behaves as react-native-webrtc's connection to a relay that has heard of no change, and so sends on every slot. */
class Peer {
  static all = [];
  silent = false;
  #transceivers = [];
  #bytes = 0;

  constructor() {
    Peer.all.push(this);
  }

  addTransceiver(kind) {
    const peer = this;
    let enabled = true;
    const track = {
      kind,
      sounds: true,
      // The wrapper passes on only a change, and the native side knows a remote track only once the answer is set.
      set enabled(value) {
        if (value !== enabled && peer.relay) this.sounds = value;
        enabled = value;
      },
    };
    const sender = {
      track: null,
      replaceTrack: async (sent) => void (sender.track = sent),
      getParameters: () => ({ codecs: [], encodings: [{}] }),
      setParameters: async () => {},
      getStats: async () => new Map([["pair", { selected: true, bytesReceived: this.silent ? this.#bytes : ++this.#bytes }]]),
    };
    this.#transceivers.push({ sender, receiver: { track }, setCodecPreferences() {} });
    return this.#transceivers.at(-1);
  }

  async setRemoteDescription({ sdp }) {
    this.relay = sdp;
    setTimeout(() => ((this.connectionState = "connected"), this.onconnectionstatechange()));
  }

  createOffer = async () => ({ sdp: "" });
  setLocalDescription = async () => {};
  getTransceivers = () => this.#transceivers;
  getSenders = () => this.#transceivers.map(({ sender }) => sender);
  getStats = async () => new Map();
  close = () => (this.connectionState = "closed");

  /** The slots that the phone's loudspeaker plays, as "relay/slot". */
  get sounding() {
    const audio = this.#transceivers.slice(2).filter(({ receiver }) => receiver.track.kind === "audio");
    return audio.flatMap(({ receiver }, slot) => (receiver.track.sounds && this.relay ? `${this.relay}/${slot}` : []));
  }
}

const stack = { RTCPeerConnection: Peer, RTCRtpReceiver: Object.assign(class {}, { getCapabilities: () => null }), MediaStream: Stream };

const seatsWith = (third) => [{ speaker: 1, since: 1 }, { speaker: 2, since: 1, video: "off" }, third, {}];
const sounding = () => Peer.all.flatMap((peer) => peer.sounding);
const sent = () => Peer.all.map((peer) => peer.getSenders()[0].track);

async function until(condition) {
  while (!condition()) await sleep(5);
}

/** Seats speaker 2 between speakers 1 and 3, and connects it to the primary relay "a" and the standby "b". */
async function phone(t, checkRelay = () => Promise.reject(new Refusal("unavailable", "control is down"))) {
  t.mock.method(Math, "random", () => 0);
  Peer.all = [];
  let hear, version = 1;
  const control = Object.assign(new EventTarget(), {
    speaker: 2,
    checkRelay,
    change: async () => ({ version: 1 }),
    offer: async (relay) => ({ sdp: relay }),
    follow: async (listener) => void (hear = listener),
  });
  const [microphone, silence] = [liveTrack("audio"), liveTrack("audio")];
  const speaker = new Speaker(control, new Stream([microphone]), { platform: { ...stack, silence } });
  t.after(() => speaker.leave());
  await speaker.join();
  const happen = (op, seat, more) => hear({ event: { version: ++version, op, seat, speaker: seat + 1, ...more } });

  hear({ seats: { version, seats: seatsWith({ speaker: 3, since: 1 }) } });
  hear({ relays: { version: 1, primary: { node: "a" }, standby: { node: "b" } } });
  await until(() => speaker.relay === "a" && Peer.all[1].connectionState);
  assert.deepEqual(sounding(), ["a/0", "a/1"]);
  return { speaker, microphone, silence, hear, happen };
}

test("a native stack plays only the seated, unmuted speakers of the relay in use, whatever relays send", { timeout: 60_000 }, async (t) => {
  const { speaker, microphone, silence, happen } = await phone(t);
  Peer.all[0].silent = true;
  await until(() => speaker.relay === "b" && sent()[1] === microphone);
  assert.deepEqual(sounding(), ["b/0", "b/1"]);

  happen("mute", 0, { mutes: { operator: true } });
  assert.deepEqual(sounding(), ["b/1"]);
  happen("unmute", 0);
  happen("kick", 2);
  assert.deepEqual(sounding(), ["b/0"]);

  happen("mute", 1, { mutes: { host: true } });
  await until(() => sent()[1] === silence);
  assert.deepEqual([microphone.enabled, silence.enabled, sent()[0]], [true, false, null]);
});

// Under load, node-webrtc fires all the events of a connection before the caller of setRemoteDescription goes on.
test("a connection that is up before its answer is confirmed is kept", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const peer = Object.assign(new Peer(), { setRemoteDescription: async () => void (peer.connectionState = "connected") });
  const connection = new Connection({ node: "a" }, undefined, Object.assign(new Platform({ ...stack, silence: liveTrack("audio") }), {
    newPeer: () => peer,
  }));
  t.after(() => connection.close());
  connection.keep(async () => ({ sdp: "a" }), {}, () => {});
  for (const ms of [0, 0, 60_000, 0]) {
    connection.offerWithin(0);
    t.mock.timers.tick(ms);
    await new Promise(setImmediate);
  }
  assert.deepEqual([connection.ready, connection.failure], [true, undefined]);
});

const changesOfHands = {
  "by events": ({ happen }) => (happen("kick", 2), happen("join", 2, { speaker: 4 })),
  "while signaling was down": ({ hear }) => hear({ seats: { version: 3, seats: seatsWith({ speaker: 4, since: 3 }) } }),
};

for (const [how, changeHands] of Object.entries(changesOfHands)) {
  test(`a native stack plays a seat that changed hands ${how} only from a relay that knows of that`, { timeout: 60_000 }, async (t) => {
    const [cutOff, tries] = [new Set(["a", "b"]), { a: 0, b: 0 }];
    const room = await phone(t, async (node, version) => {
      tries[node]++;
      await sleep(20);
      if (cutOff.has(node)) throw new Refusal("unavailable", "the relay does not answer");
      return { relay: { node }, version };
    });
    const newcomer = () => room.speaker.seats.find(({ speaker }) => speaker === 4);
    changeHands(room);
    assert.deepEqual(sounding(), ["a/0"]);
    await until(() => tries.a > 2 && tries.b > 2);
    assert.deepEqual([sounding(), newcomer().stream.getVideoTracks()], [["a/0"], []]);

    cutOff.delete("a");
    await until(() => sounding().length > 1);
    assert.deepEqual([sounding(), newcomer().stream.getVideoTracks().length], [["a/0", "a/1"], 1]);

    const asked = tries.a;
    Peer.all[0].silent = true;
    await until(() => room.speaker.relay === "b");
    assert.deepEqual(sounding(), ["b/0"], "the standby still sends the kicked guest");
    cutOff.delete("b");
    await until(() => sounding().length > 1);
    assert.deepEqual([sounding(), tries.a], [["b/0", "b/1"], asked]);
  });
}

test("the word of a relay's next process does not count for the process that a native stack plays", { timeout: 60_000 }, async (t) => {
  let tries = 0;
  const room = await phone(t, async (node, version) => (await sleep(20), tries++, { relay: { node, run: 2 }, version }));
  changesOfHands["by events"](room);
  await until(() => tries > 4);
  assert.deepEqual(sounding(), ["a/0"]);
});

test("a platform or a transport that cannot work is refused, with what it lacks", async () => {
  const control = new Control("http://node.test", token), silence = liveTrack("audio");
  const refuses = (platform, message, media) =>
    assert.throws(() => new Speaker(control, media, { platform }), { name: "TypeError", message });
  refuses(undefined, /give the option platform/);
  refuses("react-native", /must be an object/);
  refuses({ RTCPeerConnection: Peer, silence }, /lacks RTCRtpReceiver, MediaStream/);
  refuses(stack, /platform.silence must be/);
  refuses({ ...stack, silence: liveTrack("video") }, /platform.silence must be/);
  refuses({ ...stack, silence }, /cannot be a device too/, new Stream([silence]));

  assert.throws(() => new Control("http://node.test", token, { transport: {} }), /transport must be a function/);
  const likeFetch = new Control("http://node.test", token, { transport: async () => new Response("") });
  await assert.rejects(likeFetch.follow(() => {}, new AbortController().signal), { code: "unsupported", message: /headers, read/ });
});

test("without a fetch that streams, signaling resumes over XMLHttpRequest, and a refusal ends it", async (t) => {
  const event = (version) => `data: {"event": {"version": ${version}}}\n`;
  const answers = [
    [200, "onerror", event(1).slice(0, 9), event(1).slice(9), event(2).slice(0, 9)],
    [0, "onerror"],
    [200, "onload", event(2)],
    [403, "onload", '{"code": "banned", ', '"reason": "no"}'],
  ];
  const resumedAfter = [];
  class XMLHttpRequest {
    status = 0;
    responseText = "";
    #headers = {};
    open() {}
    abort() {}
    setRequestHeader = (name, value) => (this.#headers[name] = value);
    getAllResponseHeaders = () => "content-type: text/event-stream\r\nretry-after: 7\r\n";
    async send() {
      resumedAfter.push(this.#headers["Last-Event-ID"]);
      const [status, ending, ...pieces] = answers.shift();
      for (const piece of pieces) {
        await sleep(1);
        [this.status, this.responseText] = [status, this.responseText + piece];
        this.onprogress();
      }
      this[ending]();
    }
  }
  const { TextDecoderStream } = globalThis;
  t.after(() => Object.assign(globalThis, { TextDecoderStream, XMLHttpRequest: undefined }));
  Object.assign(globalThis, { XMLHttpRequest, TextDecoderStream: undefined });
  t.mock.method(Math, "random", () => 0);
  const heard = [];
  const following = new Control("http://node.test", token).follow(({ event }) => heard.push(event.version), new AbortController().signal);
  await assert.rejects(following, { code: "banned", retryAfterMs: 7000 });
  assert.deepEqual([heard, resumedAfter], [[1, 2], [undefined, "1", "1", "2"]]);
});

for (const [policy, outcome, gated] of [["allows", "onmessage", true], ["forbids", "onerror", false]]) {
  test(`a browser that is given a platform is ${gated ? "" : "not "}gated if its page ${policy} workers from blobs`, async (t) => {
    class Worker {
      constructor() {
        setImmediate(() => this[outcome]());
      }
      terminate() {}
    }
    const browser = { ...stack, Worker, RTCRtpScriptTransform: class {}, AudioContext: class {} };
    Object.assign(globalThis, browser);
    t.after(() => Object.keys(browser).forEach((name) => delete globalThis[name]));
    const [given, plain] = [new Platform({}), new Platform()];
    await Promise.all([given.tryGate(), plain.tryGate()]);
    assert.deepEqual([given.gated, plain.gated], [gated, true]);
  });
}

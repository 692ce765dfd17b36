// node whip.mjs URL TOKEN FILE: a WHIP encoder made of libdatachannel, the WebRTC library of OBS.
// FILE is JSON that has "audio", Opus packets of 20 ms, and "video", H.264 frames at 30 a second. Both are played in a loop.
// It exits when the relay closes the connection.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import * as rtc from "node-datachannel";

const [url, token, path] = process.argv.slice(2);
const recording = JSON.parse(readFileSync(path, "utf8"));
const peer = new rtc.PeerConnection("whip", { iceServers: [], bindAddress: "127.0.0.1", disableAutoNegotiation: true });
const connected = new Promise((resolve) => peer.onStateChange((state) => {
  if (state === "connected") resolve();
  if (state === "disconnected" || state === "closed") process.exit(0);
}));

async function play(section, payloadType, clockRate, frameRate, frames, newPacketizer) {
  const ssrc = 1000 + payloadType;
  section.addSSRC(ssrc, "whip");
  const track = peer.addTrack(section), rtp = new rtc.RtpPacketizationConfig(ssrc, "whip", payloadType, clockRate);
  const packetizer = newPacketizer(rtp), reporter = new rtc.RtcpSrReporter(rtp), responder = new rtc.RtcpNackResponder();
  packetizer.addToChain(reporter);
  packetizer.addToChain(responder);
  track.setMediaHandler(packetizer);
  await connected;
  for (let n = 0, start = performance.now(); ; n++) {
    await sleep(Math.max(0, start + (1000 * n) / frameRate - performance.now()));
    rtp.timestamp = (n * clockRate) / frameRate;
    if (track.isOpen()) track.sendMessageBinary(Buffer.from(frames[n % frames.length], "base64"));
  }
}

const audio = new rtc.Audio("audio", "SendOnly"), video = new rtc.Video("video", "SendOnly");
audio.addOpusCodec(111);
video.addH264Codec(96);
play(audio, 111, 48000, 50, recording.audio, (rtp) => new rtc.RtpPacketizer(rtp));
play(video, 96, 90000, 30, recording.video, (rtp) => new rtc.H264RtpPacketizer("StartSequence", rtp, 1200));
peer.setLocalDescription();

const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" };
const response = await fetch(url, { method: "POST", headers, body: peer.localDescription().sdp });
const answer = await response.text();
if (!response.ok) throw new Error(`${response.status} ${answer}`);
peer.setRemoteDescription(answer, "answer");

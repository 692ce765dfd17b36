// Stands in for a phone, in Chromium and in Node. It takes from the runtime what React Native lacks, and from a
// WebRTC stack what react-native-webrtc lacks.

/** Call it before the client is imported. */
export function narrow({ RTCRtpReceiver, RTCRtpSender, RTCRtpTransceiver, MediaStreamTrack }) {
  const globals = ["RTCRtpScriptTransform", "Worker", "AudioContext", "TextDecoder", "TextDecoderStream", "RTCPeerConnection",
    "RTCRtpReceiver", "MediaStream"];
  for (const name of globals) delete globalThis[name];
  delete AbortSignal.any;
  delete AbortSignal.timeout;
  delete RTCRtpTransceiver.prototype.getHeaderExtensionsToNegotiate;
  for (const name of ["getContributingSources", "getSynchronizationSources"]) Reflect.deleteProperty(RTCRtpReceiver.prototype, name);
  Reflect.deleteProperty(MediaStreamTrack.prototype, "clone");
  // Its senders take no request for a keyframe, and no choice of codec.
  const { setParameters } = RTCRtpSender.prototype;
  Reflect.set(RTCRtpSender.prototype, "setParameters", function (parameters) {
    for (const encoding of parameters.encodings) delete encoding.codec;
    return setParameters.call(this, parameters);
  });
}

/** Takes a seat, and returns the speaker and a function that reports on it. */
export async function join({ Speaker }, control, media, platform) {
  const peers = [];
  function RTCPeerConnection(configuration) {
    peers.push(new platform.RTCPeerConnection(configuration));
    return peers.at(-1);
  }
  const speaker = new Speaker(control, media, { platform: { ...platform, RTCPeerConnection } });
  // A phone plays every enabled audio track of every connection, whatever the application shows.
  const playing = () => peers.filter((peer) => peer.connectionState === "connected").flatMap((peer) => peer.getReceivers().slice(2))
    .filter(({ track }) => track.kind === "audio" && track.enabled).length;
  let silentSince = 0;
  speaker.on("change", () => (silentSince = playing() ? 0 : silentSince || Date.now()));
  await speaker.join("Phone");
  async function report() {
    const [relay, stats] = [speaker.relay, await speaker.stats()];
    const sum = (type, field) => stats.reduce((total, s) => total + ((s.type === type && s[field]) || 0), 0);
    const [energy, frames, sent] = [sum("inbound-rtp", "totalAudioEnergy"), sum("inbound-rtp", "framesDecoded"),
      sum("outbound-rtp", "packetsSent")];
    const muted = speaker.seats.some(({ self, mutedBy }) => self && mutedBy);
    return { relay, energy, frames, sent, muted, playing: playing(), silentSince };
  }
  return { speaker, report };
}

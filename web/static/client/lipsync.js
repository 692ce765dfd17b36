// Keeps each slot's audio near its video.
//
// A browser's own lip sync would hold audio for as long as it fears video may be late, which after loss is 400 ms, so
// relays answer with separate streams, which turns it off. Here audio waits for part of the video's delay,
// and never for so long that people talk over each other.

// How much less than video the audio may wait. Viewers accept a voice that is 90 ms ahead of the lips (ITU-R BT.1359).
// Under heavy loss video is delayed before its jitter buffer too, and the voice then leads by about 125 ms.
const LEAD_MS = 70;
// A relay lets video wait for 180 ms at most, whatever the browser's own target is.
const MAX_VIDEO_BUFFER_MS = 180;
// The audio jitter buffer works in whole packets.
const PACKET_MS = 20;
// The video's target is averaged for this long, so that a short freeze does not move the audio.
const AVERAGE_MS = 2000;

export class LipSync {
  /** The last statistics of each video slot. @type {Map<string, any>} */
  #last = new Map();

  /** @param {any[]} stats A connection's. @param {RTCRtpTransceiver[]} transceivers Its own, with each slot's audio before its video. */
  update(stats, transceivers) {
    for (const now of stats.filter(({ type, kind }) => type === "inbound-rtp" && kind === "video")) {
      const before = this.#last.get(now.id);
      if (before && now.timestamp - before.timestamp < AVERAGE_MS) continue;
      this.#last.set(now.id, now);
      if (!before) continue;
      const frames = now.jitterBufferEmittedCount - before.jitterBufferEmittedCount;
      const videoMs = Math.min((1000 * (now.jitterBufferTargetDelay - before.jitterBufferTargetDelay)) / frames, MAX_VIDEO_BUFFER_MS);
      const audio = transceivers[transceivers.findIndex(({ mid }) => mid === now.mid) - 1]?.receiver;
      // Without video there are no lips to wait for.
      const target = frames > 0 && videoMs > LEAD_MS ? PACKET_MS * Math.round((videoMs - LEAD_MS) / PACKET_MS) : 0;
      if (audio && audio.jitterBufferTarget !== target) audio.jitterBufferTarget = target;
    }
  }
}

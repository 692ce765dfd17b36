// One WebRTC connection to one relay. A speaker holds two, and sends on one.

import { backOff } from "./control.js";
import { fitEncodings, offeredEncodings } from "./layers.js";
import { LipSync } from "./lipsync.js";

const KINDS = /** @type {const} */ (["audio", "video"]);
const SLOTS = 8;
// A connection that is not up by then is offered again.
const CONNECT_MS = 8000;

export class Connection {
  /** When the relay last sent media or feedback, which it does only while we send to it. */
  fedAt = 0;
  /** When the relay last gave any sign of life. */
  heardAt = 0;
  /** Since when it has answered without a break, and we have not had to leave it. */
  steadySince = Infinity;
  /** When we last left it. */
  leftAt = 0;
  roundTripMs = 100;
  /** What each slot plays. @type {MediaStream[]} */
  slots = [];

  /** @type {RTCPeerConnection | undefined} */
  #peer;
  #counts = { bytes: 0, answers: 0 };
  #lipSync = new LipSync();
  #closed = false;
  /** When the relay answered the present offer. */
  #answeredAt = Infinity;
  /** When the first offer is due, and what makes it. */
  #offerAt = Infinity;
  #turnMs = 0;
  #endWait = () => {};
  /** @type {Promise<unknown>} */
  #configuring = Promise.resolve();

  /** @param {import("./control.js").Post} post */
  constructor(post) {
    this.post = post;
  }

  get ready() {
    return this.#peer?.connectionState === "connected";
  }

  /** For how long the relay has answered our offer and no check. @param {number} now */
  unreachedMs(now) {
    return ["new", "checking"].includes(this.#peer?.iceConnectionState ?? "") ? Math.max(0, now - this.#answeredAt) : 0;
  }

  /** Brings the first offer forward to so many milliseconds from now, if it is still waiting. @param {number} ms */
  offerWithin(ms) {
    if (performance.now() + ms >= this.#offerAt) return;
    this.#offerAt = performance.now() + ms;
    setTimeout(() => this.#endWait(), ms);
  }

  /** Makes the first offer at a random moment of a turn, counted from 0. @param {number} rank @param {number} turnMs */
  offerInTurn(rank, turnMs) {
    this.#turnMs = turnMs;
    this.offerWithin((rank + Math.random()) * turnMs);
  }

  /** Scales what is left of the wait for our turn. Every speaker does the same, so they keep their order. @param {number} turnMs */
  shortenTurns(turnMs) {
    if (turnMs >= this.#turnMs) return;
    this.offerWithin(((this.#offerAt - performance.now()) * turnMs) / this.#turnMs);
    this.#turnMs = turnMs;
  }

  /**
   * Connects when offerWithin says, and connects again whenever the connection fails, until close.
   * @param {import("./control.js").Control} control @param {RTCConfiguration} configuration
   * @param {() => void} lost Called when a connection is given up.
   */
  async keep(control, configuration, lost) {
    const turn = new Promise((done) => (this.#endWait = () => done(null)));
    for (let failures = 0, failure; !this.#closed; await backOff(failures++, failure)) {
      const peer = this.#open(configuration);
      try {
        // Without this, a keyframe whose first packet is late passes for whole, and cannot be decoded.
        const offer = (await peer.createOffer()).sdp?.replaceAll("packetization-mode=1", "sps-pps-idr-in-keyframe=1;$&");
        await peer.setLocalDescription({ type: "offer", sdp: offer });
        await turn; // The browser has made its certificate and its sockets meanwhile.
        if (this.#closed) break;
        const { sdp } = await control.offer(this.post.node, peer.localDescription?.sdp ?? "");
        await peer.setRemoteDescription({ type: "answer", sdp });
        this.#answeredAt = performance.now();
        if (await lifetime(peer)) failures = 0;
      } catch (error) {
        failure = error;
        if (!this.#closed) console.warn(`kiteline: connecting to ${this.post.node}:`, error);
      }
      peer.close();
      lost();
    }
  }

  /** @param {RTCConfiguration} configuration */
  #open(configuration) {
    const peer = new RTCPeerConnection({ ...configuration, bundlePolicy: "max-bundle" });
    for (const kind of KINDS) add(peer, kind, { direction: "sendonly", sendEncodings: kind === "video" ? offeredEncodings() : [{ active: false }] });
    // All the slots are agreed now, so a change of seats needs no new offer.
    this.slots = Array.from({ length: SLOTS }, () => new MediaStream(KINDS.map((kind) => add(peer, kind, { direction: "recvonly" }).receiver.track)));
    this.#counts = { bytes: 0, answers: 0 };
    this.#answeredAt = Infinity;
    return (this.#peer = peer);
  }

  /** Starts to send, opening with a keyframe, or with null stops. @param {MediaStream | null} media */
  send(media) {
    this.#configure(async (sender, kind) => {
      await sender.replaceTrack(media?.getTracks().find((track) => track.kind === kind) ?? null);
      const parameters = sender.getParameters();
      if (kind === "video") fitEncodings(parameters.encodings, sender.track);
      else parameters.encodings[0].active = media !== null;
      await sender.setParameters(parameters);
    });
    // An encoder that has sent before would resume on a delta frame.
    if (media) this.sendKeyframe();
  }

  sendKeyframe() {
    this.#configure((sender, kind) => {
      if (kind !== "video") return;
      const parameters = sender.getParameters();
      return sender.setParameters(parameters, { encodingOptions: parameters.encodings.map(() => ({ keyFrame: true })) });
    });
  }

  /** A sender takes one change at a time. @param {(sender: RTCRtpSender, kind: string) => unknown} change */
  #configure(change) {
    const senders = this.#peer?.getSenders() ?? [];
    this.#configuring = this.#configuring.then(() => Promise.allSettled(KINDS.map(async (kind, i) => change(senders[i], kind))));
  }

  /**
   * Notes what has arrived since the last call. A browser says "connected" for
   * seconds after a relay has died, so only its counters can tell in time.
   */
  async listen() {
    if (!this.ready) return;
    const stats = await this.#peer?.getSenders()[0].getStats().catch(() => undefined);
    const pair = stats?.get([...stats.values()].find((s) => s.type === "transport")?.selectedCandidatePairId);
    if (!pair) return;
    const now = performance.now();
    const fed = pair.bytesReceived !== this.#counts.bytes;
    if (fed) this.fedAt = now;
    if (fed || pair.responsesReceived !== this.#counts.answers) {
      if (this.heardAt <= this.leftAt) this.steadySince = now;
      this.heardAt = now;
    }
    this.#counts = { bytes: pair.bytesReceived, answers: pair.responsesReceived };
    this.roundTripMs = 1000 * (pair.currentRoundTripTime ?? 0.1);
  }

  /** The browser's own figures, with each section's mid giving its place in the offer. */
  async stats() {
    return [...((await this.#peer?.getStats().catch(() => undefined))?.values() ?? [])];
  }

  /** @param {any[]} stats The result of `stats()`. */
  syncLips(stats) {
    if (this.ready) this.#lipSync.update(stats, this.#peer?.getTransceivers() ?? []);
  }

  close() {
    this.#closed = true;
    this.#peer?.close();
  }
}

/**
 * Adds a section that offers only the codecs that relays forward, which makes
 * the offer a tenth of the size.
 * @param {RTCPeerConnection} peer @param {"audio" | "video"} kind @param {RTCRtpTransceiverInit} init
 */
function add(peer, kind, init) {
  const transceiver = peer.addTransceiver(kind, init);
  transceiver.setCodecPreferences((RTCRtpReceiver.getCapabilities(kind)?.codecs ?? []).filter(({ mimeType, sdpFmtpLine }) =>
    /opus|PCMU|audio\/red|video\/rtx|flexfec-03/.test(mimeType) || /packetization-mode=1;profile-level-id=42e0/.test(sdpFmtpLine ?? "")));
  return transceiver;
}

/** Resolves when the connection is beyond saving, with whether it was ever up. @param {RTCPeerConnection} peer */
function lifetime(peer) {
  return new Promise((ended) => {
    const deadline = setTimeout(ended, CONNECT_MS, false);
    let connected = false;
    peer.onconnectionstatechange = () => {
      if (peer.connectionState === "failed") ended(connected);
      if (peer.connectionState !== "connected") return;
      connected = true;
      clearTimeout(deadline);
    };
  });
}

// The WebRTC stack that a speaker runs on: the browser's, or one that the application passes in.

import { Gate } from "./gate.js";

/**
 * @typedef {object} PlatformOptions Give all three classes or none. Their types are loose, since each stack declares its own.
 * @property {new (configuration: any) => any} [RTCPeerConnection]
 * @property {{getCapabilities(kind: "audio" | "video"): any}} [RTCRtpReceiver]
 * @property {new (tracks?: any) => any} [MediaStream]
 * @property {{kind: string, enabled: boolean, readyState: string}} [silence] A spare audio track, which the speaker disables, and sends
 *   while it is muted or has no microphone. It is needed unless the stack is a browser's own and has an AudioContext.
 */

const CLASSES = /** @type {const} */ (["RTCPeerConnection", "RTCRtpReceiver", "MediaStream"]);

export class Platform {
  /**
   * Whether slots are behind the worker's gate. Only an application that passes a platform accepts a speaker without one.
   * It is settled once tryGate has returned.
   */
  gated = true;
  /** @readonly @type {MediaStreamTrack | undefined} */
  silence;

  /** @type {Pick<typeof globalThis, typeof CLASSES[number]>} */
  #stack = globalThis;
  /** Whether the application has passed a platform. */
  #given = false;

  /** It throws a TypeError that says what the options lack. @param {PlatformOptions} [options] */
  constructor(options) {
    if (options === undefined) return;
    this.#given = true;
    if (typeof options !== "object" || !options) throw new TypeError(`platform must be an object with ${CLASSES.join(", ")} and silence`);
    if (CLASSES.some((name) => name in options)) this.#stack = /** @type {any} */ (options);
    const missing = CLASSES.filter((name) => typeof this.#stack[name] !== "function");
    if (missing.length > 0) throw new TypeError(`platform lacks ${missing.join(", ")}; give all three classes of one WebRTC stack`);

    const browsers = this.#stack.RTCPeerConnection === globalThis.RTCPeerConnection;
    this.gated = browsers && typeof RTCRtpScriptTransform === "function" && typeof Worker === "function";
    if (options.silence === undefined && browsers && typeof AudioContext === "function") return;
    if (options.silence?.kind !== "audio" || options.silence.readyState !== "live") {
      throw new TypeError("platform.silence must be a live audio track besides the microphone's, to be sent while the speaker is muted");
    }
    this.silence = /** @type {MediaStreamTrack} */ (options.silence);
  }

  /** Does without the gate if the application accepts that, and the page forbids the gate's worker. */
  async tryGate() {
    if (this.#given && this.gated) this.gated = await Gate.isAllowed();
  }

  /** @param {RTCConfiguration} configuration */
  newPeer(configuration) {
    return new this.#stack.RTCPeerConnection(configuration);
  }

  /** @param {MediaStreamTrack[]} tracks */
  newStream(tracks = []) {
    return new this.#stack.MediaStream(tracks);
  }

  /** Returns the codecs that the stack can receive. @param {"audio" | "video"} kind */
  codecs(kind) {
    return this.#stack.RTCRtpReceiver.getCapabilities(kind)?.codecs ?? [];
  }
}

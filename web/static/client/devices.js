// A speaker's microphone, camera and screen: opening them, and choosing what is sent.

import { Failure } from "./errors.js";
import { Platform } from "./platform.js";

/** @typedef {"microphone" | "camera" | "screen"} Source */

/**
 * Opens one device, or asks the person for a screen to share. It throws a Failure with the code
 * insecure_origin, unsupported, permission_denied, no_device or device_busy.
 * @param {Source} source @param {MediaTrackConstraints} [constraints]
 * @returns {Promise<MediaStreamTrack>}
 */
export async function openDevice(source, constraints = {}) {
  if (globalThis.isSecureContext === false) {
    throw new Failure("insecure_origin", `a browser gives the ${source} only to a page that is served over HTTPS, or from localhost`);
  }
  const open = source === "screen" ? "getDisplayMedia" : "getUserMedia";
  if (!navigator.mediaDevices?.[open]) throw new Failure("unsupported", `this browser cannot send a ${source}`);
  try {
    return (await navigator.mediaDevices[open]({ [source === "microphone" ? "audio" : "video"]: constraints })).getTracks()[0];
  } catch (error) {
    switch (error instanceof Error && error.name) {
      case "NotAllowedError":
        // A browser gives this error too when the person cancels its list of screens.
        if (source === "screen") throw new Failure("permission_denied", "no screen was shared, as the choice was cancelled or not allowed");
        throw new Failure("permission_denied",
          `the browser was not allowed to use your ${source}; allow it beside the address, and try again`);
      case "NotFoundError":
      case "OverconstrainedError":
        throw new Failure("no_device", `no ${source} was found; connect one, and try again`);
      case "NotReadableError":
      case "AbortError":
        throw new Failure("device_busy", `your ${source} did not start; close any other program that uses it, and try again`);
    }
    throw error;
  }
}

/**
 * The tracks that a speaker has, and the stream that is made of them. The tracks belong to the page,
 * which stops them and may send them elsewhere too, so they are never disabled here. One that has ended counts as off.
 *
 * The stream always has audio, if only silence. RTP is what tells a relay that we listen there and keeps
 * our clock known, so a speaker with everything off still moves between relays like any other.
 */
export class Devices {
  /** What to send. It is a new object whenever its tracks have changed. */
  stream;

  #platform;
  /** @type {Partial<Record<Source, MediaStreamTrack | null>>} */
  #tracks = {};
  /** @type {AudioContext | undefined} */
  #silence;
  /** @type {MediaStreamTrack | undefined} */
  #silent;
  /** The microphone that was sent last. @type {MediaStreamTrack | undefined} */
  #lastMicrophone;
  /** Our own disabled clone of that. @type {MediaStreamTrack | undefined} */
  #disabled;

  constructor(platform = new Platform()) {
    this.#platform = platform;
    this.stream = platform.newStream();
  }

  /** @param {Source} source @param {MediaStreamTrack | null} track */
  set(source, track) {
    if (track && track === this.#platform.silence) throw new TypeError("platform.silence is kept disabled, so it cannot be a device too");
    // An encoder that is short of bits then lowers the frame rate, and keeps text sharp.
    if (source === "screen" && track) track.contentHint ||= "detail";
    this.#tracks[source] = track;
  }

  /** @param {Source} source */
  #live(source) {
    const track = this.#tracks[source];
    return track?.readyState === "live" ? track : undefined;
  }

  get micOff() {
    return !this.#live("microphone");
  }

  /** @returns {"camera" | "screen" | "off"} */
  get video() {
    return this.#live("screen") ? "screen" : this.#live("camera") ? "camera" : "off";
  }

  /** Brings the stream up to date, and reports whether it is a new one. @param {boolean} muted The seat is. */
  update(muted) {
    const microphone = muted ? undefined : this.#live("microphone");
    const audio = microphone ?? this.#spareTrack() ?? this.#disabledMicrophone() ?? this.#silentTrack();
    const spent = this.#lastMicrophone?.readyState !== "live" || (microphone && microphone !== this.#lastMicrophone);
    if (spent) this.#dropDisabled();
    if (microphone) this.#lastMicrophone = microphone;
    const video = muted ? undefined : (this.#live("screen") ?? this.#live("camera"));
    // A browser may have kept the silence from starting until the person has touched the page.
    if (this.#silence?.state === "suspended") this.#silence.resume();

    if (this.stream.getAudioTracks()[0] === audio && this.stream.getVideoTracks()[0] === video) return false;
    this.stream = this.#platform.newStream(video ? [audio, video] : [audio]);
    return true;
  }

  /** Returns the application's track for silence, if it has given one. React Native can neither clone a track nor make one. */
  #spareTrack() {
    const { silence } = this.#platform;
    if (silence) silence.enabled = false;
    return silence;
  }

  /** Returns silence from the last microphone while that lives, so that the audio's timestamps have no break. */
  #disabledMicrophone() {
    if (this.#lastMicrophone?.readyState !== "live") return undefined;
    return (this.#disabled ??= Object.assign(this.#lastMicrophone.clone(), { enabled: false }));
  }

  /** A clone would keep the device open after the page has stopped its track. */
  #dropDisabled() {
    this.#disabled?.stop();
    this.#disabled = undefined;
  }

  #silentTrack() {
    if (this.#silent) return this.#silent;
    const context = (this.#silence ??= new AudioContext());
    const source = new ConstantSourceNode(context, { offset: 0 });
    const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
    source.connect(destination);
    source.start();
    return (this.#silent = destination.stream.getAudioTracks()[0]);
  }

  close() {
    this.#dropDisabled();
    this.#silence?.close();
  }
}

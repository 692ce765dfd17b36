// The microphone, the camera, the screen and the loudspeaker: their switches, the choice among them, and the preview.

import { openDevice } from "../client/kiteline.js";
import { explain, flash, label, remembered, singly, trying, ui } from "../page.js";
import { kept, session } from "./session.js";

const CONSTRAINTS = {
  // The top simulcast layer. Listeners get a smaller one if their link needs it.
  camera: { width: 1280, height: 720, frameRate: 30 },
  // The feed is no larger than this.
  screen: { width: { max: 1280 }, height: { max: 720 }, frameRate: { max: 15 } },
};
// What each device's button says while the device is off, and on.
const SWITCHES = {
  microphone: ["Turn microphone on", "Turn microphone off"],
  camera: ["Turn camera on", "Turn camera off"],
  screen: ["Share screen", "Stop sharing"],
};
const LISTS = { microphone: ui.audioinput, camera: ui.videoinput };
const LEVEL_MS = 80;

const tracks = {}; // by source
const isOn = (source) => tracks[source]?.readyState === "live" && !kept[`${source}Off`];
/** How many devices are opening in place of one that was on. Its switch stays on meanwhile, so that a press turns it off. */
const replacements = { microphone: 0, camera: 0, screen: 0 };
/** @param {import("../client/devices.js").Source} source @returns {boolean} */
const showsOn = (source) => isOn(source) || (replacements[source] > 0 && !kept[`${source}Off`]);

let toldOfFailure = false;
const hasOpenedAny = () => Boolean(tracks.microphone || tracks.camera);
export const ownMedia = () => new MediaStream(Object.keys(LISTS).filter(isOn).map((source) => tracks[source]));

/** The devices that were last left off in this browser, in whichever tab. */
const leftOff = remembered("devices", true);

/**
 * In a new tab, keeps off what this browser left off, or what the person's seat says is off.
 * @param {import("../client/api.js").SeatState} [seat]
 */
export function recallDevices(seat) {
  kept.microphoneOff ??= Boolean(leftOff.microphone || seat?.mic_off);
  kept.cameraOff ??= Boolean(leftOff.camera || seat?.video === "off");
  drawSwitches();
}

/** Opens the microphone and the camera, unless they were turned off. If one fails, the other can still be joined with. */
export async function openDevices() {
  const failures = [];
  const wanted = Object.keys(LISTS).filter((source) => !kept[`${source}Off`]);
  for (const source of wanted) await turnOn(source).catch((error) => failures.push(error));
  if (failures.length === 0) return;
  toldOfFailure = true;
  throw new Error(`${failures.map(explain).join(" ")}${hasOpenedAny() ? "" : " You can still join, to watch and listen."}`);
}

/** Tries once more to open the devices of someone who has none. If they already know that those fail, they join without. */
export async function ensureDevices() {
  const knew = toldOfFailure;
  if (!hasOpenedAny()) await openDevices().catch((error) => knew || hasOpenedAny() || Promise.reject(error));
}

export function closeDevices() {
  for (const track of Object.values(tracks)) track.stop();
}

/** Has a video play through the chosen loudspeaker. One that is gone leaves it with the default. */
export function useLoudspeaker(video) {
  if (kept.audiooutput) video.setSinkId?.(kept.audiooutput).catch(() => {});
}

async function turnOn(source) {
  const chosen = kept[LISTS[source]?.id];
  const open = (more) => openDevice(source, { ...CONSTRAINTS[source], ...more });
  const replacing = Number(showsOn(source));
  replacements[source] += replacing;
  tracks[source]?.stop(); // Some phones open only one camera at a time.
  try {
    const track = await open(chosen && { deviceId: { exact: chosen } })
      .catch((error) => (chosen && error.code === "no_device" ? open() : Promise.reject(error)));
    tracks[source]?.stop(); // Another may have been opened meanwhile.
    tracks[source] = Object.assign(track, { onended: drawSwitches });
    const turnedOff = source !== "microphone" && kept[`${source}Off`];
    if (turnedOff || (ui.lobby.hidden && session.speaker?.state !== "seated")) track.stop();
  } finally {
    replacements[source] -= replacing;
    useDevice(source);
    listDevices();
  }
  if (source === "microphone") showLevel(new MediaStream([tracks.microphone]));
}

async function listDevices() {
  const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
  for (const [source, select] of Object.entries({ ...LISTS, loudspeaker: ui.audiooutput })) {
    const ofKind = devices.filter(({ kind, deviceId }) => kind === select.id && deviceId);
    const inUse = (isOn(source) && tracks[source].getSettings().deviceId) || kept[select.id];
    select.replaceChildren(...ofKind.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === inUse)));
  }
  ui.audiooutput.parentElement.hidden = ui.audiooutput.length < 2 || !ui.preview.setSinkId;
}

/** A camera is stopped, so that its light goes out. A microphone stays open, so that no first word is lost. */
async function toggle(source) {
  const on = !showsOn(source);
  kept[`${source}Off`] = leftOff[source] = !on;
  if (source !== "microphone") tracks[source]?.stop();
  if (on && !isOn(source)) await turnOn(source);
  else useDevice(source);
}

function useDevice(source) {
  session.speaker?.setTrack(source, isOn(source) ? tracks[source] : null);
  if (source === "camera") ui.preview.srcObject = isOn(source) ? new MediaStream([tracks.camera]) : null;
  drawSwitches();
}

function drawSwitches() {
  ui.noCamera.hidden = isOn("camera");
  for (const button of document.querySelectorAll("[data-source]")) {
    const { source } = button.dataset;
    label(button, SWITCHES[source][Number(showsOn(source))]);
    button.classList.toggle(source === "screen" ? "main" : "off", showsOn(source) === (source === "screen"));
  }
}

function showLevel(stream) {
  const audio = new AudioContext();
  const analyser = audio.createMediaStreamSource(stream).connect(audio.createAnalyser());
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    if (!stream.active) return clearInterval(timer), audio.close();
    if (!ui.level.checkVisibility()) return audio.state === "running" && audio.suspend();
    audio.resume();
    analyser.getFloatTimeDomainData(samples);
    ui.level.value = kept.microphoneOff ? 0 : Math.max(...samples);
  }, LEVEL_MS);
}

const choose = (select, use) => (select.onchange = trying(() => ((kept[select.id] = select.value), use())));
choose(ui.videoinput, () => kept.cameraOff || turnOn("camera"));
choose(ui.audioinput, () => turnOn("microphone"));
choose(ui.audiooutput, () => document.querySelectorAll(".tile video").forEach(useLoudspeaker));
navigator.mediaDevices?.addEventListener("devicechange", listDevices);
if (!navigator.mediaDevices?.getDisplayMedia) document.querySelector("[data-source=screen]")?.remove();
for (const button of document.querySelectorAll("[data-source]")) {
  const { source } = button.dataset;
  const cancelled = (error) => source === "screen" && error.code === "permission_denied";
  const press = () => toggle(source).catch((error) => (cancelled(error) ? flash(explain(error)) : Promise.reject(error)));
  const [off, on] = [trying(press), singly(press)]; // No press to turn a device off is ignored.
  button.onclick = (event) => (showsOn(source) ? off : on)(event);
}
drawSwitches();

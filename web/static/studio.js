// The studio. With the operator's token it starts a room; with a host's or a
// guest's it takes a seat in theirs.

import { Control, HOST, openDevice, Speaker } from "./client/kiteline.js";
import { cell, explain, link, make, remembered, say, show, trying, ui } from "./page.js";

// A show may outlast every node that the page knows.
setInterval(() => cell.renew().catch(() => {}), 10000);

// The top simulcast layer. Listeners get a smaller one if their link needs it.
const CAMERA = { width: 1280, height: 720, frameRate: 30 };
// The feed is no larger than this.
const SCREEN = { width: { max: 1280 }, height: { max: 720 }, frameRate: { max: 15 } };
const CONSTRAINTS = { camera: CAMERA, screen: SCREEN };
// What each device's button says while the device is off, and on.
const SWITCHES = {
  microphone: ["Turn microphone on", "Turn microphone off"],
  camera: ["Turn camera on", "Turn camera off"],
  screen: ["Share screen", "Stop sharing"],
};
const FAREWELLS = {
  left: "You have left your seat.",
  kicked: "The host has removed you from the room.",
  ended: "The show has ended.",
  disconnected: "Your connection was lost for too long, so your seat was freed.",
  empty: "The show has ended, as nobody was connected any more.",
  refused: "You have lost your seat, as this link no longer works.",
  replaced: "Your seat is now used from another device or window.",
  failed: "You could not be connected, so your seat was given back.",
};

// A click this soon after a list has shifted was aimed at whoever was there before.
const AIM_MS = 500;

// The person's choices: microphoneOff, cameraOff and offAir. Also the seat that this tab holds.
const kept = remembered("studio");
let control, speaker, shownError;
const tracks = {}; // by source
const tiles = new Map();
const seatKey = ({ speaker, name = "" }) => `${control.room} ${speaker} ${name}`;
const isHost = () => control.speaker === HOST;
const nameOf = ({ name, speaker }) => name || (speaker === HOST ? "Host" : `Guest ${speaker - HOST}`);

async function openLobby() {
  if (!link.has("token")) throw new Error("this page needs a link from a host. To host a show yourself, run `kiteline pages`");
  control = new Control(cell, link.get("token"));
  ui.go.textContent = "Start the show";
  ui.name.value ||= link.get("name") ?? "";
  // A link that no longer works is refused before the person is asked for a camera.
  if (control.room) warnIfOccupied(await control.show());
  show(ui.lobby);
  await openDevices();
}

/** Says whom the person would put out of the seat, as when a guest's link was passed on. It reports whether that is news. */
function warnIfOccupied(room) {
  const seat = room.state.seats.find((seat) => seat.speaker === control.speaker);
  const occupied = seat !== undefined && kept.seat !== seatKey(seat);
  const news = occupied && ui.occupied.hidden;
  ui.occupied.hidden = !occupied;
  if (occupied) {
    ui.occupied.textContent = `${nameOf(seat)} is already in this link's seat. If that is you on another device, take it over. ` +
      "If not, ask the host for a link of your own: taking the seat would put them out.";
  }
  ui.go.textContent = occupied ? "Take over the seat" : "Take a seat";
  ui.name.placeholder = seat?.name ?? "";
  return news;
}

/** Opens the microphone and the camera, unless they were turned off. If one fails, the other can still be joined with. */
async function openDevices() {
  const failures = [];
  const wanted = ["microphone", "camera"].filter((source) => !kept[`${source}Off`]);
  for (const source of wanted) await turnOn(source).catch((error) => failures.push(error));
  if (failures.length > 0) throw new Error(failures.map(explain).join(" "));
}

async function turnOn(source) {
  const select = { microphone: ui.audioinput, camera: ui.videoinput }[source];
  const chosen = select?.value ? { deviceId: { exact: select.value } } : {};
  tracks[source]?.stop(); // Some phones open only one camera at a time.
  try {
    tracks[source] = await openDevice(source, { ...CONSTRAINTS[source], ...chosen });
    tracks[source].onended = drawDevices;
  } catch (error) {
    if (select) select.value = ""; // The chosen device may be gone, so the next try takes any.
    throw error;
  } finally {
    useDevice(source);
  }
  if (!select) return;
  const devices = await navigator.mediaDevices.enumerateDevices();
  select.replaceChildren(...devices.filter(({ kind }) => kind === select.id).map(({ label, deviceId }) => new Option(label, deviceId)));
  select.value = tracks[source].getSettings().deviceId;
  if (source === "microphone") showLevel(new MediaStream([tracks.microphone]));
}

const isOn = (source) => tracks[source]?.readyState === "live" && !kept[`${source}Off`];

/** A camera is stopped, so that its light goes out. A microphone stays open, so that no first word is lost. */
async function toggle(source) {
  const on = !isOn(source);
  kept[`${source}Off`] = !on;
  if (source !== "microphone") tracks[source]?.stop();
  if (on && !isOn(source)) await turnOn(source);
  else useDevice(source);
}

function useDevice(source) {
  speaker?.setTrack(source, isOn(source) ? tracks[source] : null);
  if (source === "camera") ui.preview.srcObject = isOn(source) ? new MediaStream([tracks.camera]) : null;
  drawDevices();
}

function drawDevices() {
  for (const button of document.querySelectorAll("[data-source]")) {
    const { source } = button.dataset;
    button.textContent = SWITCHES[source][Number(isOn(source))];
    button.classList.toggle("danger", source !== "screen" && !isOn(source));
  }
}

function closeDevices() {
  for (const track of Object.values(tracks)) track.stop();
}

function showLevel(stream) {
  const audio = new AudioContext();
  const analyser = audio.createMediaStreamSource(stream).connect(audio.createAnalyser());
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    if (!stream.active || ui.lobby.hidden) return clearInterval(timer), audio.close();
    audio.resume();
    analyser.getFloatTimeDomainData(samples);
    ui.level.value = kept.microphoneOff ? 0 : Math.max(...samples);
  }, 80);
}

/** Puts a token in the page's link, where a reload and the next seat find it. */
function keepToken(token) {
  link.set("token", token);
  history.replaceState(null, "", `#${link}`);
}

async function takeSeat() {
  // Someone whose devices have all failed is told why again. One who has turned them off may join to listen.
  if (!tracks.microphone && !tracks.camera) await openDevices().catch((error) => tracks.microphone || tracks.camera || Promise.reject(error));
  if (!control.room) {
    // The feed takes the shape of the host's camera, so that one who holds a phone upright fills a viewer's.
    const portrait = ui.preview.videoHeight > ui.preview.videoWidth;
    const { host_token: token } = await control.request("POST", "/v1/rooms", { portrait });
    // From here on the page holds only the host's token, and a reload returns to this room.
    keepToken(token);
    control = new Control(cell, token);
  }
  control.onrenew = keepToken;
  const room = await control.show();
  if (warnIfOccupied(room)) return;
  ui.watch.href = room.watch[0];
  ui.watch.hidden = false;
  speaker = new Speaker(control, new MediaStream(["microphone", "camera"].filter(isOn).map((source) => tracks[source])), { iceServers: room.ice_servers ?? [] });
  speaker.addEventListener("change", draw);
  await speaker.setOffAir(kept.offAir === control.room);
  await speaker.join(ui.name.value.trim());
  for (const element of document.querySelectorAll("[data-host]")) element.hidden = !isHost();
  show(ui.stage);
}

function draw() {
  const { seats, state, error } = speaker;
  if (error !== shownError) say(error && state === "seated" ? `${explain(error)} Trying again…` : "", true);
  shownError = error;
  const own = seats.find(({ self }) => self);
  drawOwnState(own);
  for (const [id, tile] of tiles) {
    if (!seats.some((seat) => seat.speaker === id)) tile.remove(), tiles.delete(id);
  }
  if (state !== "seated") return farewell(state);
  if (own && kept.seat !== seatKey(own)) kept.seat = seatKey(own);
  seats.forEach(drawTile);
  drawAsking();
  drawLayout();
  noteMoves();
  ui.grid.ariaPressed = !seats.some(({ spotlit }) => spotlit) && (speaker.layout.kind ?? "grid") === "grid";
}

const whoMuted = ({ operator, host } = {}) => (operator ? "operator" : host ? "host" : "");

function drawOwnState(own) {
  const muter = whoMuted(own?.mutes);
  ui.onAir.hidden = !speaker.onAir;
  ui.notOnAir.hidden = speaker.onAir || !own;
  ui.notOnAir.textContent = own?.mutedBy ? "OFF AIR" : "NOT CONNECTED";
  // Someone who is muted can still choose to stay off the air once that is lifted.
  ui.mute.textContent = speaker.offAir ? "Go on air" : muter ? "Stay off air" : "Go off air";
  ui.mute.disabled = speaker.offAir && Boolean(muter);
  const notice = [
    muter && `The ${muter} has muted you. When they lift that, you ${speaker.offAir ? "stay off air" : "are seen and heard again"}.`,
    own && speaker.outOfTouch && "The service does not answer, so the seats shown may be out of date. Your own switches still work.",
  ].filter(Boolean).join(" ");
  if (ui.notice.textContent !== notice) ui.notice.textContent = notice; // A screen reader speaks each assignment.
}

/** Where each person's card is, and when it last moved, by speaker. */
let places = new Map();

function noteMoves() {
  const cards = [...ui.tiles.children, ...ui.asking.children];
  places = new Map(cards.map((card) => {
    const [place, before] = [`${card.offsetLeft} ${card.offsetTop}`, places.get(card.speaker)];
    return [card.speaker, { place, movedAt: before && before.place !== place ? performance.now() : before?.movedAt }];
  }));
}

/** Makes the change of a button on someone's card, unless the card has only just come under the pointer. */
function actOn(person, op, event) {
  const byPointer = event.detail > 0;
  if (byPointer && performance.now() - places.get(person.speaker)?.movedAt < AIM_MS) {
    throw new Error("the list moved as you clicked, so nothing was done; click again");
  }
  return control.change(op, person.speaker);
}

function drawTile(seat) {
  const tile = tiles.get(seat.speaker) ?? addTile(seat);
  const [video, note] = [tile.querySelector("video"), tile.querySelector(".row span")];
  if (video.srcObject !== seat.stream) video.srcObject = seat.stream;
  tile.classList.toggle("talking", seat.talking);
  tile.classList.toggle("dark", !seat.showsVideo);
  tile.classList.toggle("screen", seat.video === "screen" && seat.showsVideo && !seat.self);
  video.classList.toggle("mirror", seat.self && seat.video === "camera");
  tile.style.order = seat.seat;
  if (tile.ariaLabel !== nameOf(seat)) {
    tile.ariaLabel = nameOf(seat);
    tile.querySelector(".picture").dataset.initial = [...nameOf(seat)][0];
    tile.querySelector("b").textContent = nameOf(seat) + (seat.self ? " (you)" : "");
  }
  [note.textContent, note.className] =
    seat.disconnected ? [seat.self ? "reconnecting…" : "disconnected", "bad"]
    : seat.mutedBy ? [describeMutes(seat.mutes), "quiet"]
    : !speaker.connected ? ["connecting…", "warn"]
    : seat.late && seat.problems.every(({ reason }) => reason === "late") ? ["too late for the feed: viewers miss them", "bad"]
    : seat.problems.length ? [seat.problems.map(({ media = "media", message }) => `${media} left out: ${message}`).join(". "), "bad"]
    : seat.undecodable ? ["no video: you have no codec in common", "bad"]
    : seat.cannotSeeUs ? ["cannot see you: no codec in common", "warn"]
    : seat.poor ? ["poor link", "warn"]
    : [describe(seat), "quiet"];

  const [spotlight, mute] = tile.querySelectorAll("button");
  spotlight.ariaPressed = seat.spotlit;
  [mute.textContent, mute.dataset.op] = whoMuted(seat.mutes) ? ["Unmute", "unmute"] : ["Mute", "mute"];
  mute.disabled = Boolean(seat.mutes.operator);
}

function describeMutes(mutes) {
  return [whoMuted(mutes) && `muted by the ${whoMuted(mutes)}`, mutes.self && "chose to be off air"].filter(Boolean).join(", ");
}

function describe({ talking, micOff, video, showsVideo }) {
  const picture = video === "screen" ? "sharing a screen" : showsVideo ? "" : video === "off" ? "camera off" : "no video";
  return [micOff ? "microphone off" : talking ? "talking" : "", picture].filter(Boolean).join(", ");
}

function addTile(seat) {
  const tile = ui.tile.content.firstElementChild.cloneNode(true);
  tile.querySelector("video").muted = seat.self;
  tile.speaker = seat.speaker;
  tile.querySelector("[data-host]").hidden = !isHost();
  for (const button of tile.querySelectorAll("button")) {
    button.hidden = seat.self && button.dataset.op !== "spotlight";
    button.onclick = trying((event) => actOn(seat, button.dataset.op, event));
  }
  tiles.set(seat.speaker, tile);
  ui.tiles.append(tile);
  return tile;
}

function drawLayout() {
  if (ui.look.layout === speaker.layout) return; // redrawing would undo a choice that is on its way
  const { kind = "grid", fit = "auto", hide_names } = (ui.look.layout = speaker.layout);
  [ui.layoutKind.value, ui.layoutFit.value, ui.layoutNames.value] = [kind, fit, hide_names ? "hidden" : "shown"];
}

function drawAsking() {
  const asking = isHost() ? speaker.asking : [];
  const key = asking.map((asker) => asker.speaker).join();
  if (ui.asking.dataset.key === key) return; // redrawing would take the focus from a button
  ui.asking.dataset.key = key;
  const answer = (asker, op, textContent, className) =>
    make("button", { textContent, className, onclick: trying((event) => actOn(asker, op, event)) });
  ui.asking.replaceChildren(...asking.map((asker) =>
    make("li", { speaker: asker.speaker }, make("div", { className: "row" }, `${nameOf(asker)} asks for a seat`, answer(asker, "accept", "Accept", "main push"), answer(asker, "kick", "Decline", "")))));
}

function farewell(state) {
  closeDevices();
  if (state === "replaced") kept.seat = undefined;
  ui.why.textContent = FAREWELLS[speaker.reason ?? state];
  ui.detail.textContent = state === "failed" || state === "refused" ? explain(speaker.error) : "";
  ui.again.hidden = !["left", "failed", "replaced"].includes(state);
  if (state === "ended") Object.assign(ui.watch, { search: "?replay", textContent: "Watch the recording" });
  show(ui.over);
}

async function share(purpose, url, token) {
  ui.shared.hidden = false;
  ui.sharedFor.textContent = purpose;
  ui.sharedLink.value = `${url}#token=${token}`;
  ui.sharedLink.select();
  await navigator.clipboard.writeText(ui.sharedLink.value).then(() => say("The link is copied."), () => say("Copy the link below."));
}

ui.enter.onsubmit = trying(async () => {
  ui.go.disabled = true;
  await takeSeat().finally(() => (ui.go.disabled = false));
});
ui.videoinput.onchange = trying(() => kept.cameraOff || turnOn("camera"));
ui.audioinput.onchange = trying(() => turnOn("microphone"));
for (const button of document.querySelectorAll("[data-source]")) {
  button.hidden = button.dataset.source === "screen" && !navigator.mediaDevices?.getDisplayMedia;
  button.onclick = trying(async () => {
    button.disabled = true; // A second click while a device opens would leave one open for good.
    await toggle(button.dataset.source).finally(() => ((button.disabled = false), button.focus()));
  });
}
ui.mute.onclick = trying(() => {
  kept.offAir = speaker.offAir ? undefined : control.room; // The room may not hear of it before a reload.
  return speaker.setOffAir(!speaker.offAir);
});
ui.invite.onclick = trying(async () => share("This link seats one guest", `${location.origin}/studio`, (await control.invite()).token));
ui.share.onclick = trying(async () => share("Viewers with this link can ask for a seat", ui.watch.href, await control.audienceToken()));
ui.grid.onclick = trying(async () => {
  await control.change("spotlight", 0);
  if ((speaker.layout.kind ?? "grid") !== "grid") await control.setLayout({ kind: "grid" });
});
ui.layoutKind.onchange = trying(() => control.setLayout({ kind: ui.layoutKind.value }));
ui.layoutFit.onchange = trying(() => control.setLayout({ fit: ui.layoutFit.value }));
ui.layoutNames.onchange = trying(() => control.setLayout({ hide_names: ui.layoutNames.value === "hidden" }));
ui.plain.onclick = trying(() => control.setLayout({ background: {}, logo: {} }));
for (const input of document.querySelectorAll("[data-image]")) {
  input.onchange = trying(async () => {
    const [file, use] = [input.files[0], input.dataset.image];
    input.value = ""; // The same file may be chosen again.
    if (file) await control.setLayout({ [use]: { ...speaker.layout[use], image: (await control.uploadImage(file)).id } });
  });
}
ui.leave.onclick = trying(() => speaker.leave());
ui.end.onclick = trying(() => confirm("End the show for everyone? The recording stays.") && control.end());
ui.again.onclick = trying(openLobby);
drawDevices();
await trying(openLobby)();

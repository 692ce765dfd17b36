// The studio. With the operator's token it starts a room; with a host's or a
// guest's it takes a seat in theirs.

import { Control, HOST, Speaker } from "./client/kiteline.js";
import { cell, link, make, say, show, trying, ui } from "./page.js";

// One of nine pictures needs no more, and the others must download eight.
const CAMERA = { width: 1280, height: 720, frameRate: 30 };
const FAREWELLS = {
  left: "You have left your seat.",
  kicked: "The host has removed you from the room.",
  ended: "The show has ended.",
  disconnected: "Your connection was lost for too long, so your seat was freed.",
  empty: "The show has ended, as nobody was connected any more.",
  refused: "You have lost your seat, as this link no longer works.",
};

let control, speaker, media;
const tiles = new Map();
const isHost = () => control.speaker === HOST;
const nameOf = ({ name, speaker }) => name || (speaker === HOST ? "Host" : `Guest ${speaker - HOST}`);

async function openLobby() {
  if (!link.has("token")) throw new Error("this page needs a link from a host. To host a show yourself, run `kiteline pages`");
  if (!navigator.mediaDevices) throw new Error("a browser gives the camera only to a page that is served over HTTPS, or from localhost");
  control = new Control(cell.control, link.get("token"));
  ui.go.textContent = control.room ? "Take a seat" : "Start the show";
  ui.name.value ||= link.get("name") ?? "";
  show(ui.lobby);
  await openDevices();
}

async function openDevices() {
  closeDevices();
  const chosen = (select) => (select.value ? { deviceId: { exact: select.value } } : {});
  media = await navigator.mediaDevices.getUserMedia({ video: { ...CAMERA, ...chosen(ui.videoinput) }, audio: chosen(ui.audioinput) });
  ui.preview.srcObject = media;
  const devices = await navigator.mediaDevices.enumerateDevices();
  for (const track of media.getTracks()) {
    const select = ui[`${track.kind}input`];
    select.replaceChildren(...devices.filter(({ kind }) => kind === select.id).map(({ label, deviceId }) => new Option(label, deviceId)));
    select.value = track.getSettings().deviceId;
  }
  showLevel(media);
}

function closeDevices() {
  for (const track of media?.getTracks() ?? []) track.stop();
}

function showLevel(stream) {
  const audio = new AudioContext();
  const analyser = audio.createMediaStreamSource(stream).connect(audio.createAnalyser());
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    if (!stream.active || ui.lobby.hidden) return clearInterval(timer), audio.close();
    audio.resume();
    analyser.getFloatTimeDomainData(samples);
    ui.level.value = Math.max(...samples);
  }, 80);
}

async function takeSeat() {
  if (!media?.active) await openDevices();
  if (!control.room) {
    const { host_token: token } = await control.request("POST", "/v1/rooms", {});
    // From here on the page holds only the host's token, and a reload returns to this room.
    link.set("token", token);
    history.replaceState(null, "", `#${link}`);
    control = new Control(cell.control, token);
  }
  const room = await control.show();
  ui.watch.href = room.watch[0];
  ui.watch.hidden = false;
  speaker = new Speaker(control, media, { iceServers: room.ice_servers ?? [] });
  speaker.addEventListener("change", draw);
  await speaker.join(ui.name.value);
  for (const element of document.querySelectorAll("[data-host]")) element.hidden = !isHost();
  show(ui.stage);
}

function draw() {
  const { seats, state } = speaker;
  const own = seats.find(({ self }) => self);
  ui.onAir.hidden = !own || own.mutedBy !== 0 || own.disconnected || !speaker.relay;
  for (const [id, tile] of tiles) {
    if (!seats.some((seat) => seat.speaker === id)) tile.remove(), tiles.delete(id);
  }
  if (state !== "seated") return farewell(state);
  seats.forEach(drawTile);
  drawAsking();

  const mutedByHost = own?.mutedBy === HOST && !isHost();
  ui.mute.textContent = mutedByHost ? "The host has muted you" : own?.mutedBy ? "Unmute me" : "Mute me";
  ui.mute.disabled = mutedByHost;
  ui.mute.dataset.op = own?.mutedBy ? "unmute" : "mute";
  ui.grid.ariaPressed = !seats.some(({ spotlit }) => spotlit);
}

function drawTile(seat) {
  const tile = tiles.get(seat.speaker) ?? addTile(seat);
  const [video, note] = [tile.querySelector("video"), tile.querySelector("span")];
  if (video.srcObject !== seat.stream) video.srcObject = seat.stream;
  tile.classList.toggle("talking", seat.talking);
  tile.classList.toggle("disconnected", seat.disconnected && !seat.self);
  tile.style.order = seat.seat;
  [note.textContent, note.className] =
    seat.disconnected ? [seat.self ? "reconnecting…" : "disconnected", "bad"]
    : seat.mutedBy ? ["muted", "quiet"]
    : !speaker.relay ? ["connecting…", "warn"]
    : seat.late ? ["too late for the feed: viewers miss them", "bad"]
    : seat.poor ? ["poor link", "warn"]
    : [seat.talking ? "talking" : "", "quiet"];

  const [spotlight, mute] = tile.querySelectorAll("button");
  spotlight.ariaPressed = seat.spotlit;
  [mute.textContent, mute.dataset.op] = seat.mutedBy ? ["Unmute", "unmute"] : ["Mute", "mute"];
}

function addTile(seat) {
  const tile = ui.tile.content.firstElementChild.cloneNode(true);
  const video = tile.querySelector("video");
  video.muted = seat.self;
  video.classList.toggle("mirror", seat.self);
  tile.ariaLabel = nameOf(seat);
  tile.querySelector("b").textContent = nameOf(seat) + (seat.self ? " (you)" : "");
  tile.querySelector("[data-host]").hidden = !isHost();
  for (const button of tile.querySelectorAll("button")) {
    button.hidden = seat.self && button.dataset.op !== "spotlight";
    button.onclick = trying(() => control.change(button.dataset.op, seat.speaker));
  }
  tiles.set(seat.speaker, tile);
  ui.tiles.append(tile);
  return tile;
}

function drawAsking() {
  const asking = isHost() ? speaker.asking : [];
  const key = asking.map((asker) => asker.speaker).join();
  if (ui.asking.dataset.key === key) return; // redrawing would take the focus from a button
  ui.asking.dataset.key = key;
  const answer = (asker, op, textContent, className) => make("button", { textContent, className, onclick: trying(() => control.change(op, asker.speaker)) });
  ui.asking.replaceChildren(...asking.map((asker) =>
    make("li", {}, make("div", { className: "row" }, `${nameOf(asker)} asks for a seat`, answer(asker, "accept", "Accept", "main push"), answer(asker, "kick", "Decline", "")))));
}

function farewell(state) {
  closeDevices();
  ui.why.textContent = FAREWELLS[speaker.reason ?? state];
  ui.again.hidden = state !== "left";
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
ui.videoinput.onchange = ui.audioinput.onchange = trying(openDevices);
ui.mute.onclick = trying(() => control.change(ui.mute.dataset.op));
ui.invite.onclick = trying(async () => share("This link seats one guest", `${location.origin}/studio`, (await control.invite()).token));
ui.share.onclick = trying(async () => share("Viewers with this link can ask for a seat", ui.watch.href, await control.audienceToken()));
ui.grid.onclick = trying(() => control.change("spotlight", 0));
ui.leave.onclick = trying(() => speaker.leave());
ui.end.onclick = trying(() => confirm("End the show for everyone? The recording stays.") && control.end());
ui.again.onclick = trying(openLobby);
await trying(openLobby)();

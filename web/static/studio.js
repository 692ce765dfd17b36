// The studio. With the operator's token it starts a room; with a host's or a guest's it takes a seat in theirs.
// A person goes from the lobby to the stage, and from there to the farewell.

import { Room, Service, Speaker } from "./client/kiteline.js";
import { cell, explain, label, link, say, setText, show, singly, trying, ui } from "./page.js";
import { noteMoves } from "./studio/actions.js";
import { drawAsks } from "./studio/asks.js";
import { closeDevices, ensureDevices, openDevices, ownMedia, recallDevices } from "./studio/devices.js";
import "./studio/downloads.js";
import { drawFeedLink, offerFeed, renewFeedLink } from "./studio/feedlink.js";
import { drawGuests } from "./studio/guests.js";
import { watchForReturn } from "./studio/outage.js";
import { findOwnShow, rememberShow } from "./studio/ownshow.js";
import { drawPanel, whileShown } from "./studio/panel.js";
import { forgetProspect, tellProspect } from "./studio/prospect.js";
import "./studio/rtmp.js";
import { isHost, kept, nameOf, ownRole, session, useToken } from "./studio/session.js";
import { drawTiles, noteMuter, whoMuted } from "./studio/tiles.js";

// A show may outlast every node that the page knows.
setInterval(() => cell.renew().then(renewFeedLink).catch(() => {}), 10000);

const FAREWELLS = {
  left: "You have left your seat.",
  kicked: "The host or a moderator has removed you from the room.",
  banned: "You have been banned from this room.",
  ended: "The show has ended.",
  disconnected: "Your connection was lost for too long, so your seat was freed.",
  empty: "The show has ended, as nobody was connected any more.",
  refused: "This link no longer works.",
  replaced: "Your seat is now used from another device or window.",
  failed: "You could not be connected, so your seat was given back.",
};
const SHUT_OUT = { ended: "ended", not_found: "ended", not_invited: "kicked", banned: "banned" };
const TRYING_AGAIN = "Trying again…";
const GOES_ON = "The show goes on without you until you end it, or nobody is left in it.";

let shownError;
/** Ends the signaling that we follow without a seat. */
let following = new AbortController();
const seatKey = ({ speaker, name = "" }) => `${session.control.room} ${speaker} ${name}`;

async function openLobby() {
  if (!link.has("token")) throw new Error("this page needs a link from a host. To host a show yourself, run `kiteline pages`");
  following.abort();
  forgetProspect();
  useToken(link.get("token"));
  const { room: id, speaker, user } = session.control;
  const ownName = kept.seat?.startsWith(seatKey({ speaker })) && kept.seat.slice(seatKey({ speaker }).length);
  ui.name.value = user?.name || ui.name.value || ownName || (link.get("name") ?? "");
  ui.name.readOnly = Boolean(user?.name);
  ui.terms.hidden = Boolean(id);
  if (!id) await offerToHost();
  // A link that no longer works is refused before the person is asked for a camera.
  else if (!(await lookAtRoom())) return;
  clearStage();
  ui.lobbyDevices.append(ui.choices);
  show(ui.lobby);
  ui.name.select();
  recallDevices(session.room.seatOf(speaker));
  await openDevices();
}

/** Offers the operator a new show, and the way back to one of theirs that is still live. */
async function offerToHost() {
  const token = await findOwnShow(link.get("token"));
  ui.welcome.textContent = token ? "Your show is still live" : "Host a show";
  ui.go.textContent = token ? "Start another show" : "Start the show";
  ui.resume.hidden = !token;
  ui.go.classList.toggle("main", !token);
  ui.resume.onclick = singly(() => (useToken(token), openLobby()));
}

/** Returns the room, or the farewell for someone who cannot join it any more. */
const readRoom = () => session.control.show().then(
  (detail) => (detail.state.ended ? "ended" : detail),
  (error) => SHUT_OUT[error.code] ?? Promise.reject(error),
);

/** Returns the refusal that a former host's link gets outside the browser that has its role. In that browser, this claims the role. */
const whyRoleIsDenied = () => session.control.bans().then(() => undefined, (error) => error.code === "unauthorized" && error);

/** Tells the person what they are about to join, and returns that room, unless they cannot. */
async function lookAtRoom() {
  const { control } = session;
  const detail = await readRoom();
  if (typeof detail === "string") {
    // Only the last host may list the tracks.
    session.room.host = await control.tracks().then(() => control.speaker, () => 0);
    return farewell(detail);
  }
  kept.wholeTracks = { [detail.id]: Boolean(detail.whole_tracks) };
  [session.room, session.private] = [new Room(), Boolean(detail.private)];
  session.room.hear({ seats: detail.state });
  const denial = ownRole() !== "guest" && (await whyRoleIsDenied());
  if (denial) return farewell("refused", undefined, denial);
  ui.manage.hidden = ownRole() === "guest";
  ui.welcome.textContent = "Ready to join?";
  ui.resume.hidden = true;
  ui.go.classList.add("main");
  tellProspect(detail.state, control.speaker);
  warnIfOccupied(session.room.seatOf(control.speaker));
  return detail;
}

/** Says whom the person would put out of the seat, as when a guest's link was passed on. */
function warnIfOccupied(seat) {
  const occupied = seat !== undefined && kept.seat !== seatKey(seat);
  ui.occupied.hidden = !occupied;
  if (occupied) {
    ui.occupied.textContent = `${nameOf(seat)} is already in this link's seat. If that is you on another device, take it over. ` +
      "If not, ask the host for a link of your own: taking the seat would put them out.";
  }
  ui.go.textContent = occupied ? "Take over the seat" : "Take a seat";
  ui.name.placeholder = seat?.name ?? "";
}

async function openRoom() {
  const { id, host_token } = await new Service(cell, link.get("token")).openRoom({
    // The feed takes the shape of the host's camera, so that one who holds a phone upright fills a viewer's.
    portrait: ui.preview.videoHeight > ui.preview.videoWidth,
    rehearsal: ui.rehearse.checked || undefined,
    private: ui.isPrivate.checked || undefined,
    whole_tracks: ui.wholeTracks.checked,
  });
  // From here on the page holds only the host's token, and a reload returns to this room.
  useToken(host_token);
  rememberShow(id);
  ui.terms.hidden = true;
}

async function takeSeat() {
  const name = ui.name.value.trim();
  if (ui.name.value && !name) throw new Error("a name needs more than spaces");
  await ensureDevices();
  if (!session.control.room) await openRoom();
  const warned = !ui.occupied.hidden;
  const detail = await lookAtRoom();
  if (!detail || (!warned && !ui.occupied.hidden) || !tellProspect(detail.state, session.control.speaker)) return;
  const speaker = new Speaker(session.control, ownMedia(), { iceServers: detail.ice_servers ?? [] });
  session.speaker = speaker;
  speaker.on("change", () => session.speaker === speaker && followSpeaker(speaker));
  speaker.on("event", ({ detail }) => noteMuter(detail));
  speaker.on("namerefused", ({ detail }) => say(`${explain(detail)} Your seat keeps the name that it had.`, true));
  await speaker.setOffAir(kept.offAir === detail.id);
  await speaker.join(name, { sites: detail.sites });
  if (speaker.state === "seated") openStage();
}

function followSpeaker({ room, state, reason, error }) {
  if (room.seats.length) session.room = room;
  const retrying = error && state === "seated";
  if (error !== shownError && retrying) say(`${explain(error)} ${TRYING_AGAIN}`, true);
  if (!retrying && ui.status.textContent.endsWith(TRYING_AGAIN)) say("");
  shownError = error;
  if (state === "seated") draw();
  else farewell(state, reason, error);
}

/** Follows the room without a seat, until that ends or we are put out of it. */
function followRoom(changed) {
  const [room, { signal }] = [new Room(), (following = new AbortController())];
  let reason;
  session.speaker = undefined;
  room.on("event", ({ detail }) => (noteMuter(detail), (reason = detail.reason)));
  room.on("change", () => room.seats.length && ((session.room = room), changed()));
  room.follow(session.control, signal).then(
    () => signal.aborted || farewell(room.ended ? "ended" : "kicked", reason),
    (error) => signal.aborted || farewell(error.code === "ended" ? "ended" : "refused", undefined, error),
  );
}

function openStage() {
  ui.panelDevices.append(ui.choices);
  ui.downloading.append(ui.downloads);
  draw();
  show(ui.stage);
  offerFeed("Watch the feed");
}

function draw() {
  const { speaker, room } = session;
  const seats = speaker?.seats ?? room.occupants;
  drawOwnState(seats.find(({ self }) => self));
  ui.goLive.hidden = !isHost() || !room.rehearsal;
  ui.end.hidden = !isHost();
  ui.audience.hidden = room.rehearsal;
  setText(ui.viewers, room.viewers.toLocaleString());
  drawPanel();
  drawFeedLink();
  drawGuests();
  drawAsks();
  drawTiles(seats);
  noteMoves(ui.stage.querySelectorAll(".tile, #asking li"));
}

function drawOwnState(own) {
  const { speaker, room } = session;
  const muter = whoMuted(own);
  if (own && kept.seat !== seatKey(own)) kept.seat = seatKey(own);
  ui.onAir.hidden = !speaker?.onAir;
  setText(ui.notOnAir, speaker?.onAir ? "" : whyNotOnAir(own));
  ui.notOnAir.hidden = !ui.notOnAir.textContent;
  // Someone who is muted can still choose to stay off the air once that is lifted.
  label(ui.mute, speaker?.offAir ? "Go on air" : muter ? "Stay off air" : "Go off air");
  ui.mute.classList.toggle("off", Boolean(speaker?.offAir));
  ui.mute.disabled = Boolean(speaker?.offAir && muter);
  const afterMute = speaker?.offAir ? "stay off air" : "are seen and heard again";
  setText(ui.notice, [
    muter && `${muter[0].toUpperCase()}${muter.slice(1)} has muted you. When that is lifted, you ${afterMute}.`,
    own?.videoMuted && "The host or a moderator has hidden your video. It shows again when they allow it, unless you turn it off.",
    own?.backstage && "You are backstage. Only the host, the moderators and others backstage see and hear you.",
    room.rehearsal && "This is a rehearsal. Nothing is shown or recorded until the show goes live.",
    own && speaker.outOfTouch && "The service does not answer, so the seats shown may be out of date. Your own switches still work.",
  ].filter(Boolean).join(" "));
}

function whyNotOnAir(own) {
  const { speaker, room } = session;
  if (!speaker) return room.rehearsal ? "REHEARSAL" : "NO SEAT";
  if (!own) return "";
  if (own.mutedBy) return "OFF AIR";
  if (!speaker.connected || own.disconnected) return "NOT CONNECTED";
  return own.backstage ? "BACKSTAGE" : "REHEARSAL";
}

function clearStage() {
  session.speaker = undefined;
  drawTiles([]);
  for (const element of [ui.onAir, ui.notOnAir, ui.audience, ui.goLive, ui.end]) element.hidden = true;
}

function farewell(state, reason, error) {
  const mayReturn = ["left", "failed", "replaced"].includes(state);
  const drawDetail = () => {
    ui.end.hidden = !mayReturn || !isHost();
    setText(ui.detail, [["failed", "refused"].includes(state) && explain(error), !ui.end.hidden && GOES_ON].filter(Boolean).join(" "));
    ui.keepsakes.hidden = !isHost() || state === "refused";
  };
  following.abort();
  closeDevices();
  clearStage();
  if (state === "replaced") kept.seat = undefined;
  if (mayReturn && isHost()) followRoom(drawDetail);
  if (state === "ended") offerFeed(session.room.rehearsal ? undefined : "Watch the recording");
  ui.why.textContent = FAREWELLS[reason ?? state];
  ui.again.hidden = !mayReturn;
  ui.keepsakes.append(ui.downloads);
  drawDetail();
  show(ui.over);
}

whileShown(ui.enter, async () => {
  if (!session.control.room) return;
  const detail = await readRoom().catch(() => undefined); // A press reads it again, and says what is wrong.
  if (!detail || ui.lobby.hidden || ui.go.disabled) return;
  if (typeof detail === "string") await lookAtRoom();
  else tellProspect(detail.state, session.control.speaker);
});
ui.enter.onsubmit = singly(async () => {
  ui.go.disabled = true;
  await takeSeat().finally(() => (ui.go.disabled = false));
});
ui.manage.onclick = trying(() => {
  closeDevices();
  followRoom(draw);
  openStage();
});
ui.mute.onclick = trying(() => {
  const { speaker, control } = session;
  kept.offAir = speaker.offAir ? undefined : control.room; // The room may not hear of it before a reload.
  return speaker.setOffAir(!speaker.offAir);
});
ui.goLive.onclick = singly(() => session.control.goLive());
ui.leave.onclick = trying(() => (session.speaker ? session.speaker.leave() : openLobby()));
ui.end.onclick = singly(() => confirm("End the show for everyone? Any recording stays.") && session.control.end());
ui.again.onclick = singly(openLobby);
// If the service was out of reach from the start, the page is still empty.
watchForReturn(() => [ui.lobby, ui.stage, ui.over].every(({ hidden }) => hidden) && trying(openLobby)());
await trying(openLobby)();

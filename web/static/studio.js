// The studio. With the operator's token it starts a room; with a host's or a guest's it takes a seat in theirs.
// A person goes from the lobby to the stage, and from there to the farewell.

import { Room, Service, Speaker } from "./client/kiteline.js";
import { cell, explain, label, link, say, setText, show, singly, trying, ui } from "./page.js";
import { noteMoves } from "./studio/actions.js";
import { drawAsks } from "./studio/asks.js";
import { closeDevices, hasOpenedAny, openDevices, ownMedia, recallDevices } from "./studio/devices.js";
import { rememberNames } from "./studio/downloads.js";
import { drawPanel, whileShown } from "./studio/panel.js";
import { forgetProspect, tellProspect } from "./studio/prospect.js";
import "./studio/rtmp.js";
import { isHost, kept, nameOf, ownRole, session, useToken, viewersLinks } from "./studio/session.js";
import { drawTiles, whoMuted } from "./studio/tiles.js";

// A show may outlast every node that the page knows.
setInterval(() => cell.renew().catch(() => {}), 10000);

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
  const ownName = kept.seat?.startsWith(seatKey({ speaker })) && kept.names?.[`${id} ${speaker}`];
  ui.name.value = user?.name || ui.name.value || ownName || (link.get("name") ?? "");
  ui.name.readOnly = Boolean(user?.name);
  ui.terms.hidden = Boolean(id);
  if (!id) [ui.welcome.textContent, ui.go.textContent] = ["Host a show", "Start the show"];
  // A link that no longer works is refused before the person is asked for a camera.
  else if (!(await lookAtRoom())) return;
  clearStage();
  ui.lobbyDevices.append(ui.choices);
  show(ui.lobby);
  ui.name.select();
  recallDevices(session.room.seatOf(speaker));
  await openDevices();
}

/** Returns the room, or the farewell for someone who cannot join it any more. */
const readRoom = () => session.control.show().then(
  (detail) => (detail.state.ended ? "ended" : detail),
  (error) => SHUT_OUT[error.code] ?? Promise.reject(error),
);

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
  ui.manage.hidden = ownRole() === "guest";
  ui.welcome.textContent = "Ready to join?";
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
  const { host_token } = await new Service(cell, link.get("token")).openRoom({
    // The feed takes the shape of the host's camera, so that one who holds a phone upright fills a viewer's.
    portrait: ui.preview.videoHeight > ui.preview.videoWidth,
    rehearsal: ui.rehearse.checked || undefined,
    private: ui.isPrivate.checked || undefined,
    whole_tracks: ui.wholeTracks.checked,
  });
  // From here on the page holds only the host's token, and a reload returns to this room.
  useToken(host_token);
  ui.terms.hidden = true;
}

async function takeSeat() {
  const name = ui.name.value.trim();
  if (ui.name.value && !name) throw new Error("a name needs more than spaces");
  // Someone whose devices have all failed is told why again. One who has turned them off may join to listen.
  if (!hasOpenedAny()) await openDevices().catch((error) => hasOpenedAny() || Promise.reject(error));
  if (!session.control.room) await openRoom();
  const warned = !ui.occupied.hidden;
  const detail = await lookAtRoom();
  if (!detail || (!warned && !ui.occupied.hidden) || !tellProspect(detail.state, session.control.speaker)) return;
  const speaker = new Speaker(session.control, ownMedia(), { iceServers: detail.ice_servers ?? [] });
  session.speaker = speaker;
  speaker.on("change", () => session.speaker === speaker && followSpeaker(speaker));
  await speaker.setOffAir(kept.offAir === detail.id);
  await speaker.join(name, { sites: detail.sites });
  if (speaker.state === "seated") openStage();
}

function followSpeaker({ room, state, reason, error }) {
  if (room.seats.length) session.room = room;
  if (error !== shownError) say(error && state === "seated" ? `${explain(error)} Trying again…` : "", true);
  shownError = error;
  if (state === "seated") draw();
  else farewell(state, reason, error);
}

/** Follows the room without a seat, until that ends or we are put out of it. */
function followRoom(changed) {
  const [room, { signal }] = [new Room(), (following = new AbortController())];
  let reason;
  session.speaker = undefined;
  room.on("event", ({ detail }) => (reason = detail.reason));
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

/** A guest of a private room has no link to give themselves. */
async function offerFeed(words) {
  const links = await (isHost() || !session.private ? viewersLinks().catch(() => {}) : undefined);
  ui.watch.hidden = !links;
  if (links) label(Object.assign(ui.watch, { href: links.watch }), words);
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
  drawAsks();
  drawTiles(seats);
  noteMoves(ui.stage.querySelectorAll(".tile, #asking li"));
  rememberNames(seats);
}

function drawOwnState(own) {
  const { speaker, room } = session;
  const muter = whoMuted(own?.mutes);
  if (own && kept.seat !== seatKey(own)) kept.seat = seatKey(own);
  ui.onAir.hidden = !speaker?.onAir;
  setText(ui.notOnAir, speaker?.onAir ? "" : whyNotOnAir(own));
  ui.notOnAir.hidden = !ui.notOnAir.textContent;
  // Someone who is muted can still choose to stay off the air once that is lifted.
  label(ui.mute, speaker?.offAir ? "Go on air" : muter ? "Stay off air" : "Go off air");
  ui.mute.classList.toggle("off", Boolean(speaker?.offAir));
  ui.mute.disabled = Boolean(speaker?.offAir && muter);
  setText(ui.notice, [
    muter && `The ${muter} has muted you. When they lift that, you ${speaker.offAir ? "stay off air" : "are seen and heard again"}.`,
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
  if (state === "ended" && session.room.rehearsal) ui.watch.hidden = true;
  else if (state === "ended") offerFeed("Watch the recording");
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
await trying(openLobby)();

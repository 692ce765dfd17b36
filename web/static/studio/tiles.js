// The speakers' tiles, on stage and backstage, and the dialog about one speaker.

import { copy, label, make, redraw, setText, singly, trying, ui } from "../page.js";
import { actOn, checkAim, opsFor, WORDS } from "./actions.js";
import { useLoudspeaker } from "./devices.js";
import { isEncoder, refreshGuests } from "./guests.js";
import { isHost, nameOf, ownRole, session, studioLink } from "./session.js";

const GAP_PX = 8;
// A shared screen gets this much of the stage's height.
const LEAD_SHARE = 0.72;
// A camera fills its tile unless their shapes differ by more than this factor.
const MOST_CROP = 2;
// Beyond either of these a link loses its third bar.
const GOOD_LINK = { loss: 0.02, roundTripMs: 250 };

const tiles = new Map(); // by speaker
/** The speaker whom the dialog is about. */
let chosen;

/** Who last muted each speaker on the host's side, if this page heard of it. A seat does not say whether that was a moderator. */
const muters = new Map();

/** @param {import("../client/api.js").SeatEvent} event */
export function noteMuter({ op, speaker, by, operator }) {
  if (op === "mute" && by !== speaker && !operator) muters.set(speaker, by);
}

/** Returns who other than the speaker keeps a seat off the air, or "". */
export function whoMuted({ speaker, mutes = {} } = {}) {
  if (mutes.operator) return "the operator";
  if (!mutes.host) return "";
  return { host: "the host", moderator: "a moderator" }[session.room.roleOf(muters.get(speaker))] ?? "the host or a moderator";
}

export function drawTiles(everyone) {
  const getsBackstage = ownRole() !== "guest" || everyone.some(({ self, backstage }) => self && backstage);
  const seats = everyone.filter(({ backstage }) => getsBackstage || !backstage);
  for (const [speaker, tile] of tiles) {
    if (!seats.some((seat) => seat.speaker === speaker)) tile.remove(), tiles.delete(speaker);
  }
  const lead = seats.find((seat) => seat.video === "screen" && seat.showsVideo && !seat.self && !seat.backstage);
  for (const seat of seats) drawTile(seat, seat === lead);
  ui.wings.hidden = ui.backstage.children.length === 0;
  fitTiles();
  if (ui.person.open) drawPerson();
}

/** Sizes the tiles in whichever number of columns shows a face largest. */
function fitTiles() {
  const count = ui.tiles.querySelectorAll(".tile:not(.lead)").length;
  const [across, whole] = [ui.tiles.clientWidth - 1, ui.tiles.clientHeight - 1];
  const leadHeight = ui.tiles.querySelector(".lead") ? Math.min(count ? LEAD_SHARE * whole : whole, across) : -GAP_PX;
  const share = (length, parts) => (length + GAP_PX) / parts - GAP_PX;
  const down = whole - leadHeight - GAP_PX;
  const sizes = Array.from({ length: count }, (_, i) => [share(across, i + 1), share(down, Math.ceil(count / (i + 1)))]);
  const face = ([width, height]) => Math.min(width * (across > whole ? 0.75 : 1), height);
  const [width, height] = sizes.reduce((best, size) => (face(size) > face(best) ? size : best), [0, 0]);
  const [widest, tallest] = [(height * 16) / 9, across > whole ? width : (width * 16) / 9];
  const lengths = { "--width": Math.min(width, widest), "--height": Math.min(height, tallest), "--lead-height": leadHeight };
  for (const [name, length] of Object.entries(lengths)) ui.tiles.style.setProperty(name, `${Math.floor(length)}px`);
}

function drawTile(seat, lead) {
  const tile = Object.assign(tiles.get(seat.speaker) ?? addTile(seat), { seat });
  const [picture, video, name, role, bars, note] = tile.querySelectorAll(".picture, video, b, .badge, .bars, p");
  const list = seat.backstage ? ui.backstage : ui.tiles;
  if (tile.parentElement !== list) {
    const focused = tile.contains(document.activeElement);
    list.insertBefore(tile, [...list.children].find((other) => other.seat.seat > seat.seat) ?? null);
    if (focused) tile.querySelector("[aria-haspopup]").focus();
  }
  if (video.srcObject !== (seat.stream ?? null)) video.srcObject = seat.stream ?? null;
  video.classList.toggle("mirror", Boolean(seat.self) && seat.video === "camera");
  const misfit = (video.videoWidth / video.videoHeight) * (tile.clientHeight / tile.clientWidth);
  const filled = seat.video === "camera" && Math.max(misfit, 1 / misfit) < MOST_CROP;
  const looks = { lead, filled, talking: seat.talking, dark: !seat.showsVideo };
  for (const [look, has] of Object.entries(looks)) tile.classList.toggle(look, Boolean(has));
  if (tile.ariaLabel !== nameOf(seat)) [tile.ariaLabel, picture.dataset.initial] = [nameOf(seat), [...nameOf(seat)][0]];
  setText(name, nameOf(seat) + (seat.self ? " (you)" : ""));
  setText(role, seat.role);
  role.hidden = seat.role === "guest";

  const [words, tone] = describe(seat);
  setText(note, words);
  note.className = tone;
  const link = describeLink(seat);
  Object.assign(bars, { hidden: !link, className: `bars ${link?.tone}`, title: link?.words ?? "" });
  bars.style.setProperty("--bars", link?.bars);
  drawTools(tile, seat);
}

function drawTools(tile, seat) {
  const ops = opsFor(seat);
  const [, spotlight, mute] = tile.querySelectorAll("button");
  spotlight.ariaPressed = seat.spotlit;
  mute.dataset.op = seat.mutes.host ? "unmute" : "mute";
  mute.classList.toggle("off", Boolean(seat.mutes.host));
  for (const button of tile.querySelectorAll("[data-op]")) {
    button.hidden = !ops.includes(button.dataset.op);
    label(button, WORDS[button.dataset.op]);
  }
}

function addTile({ speaker, self }) {
  const tile = ui.tile.content.firstElementChild.cloneNode(true);
  document.adoptNode(tile);
  useLoudspeaker(Object.assign(tile.querySelector("video"), { muted: self }));
  tile.style.setProperty("--hue", 85 + 137 * speaker);
  for (const button of tile.querySelectorAll("button")) {
    button.onclick = trying((event) => {
      checkAim(event);
      if (button.dataset.op) return actOn(tile.seat, button.dataset.op);
      chosen = speaker;
      drawPerson();
      ui.person.showModal();
      // An encoder takes a seat over with no event.
      if (isHost()) refreshGuests().then(() => ui.person.open && drawPerson());
    });
  }
  tiles.set(speaker, tile);
  return tile;
}

/** Returns the words under a tile, and their class. */
function describe(seat) {
  const { problems, mutes } = seat;
  const list = (...parts) => parts.filter(Boolean).join(", ");
  if (seat.disconnected) return [seat.self ? "reconnecting…" : "disconnected", "bad"];
  const muted = list(whoMuted(seat) && `muted by ${whoMuted(seat)}`, mutes.self && "chose to be off air");
  if (muted) return [muted, "warn"];
  if (session.speaker?.connected === false) return ["connecting…", "warn"];
  if (problems.some(({ reason }) => reason !== "late")) {
    return [problems.map(({ media = "media", message }) => `${media} left out: ${message}`).join(". "), "bad"];
  }
  if (problems.length) return ["too late for the feed: viewers miss them", "bad"];
  if (seat.undecodable) return ["no video: you have no codec in common", "bad"];
  if (seat.cannotSeeUs) return ["cannot see you: no codec in common", "warn"];
  const picture = seat.videoMuted ? "video hidden" : { screen: "sharing a screen", off: !seat.showsVideo && "camera off" }[seat.video];
  const sound = seat.micOff ? "microphone off" : seat.talking && "talking";
  return [list(sound, picture ?? (seat.showsVideo === false && "no video"), seat.poor && "poor link"), seat.poor ? "warn" : "quiet"];
}

/** Only someone with a seat gets the others' media, and so knows their links. */
function describeLink({ link, poor, late, disconnected, mutedBy, self }) {
  if (disconnected || session.speaker?.connected === false) return { bars: 0, tone: "bad", words: "No connection" };
  if (!link || (mutedBy && !self)) return undefined;
  const fair = link.loss > GOOD_LINK.loss || link.roundTripMs > GOOD_LINK.roundTripMs;
  const [bars, tone, verdict] = poor || late ? [1, "bad", "Poor"] : fair ? [2, "warn", "Fair"] : [3, "good", "Good"];
  const roundTrip = link.roundTripMs ? `, round trip ${Math.ceil(link.roundTripMs)} ms` : "";
  const figures = `${10 * Math.round(link.kbps / 10)} kbit/s, ${Math.round(100 * link.loss)}% lost${roundTrip}`;
  return { bars, tone, words: `${verdict} link: ${figures}` };
}

function drawPerson() {
  const seat = tiles.get(chosen)?.seat;
  if (!seat) return ui.person.close();
  const action = (words, act, className = "") =>
    make("button", { key: `${chosen} ${words}`, type: "button", className, onclick: singly(() => (ui.person.close(), act())) }, words);
  const copyLink = async () => copy(studioLink(await session.control.speakerToken(seat.speaker)), "Their link");
  setText(ui.personName, nameOf(seat));
  const facts = [isEncoder(seat.speaker) && "An encoder", seat.user && `User ${seat.user.id}`, describeLink(seat)?.words];
  setText(ui.personFacts, facts.filter(Boolean).join(" · "));
  const ops = opsFor(seat, isEncoder(seat.speaker));
  redraw(ui.personActions, [
    ...(isHost() && seat.role !== "host" ? [action("Copy their link", copyLink)] : []),
    ...ops.map((op) => action(WORDS[op], () => actOn(seat, op), ["kick", "ban"].includes(op) ? "danger" : "")),
  ]);
}

new ResizeObserver(fitTiles).observe(ui.tiles);

// Plays the room that the page's path names: live, or with ?replay from its start. A private room's link has a viewer's
// token as #viewer=. One that holds an audience's token as #token= also lets the viewer ask for a seat.

import { Player } from "./client/player.js";
import { base, cell, explain, link, persistently, rescueFocus, say, setText, ui } from "./page.js";
import { downloadsRecording } from "./recording.js";

const BADGES = {
  connecting: "CONNECTING",
  early: "NOT LIVE YET",
  live: "LIVE",
  paused: "PAUSED",
  rewound: "REPLAY",
  waiting: "WAITING FOR THE FEED",
  ended: "ENDED",
};
const DRAW_MS = 250;
const COUNT_MS = 5000;
const REWIND_S = 10;
// A viewer who is closer than this to the end of the show is told of the end as the picture gets there.
const LAST_S = 4;

const room = location.pathname.split("/").pop();
// A control node serves this page too, but no feed.
const isAtControl = () => [...cell.control, ...cell.fallback].includes(base);
const knownEdges = () => [...new Set(isAtControl() ? cell.edges : [base, ...cell.edges])];
await persistently(async () => knownEdges().length > 0 || cell.renew().then(() => Promise.reject(new Error("no edge is known"))));
const replay = new URLSearchParams(location.search).has("replay");
const player = new Player(ui.feed, knownEdges(), room, { replay, token: link.get("viewer") ?? undefined });
let [stageIsEmpty, mayAsk, counting] = [false, false, false];

/** Returns why there is no picture, if there is none. */
function curtain() {
  if (player.unreachable) return "The feed cannot be reached. Trying again…";
  if (player.state === "early") return "The show has not started yet. It will play here when it does.";
  if (!player.playlist) return "Connecting…";
  if (player.rendition?.video === false) return "Your connection is too slow for the picture. It will come back when that improves.";
  if (ui.feed.ended) return "The show has ended.";
  return stageIsEmpty ? "Nobody is on stage just now." : "";
}

function behind() {
  const seconds = player.state === "ended" ? NaN : player.delay;
  if (isNaN(seconds) || !ui.feed.readyState) return "";
  return seconds < 600 ? `${seconds.toFixed(1)} s behind` : `${Math.round(seconds / 60)} min behind`;
}

/** The curtain tells of the end only when the picture has got there, which is long after for a viewer who has rewound or paused. */
function endNotice() {
  if (player.state !== "ended" || ui.feed.ended) return "";
  const isBehind = ui.feed.paused || ui.feed.duration - ui.feed.currentTime > LAST_S;
  return isBehind || ui.over.textContent ? "The show has ended. This is its recording." : "";
}

function draw() {
  const { state, playlist } = player;
  ui.badge.hidden = false;
  ui.badge.classList.toggle("live", state === "live");
  setText(ui.badge, BADGES[state]);
  setText(ui.behind, behind());
  setText(ui.curtain, curtain());
  setText(ui.over, endNotice());
  ui.curtain.classList.toggle("drawn", ui.feed.ended || player.unreachable);
  ui.unmute.hidden = !ui.feed.muted || ui.feed.paused;
  ui.transport.hidden = !playlist;
  ui.feed.toggleAttribute("controls", Boolean(playlist));
  ui.rewind.hidden = !Player.supported && !Number.isFinite(ui.feed.duration); // Such a browser has only the last seconds.
  ui.toLive.hidden = state !== "rewound" && state !== "paused";
  ui.recording.href = player.url("recording.mp4");
  ui.ask.hidden = !mayAsk || state === "ended";
  if (state === "ended") ui.audience.hidden = true;
  else if (playlist && !counting) countViewers();
  rescueFocus(ui.feed);
}

async function countViewers() {
  counting = true;
  const count = await player.viewers().catch(() => 0);
  ui.audience.hidden = !count;
  setText(ui.viewers, count.toLocaleString());
  setTimeout(() => (counting = false), COUNT_MS);
}

function playFrom(seconds) {
  ui.feed.currentTime = Math.max(0, seconds);
  ui.feed.play().catch(() => {}); // A later seek or pause has overtaken it.
}

// The picture's own text cannot be read aloud.
player.timeline.on("tiles", ({ detail: { tiles } }) => {
  const names = tiles.map(({ name }) => name).filter(Boolean);
  ui.feed.ariaDescription = names.length ? `On air: ${names.join(", ")}` : "";
  stageIsEmpty = tiles.length === 0;
});
downloadsRecording(ui.recording, () => player.urls("recording.mp4"));
ui.unmute.onclick = () => ((ui.feed.muted = false), ui.feed.focus());
ui.rewind.onclick = () => playFrom(ui.feed.currentTime - REWIND_S);
ui.toStart.onclick = () => {
  if (Player.supported) return playFrom(0);
  // A browser that plays the live feed by itself has only its last seconds.
  history.replaceState(null, "", `?replay${location.hash}`);
  location.reload();
};
ui.toLive.onclick = () => (player.goLive(), ui.transport.focus()); // A second press of Enter must not reach another button.
if (link.has("token")) {
  import("./ask.js").then(() => (mayAsk = true), () => say("Asking for a seat did not load. Reload the page to ask.", true));
}

// A player that waits for the feed fires no events, so this goes by the clock.
const timer = setInterval(draw, DRAW_MS);
player.play().catch((error) => {
  clearInterval(timer);
  player.stop();
  for (const element of [ui.badge, ui.behind, ui.audience, ui.unmute, ui.transport, ui.ask, ui.over, ui.feed]) element.hidden = true;
  const uninvited = error.code === "unauthorized" && !link.has("viewer");
  const gone = error.code === "not_found" && "There is no such show. It was called off or deleted, or this link is not complete.";
  ui.curtain.textContent = uninvited ? "This show is private. Ask its host for a link." : gone || explain(error);
  rescueFocus(ui.curtain);
});

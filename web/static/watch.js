// Plays the room that the page's path names: live, or with ?replay from its start.
// A link that holds the room's audience token also lets the viewer ask for a seat.

import { Player } from "./client/player.js";
import { cell, explain, link, remembered, say, trying, ui } from "./page.js";

const room = location.pathname.split("/").pop();
const replay = new URLSearchParams(location.search).has("replay");

// A control node serves this page too, but no feed.
const edges = [...new Set(cell.control.includes(location.origin) ? cell.edges : [location.origin, ...cell.edges])];

const BADGES = { connecting: "CONNECTING", live: "LIVE", paused: "PAUSED", rewound: "REPLAY", waiting: "WAITING FOR THE FEED", ended: "ENDED" };
const BADGE_MS = 250;

const UNREACHABLE = "The feed cannot be reached. Trying again…";
const SOUND_ONLY = "Your connection is too slow for the picture. It will come back when that improves.";

// Plays the live end of the feed, or a replay from its start.
async function play() {
  const player = new Player(ui.feed, edges, room, { replay });
  const began = performance.now();
  let trouble = "";
  // The picture's own text cannot be read aloud.
  player.timeline.addEventListener("tiles", () => {
    const names = player.timeline.tiles.map(({ name }) => name).filter(Boolean);
    ui.feed.ariaDescription = names.length ? `On air: ${names.join(", ")}` : "";
  });

  function draw() {
    const was = trouble;
    trouble = player.unreachable ? UNREACHABLE : player.rendition?.video === false ? SOUND_ONLY : "";
    if (trouble && ui.status.textContent !== trouble && (trouble !== was || !kept.ask)) say(trouble, true);
    if (was && !trouble) sayIfMuted();
    if (!player.playlist) return;
    const live = !player.playlist.ended;
    ui.other.hidden = replay && !live;
    ui.ask.hidden = !live || !link.has("token");
    Object.assign(ui.badge, { hidden: false, textContent: BADGES[player.state] });
    ui.badge.classList.toggle("live", ui.badge.textContent === "LIVE");
    ui.behind.textContent = live && !replay && ui.feed.readyState ? `${((Date.now() - player.capturedAt) / 1000).toFixed(1)} s behind` : "";
  }

  // A player that waits for the feed fires no events, so this goes by the clock.
  const timer = setInterval(draw, BADGE_MS);
  const error = await player.play().catch((error) => error);
  clearInterval(timer);
  [ui.badge.hidden, ui.behind.textContent] = [true, ""];
  say(explain(error), true);
}

const ASKED = "The host has been asked. Keep watching: you will be taken to the studio when they accept.";
const DECLINED = "The host has no seat for you this time.";

function sayIfMuted() {
  if (kept.ask) say(ASKED);
  else if (ui.status.textContent !== DECLINED) say(ui.feed.muted ? "The sound is off until you turn it on." : "");
}

// The ask that waits for the host's answer. Only its token can take the seat, so it must outlive a reload.
const kept = remembered(`ask ${room}`);

async function askForSeat() {
  ui.askButton.disabled = true;
  try {
    const { Control } = await import("./client/control.js");
    const name = ui.asker.value.trim();
    if (!name) throw new Error("give a name, so that the host knows who asks");
    kept.ask ??= { token: (await new Control(cell, link.get("token")).ask(name)).token, name };
    say(ASKED);
    const ask = kept.ask;
    const accepted = await hostAccepts(new Control(cell, ask.token)).finally(() => (kept.ask = undefined));
    if (accepted) location.href = `/studio#${new URLSearchParams(ask)}`;
    else say(DECLINED);
  } finally {
    ui.askButton.disabled = false;
  }
}

async function hostAccepts(guest) {
  const stop = new AbortController();
  await guest.follow(({ seats, event }) => {
    if (seats?.invited?.includes(guest.speaker) || (event?.op === "accept" && event.speaker === guest.speaker)) stop.abort();
  }, stop.signal).catch((error) => error.code === "not_invited" || Promise.reject(error));
  return stop.signal.aborted;
}

ui.ask.onsubmit = trying(askForSeat);
if (kept.ask) {
  ui.asker.value = kept.ask.name;
  ui.ask.onsubmit();
}
ui.other.textContent = replay ? "Watch live" : "Watch from the start";
ui.other.href = location.pathname + (replay ? "" : "?replay") + location.hash;
ui.feed.onplaying = ui.feed.onvolumechange = sayIfMuted;

play();

// Plays the room that the page's path names: live, or with ?replay from its start.
// A link that holds the room's audience token also lets the viewer ask for a seat.

import { cell, controlFor, link, remembered, say, trying, ui } from "./page.js";

const room = location.pathname.split("/").pop();
const replay = new URLSearchParams(location.search).has("replay");
const source = `/live/${room}/${replay ? "replay" : "index"}.m3u8`;

// Every edge serves the same URLs, so the player need not know when we change.
// A control node serves this page too, but no feed.
const edges = [...new Set(cell.control.includes(location.origin) ? cell.edges : [location.origin, ...cell.edges])];
let edge = 0;

// A blocked reload is answered within a second. The buffer allows for one more.
const PATIENCE_MS = 1500;
const retry = { maxNumRetry: 2 * edges.length, retryDelayMs: 0, maxRetryDelayMs: 0, shouldRetry: (_, tries, __, response) => tries < 2 * edges.length && response?.code !== 404 };
const patience = { default: { maxTimeToFirstByteMs: PATIENCE_MS, maxLoadTimeMs: 10000, timeoutRetry: retry, errorRetry: retry } };
// Once a segment's retries are used up, hls.js leaves it out of a feed that is still live. A replay waits for it.
const forEver = { maxNumRetry: Infinity, retryDelayMs: 50, maxRetryDelayMs: 1000, shouldRetry: (_, __, ___, response) => response?.code !== 404 };
const persistence = { default: { ...patience.default, timeoutRetry: forEver, errorRetry: forEver } };

// While the browser says that it is offline, hls.js makes no request after one has failed. A machine
// with no network says so for good, yet reaches a cell on loopback. So only the edges' answers count.
Object.defineProperty(navigator, "onLine", { value: true });

function fromCurrentEdge(request, url) {
  const asked = edge;
  const { pathname, search } = new URL(url, location);
  const passOver = () => edge === asked && (edge = (asked + 1) % edges.length);
  const overdue = setTimeout(passOver, PATIENCE_MS - 50);
  request.open("GET", edges[asked] + pathname + search);
  request.addEventListener("error", passOver);
  request.addEventListener("readystatechange", () => {
    clearTimeout(overdue);
    if (request.status >= 500) passOver();
  });
}

// A failover holds the picture for at most 3 s, which faster playback wins back without
// skipping anything. A player that is further behind has sat through an outage, and jumps.
// The feed then catches up in several steps, and the player follows each of them.
const LONGEST_HOLD_S = 3;
const CATCH_UP_MS = 10000;
let jumpedAt = -Infinity;

function jumpToLiveIfFarBehind(hls) {
  const allowed = performance.now() - jumpedAt < CATCH_UP_MS ? 1 : LONGEST_HOLD_S;
  if (ui.feed.paused || hls.liveSyncPosition - ui.feed.currentTime <= allowed) return;
  jumpedAt = performance.now();
  ui.feed.currentTime = hls.liveSyncPosition;
}

// A playlist grows twice a second. One that has not for longer than a failover may hold is not live, whatever it says.
const STILL_MS = 1000 * LONGEST_HOLD_S + 500;
const BADGE_MS = 250;

/** Keeps the badge and the delay true. A player that waits for the feed fires no events, so this goes by the clock. */
function keepBadge(hls) {
  let end, grewAt = -Infinity;
  const began = performance.now();
  const timer = setInterval(draw, BADGE_MS);
  hls.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
    if (end !== undefined && details.edge > end) grewAt = performance.now();
    end = details.edge;
    draw();
  });
  hls.on(Hls.Events.DESTROYING, () => {
    clearInterval(timer);
    [ui.badge.hidden, ui.behind.textContent] = [true, ""];
  });

  function state({ live }) {
    if (replay || !live) return replay ? "REPLAY" : "ENDED";
    if (performance.now() - grewAt > STILL_MS) return performance.now() - began > STILL_MS ? "WAITING FOR THE FEED" : "CONNECTING";
    return ui.feed.paused && ui.feed.played.length ? "PAUSED" : "LIVE";
  }

  function draw() {
    const details = hls.latestLevelDetails;
    if (!details) return;
    Object.assign(ui.badge, { hidden: false, textContent: state(details) });
    ui.badge.classList.toggle("live", ui.badge.textContent === "LIVE");
    const captured = details.live && !replay && hls.playingDate;
    ui.behind.textContent = captured ? `${((Date.now() - captured) / 1000).toFixed(1)} s behind` : "";
  }
}

// Plays the live end of the feed, or a replay from its start.
function play() {
  const hls = new Hls({
    xhrSetup: fromCurrentEdge,
    playlistLoadPolicy: patience,
    fragLoadPolicy: replay ? persistence : patience,
    // By default hls.js never wins back the time that a stall cost.
    ...(replay ? { startPosition: 0 } : { maxLiveSyncPlaybackRate: 1.2, liveSyncOnStallIncrease: 0 }),
  });
  let live = false;
  let failures = 0; // since a segment last came
  let retrying;

  // A new player would start a hold-back before the playlist's end, which may be behind what was shown.
  // So once this one has shown anything, it goes on from where it is, with its buffer.
  function resume(error) {
    if (!ui.feed.played.length) {
      hls.destroy();
      play();
    } else if (error.type === Hls.ErrorTypes.NETWORK_ERROR) hls.startLoad(ui.feed.currentTime, true);
    else hls.recoverMediaError();
  }

  hls.on(Hls.Events.FRAG_BUFFERED, () => {
    if (failures) sayIfMuted();
    failures = 0;
  });
  hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
    live = details.live && !replay;
    ui.other.hidden = replay && !details.live;
    ui.ask.hidden = !details.live || !link.has("token");
  });
  hls.on(Hls.Events.LEVEL_UPDATED, () => live && ui.feed.played.length && jumpToLiveIfFarBehind(hls));
  hls.on(Hls.Events.ERROR, (_, error) => {
    const failed = error.type === Hls.ErrorTypes.NETWORK_ERROR;
    // If a replay's first segment fails, hls.js goes on from the live end.
    const fatal = error.fatal || (failed && replay && error.frag && !ui.feed.played.length);
    if (fatal || failed) failures++;
    if (fatal || failures > retry.maxNumRetry) say("The feed cannot be reached. Trying again…", true);
    if (!fatal) return;
    hls.stopLoad();
    if (error.response?.code === 404) {
      hls.destroy();
      return say("There is no such room, or its recording was deleted. Check the link.", true);
    }
    clearTimeout(retrying);
    retrying = setTimeout(resume, 1000 + 1000 * Math.random(), error);
  });
  keepBadge(hls);
  hls.loadSource(source);
  hls.attachMedia(ui.feed);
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
    const name = ui.asker.value.trim();
    if (!name) throw new Error("give a name, so that the host knows who asks");
    kept.ask ??= { token: (await controlFor(link.get("token")).ask(name)).token, name };
    say(ASKED);
    const ask = kept.ask;
    const accepted = await hostAccepts(controlFor(ask.token)).finally(() => (kept.ask = undefined));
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

if (window.Hls?.isSupported()) play();
else if (ui.feed.canPlayType("application/vnd.apple.mpegurl")) ui.feed.src = source;
else if (window.Hls) say("This browser cannot play the feed.", true);
else say("This binary was built without hls.js. Build it with `make build`.", true);

// Plays the room that the page's path names: live, or with ?replay from its start.

const room = location.pathname.split("/").pop();
const replay = new URLSearchParams(location.search).has("replay");
const source = `/live/${room}/${replay ? "replay" : "index"}.m3u8`;
const { feed, badge, behind, other, status } = Object.fromEntries(
  [...document.querySelectorAll("[id]")].map((element) => [element.id, element]),
);

function play() {
  // By default hls.js never wins back the time that a stall cost.
  const hls = new Hls(replay ? { startPosition: 0 } : { maxLiveSyncPlaybackRate: 1.2 });
  let live = false;

  hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
    live = details.live && !replay;
    badge.hidden = false;
    badge.classList.toggle("live", live);
    badge.textContent = live ? "LIVE" : replay ? "REPLAY" : "ENDED";
    other.hidden = replay && !details.live;
  });
  hls.on(Hls.Events.ERROR, (_, error) => {
    if (!error.fatal) return;
    hls.destroy();
    if (error.response?.code === 404) {
      status.textContent = "There is no such room. Check the link.";
      return;
    }
    status.textContent = "The feed cannot be reached. Trying again…";
    setTimeout(play, 1000 + 1000 * Math.random());
  });
  feed.ontimeupdate = () => {
    const captured = live && hls.playingDate;
    behind.textContent = captured ? `${((Date.now() - captured) / 1000).toFixed(1)} s behind` : "";
  };
  hls.loadSource(source);
  hls.attachMedia(feed);
}

other.textContent = replay ? "Watch live" : "Watch from the start";
other.href = replay ? location.pathname : "?replay";
feed.onplaying = feed.onvolumechange = () => {
  status.textContent = feed.muted ? "The sound is off until you turn it on." : "";
};

if (window.Hls?.isSupported()) {
  play();
} else if (feed.canPlayType("application/vnd.apple.mpegurl")) {
  feed.src = source;
} else if (window.Hls) {
  status.textContent = "This browser cannot play the feed.";
} else {
  status.textContent = "This binary was built without hls.js. Build it with `make build`.";
}

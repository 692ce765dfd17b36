// The recording, and the speakers' own tracks, for the host.

import { flash, make, redraw, say, setText, singly, ui } from "../page.js";
import { downloadsRecording } from "../recording.js";
import { whileShown } from "./panel.js";
import { kept, nameOf, session, viewersLinks } from "./session.js";

// A list of tracks costs the stores some reads.
const REFRESH_MS = 10000;

// By whether the room has whole tracks. A page that never saw it live cannot tell.
const ABOUT_TRACKS = new Map([
  [true, "Each speaker's own media, in step with the recording:"],
  [false, "These hold only what the recording left out of each speaker, such as words that came late:"],
  [undefined, "Unless each speaker was recorded separately, these hold only what the recording left out of them:"],
]);

const clock = (seconds) => `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;

/** A link cannot carry the host's token, so the page fetches the file and hands it to the browser. */
async function save(name) {
  say("Fetching the track…");
  const href = URL.createObjectURL(await (await session.control.downloadTrack(name)).blob());
  make("a", { href, download: `${session.control.room}-${name}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), REFRESH_MS);
  flash("The track is in your downloads.");
}

downloadsRecording(ui.recording, async () => (await viewersLinks()).urls("recording.mp4"));
whileShown(ui.downloads, async () => {
  const { control, room } = session;
  const ifAny = (error) => (error.code === "not_found" ? [] : Promise.reject(error));
  const [links, tracks = []] = room.rehearsal ? [] : await Promise.all([viewersLinks(), control.tracks()]).catch(ifAny);
  ui.recording.hidden = !links;
  if (links) ui.recording.href = links.urls("recording.mp4")[0];
  const aboutTracks = tracks.length ? ABOUT_TRACKS.get(kept.wholeTracks?.[control.room]) : "No speaker has a separate track.";
  setText(ui.aboutTracks, links ? aboutTracks : "Nothing is recorded.");
  redraw(ui.savedTracks, tracks.map(({ name, speaker, speaker_name, from_s, to_s, bytes }) => make("li", { key: name },
    make("div", {},
      make("bdi", {}, nameOf({ speaker, name: speaker_name })),
      make("p", { className: "quiet small" }, `${clock(from_s)} to ${clock(to_s)}, ${(bytes / 1e6).toFixed(1)} MB`)),
    make("button", { onclick: singly(() => save(name)) }, "Download"))));
}, REFRESH_MS);

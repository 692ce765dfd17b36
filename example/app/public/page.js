// The host takes a seat, and all others watch. A member can ask for a seat, and the host and the moderator decide.

import { Control, Directory, Player } from "kiteline";
import { button, complain, element } from "./dom.js";
import { moderate } from "./moderate.js";
import { ask, speak } from "./seat.js";

const feed = /** @type {HTMLVideoElement} */ (element("feed"));

/** Calls our backend. The session is in the link and not in a cookie, so that each tab can be another user. @param {string} path */
async function backend(path) {
  const response = await fetch(path, { method: "POST", headers: { Authorization: `Bearer ${location.hash.slice(1)}` } });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function enter() {
  /** @type {{control: string[], role: "host" | "moderator" | "member", token: string}} */
  const pass = await backend("/enter");
  const directory = await Promise.any(pass.control.map(Directory.load));
  const control = new Control(directory, pass.token);

  /** @type {Player | undefined} */
  let player;
  function watch() {
    feed.hidden = false;
    player = new Player(feed, directory.edges, control.room, { token: () => backend("/viewer-token") });
    player.play().catch((error) => complain(error.cause ?? error));
  }
  /** A speaker does not watch, or they would hear themselves seconds later. @param {Control} seat */
  async function takeSeat(seat) {
    feed.hidden = true;
    player?.stop();
    await speak(seat).finally(watch);
  }

  if (pass.role === "member") {
    element("actions").append(button("Ask for a seat", async () => takeSeat(await ask(directory, control))));
  } else {
    moderate(control).catch(complain);
  }
  if (pass.role !== "host") return watch();
  element("actions").append(button("End the show", () => control.end()));
  await takeSeat(control);
}

addEventListener("hashchange", () => location.reload());
enter().catch(complain);

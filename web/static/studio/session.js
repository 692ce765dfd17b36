// What the studio's parts share.

import { Control, HOST, Room } from "../client/kiteline.js";
import { cell, link, remembered } from "../page.js";
import { askEdges } from "../recording.js";

export const session = {
  control: undefined,
  /** Undefined for someone who manages the show without a seat. */
  speaker: undefined,
  room: new Room(),
  /** Whether viewers need tokens, if we have seen the room live. */
  private: undefined,
};

/** The person's choices: their devices, microphoneOff, cameraOff and offAir. Also this tab's seat. */
export const kept = remembered("studio");

export const ownRole = () => session.room.roleOf(session.control.speaker);
export const isHost = () => ownRole() === "host";
export const nameOf = ({ name, speaker }) => name || (speaker === HOST ? "Host" : `Guest ${speaker - HOST}`);
export const studioLink = (token) => `${location.origin}/studio#token=${token}`;

/** Acts with a token from now on. It and its successors go into the page's link, where a reload finds them. */
export function useToken(token) {
  const keep = (newest) => {
    link.set("token", newest);
    history.replaceState(null, "", `#${link}`);
  };
  session.control = Object.assign(new Control(cell, token), { onrenew: keep });
  keep(token);
}

/**
 * Returns the URL of the watch page, and a function that gives those of one of the feed's files at all edges.
 * Those of a private room take the host's token, and expire.
 */
export async function viewersLinks() {
  const { control } = session;
  const urlsWith = (token) => (file) => cell.edges.map((edge) => `${edge}${token ? `/t/${token}` : ""}/live/${control.room}/${file}`);
  session.private ??= (await askEdges(urlsWith()("main.m3u8"))).status === 401;
  const { token, expires } = session.private ? await control.viewerToken() : {};
  const watch = `${cell.edges[0] ?? location.origin}/watch/${control.room}${token ? `#viewer=${token}` : ""}`;
  return { watch, urls: urlsWith(token), expires };
}

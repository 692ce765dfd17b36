// What the studio's parts share.

import { Control, Failure, HOST, Room } from "../client/kiteline.js";
import { cell, link, lookAt, remembered } from "../page.js";

export const session = {
  control: undefined,
  /** Undefined for someone who manages the show without a seat. */
  speaker: undefined,
  room: new Room(),
  /** Whether viewers need tokens, if we have seen the room live. */
  private: undefined,
};

/** The person's choices: their devices, microphoneOff, cameraOff and offAir. Also this tab's seat, and the speakers' names. */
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

/** Returns the URLs of the watch page and of the feed. Those of a private room take the host's token, and expire. */
export async function viewersLinks() {
  const [{ control }, [edge]] = [session, cell.edges];
  const open = { watch: `${edge}/watch/${control.room}`, feed: `${edge}/live/${control.room}/main.m3u8` };
  if (session.private === undefined) {
    const { status } = await lookAt(open.feed);
    if (status === 404) throw new Failure("not_found", "there is no recording");
    if (status < 500) session.private = status === 401;
  }
  return session.private ? control.viewerToken() : open;
}

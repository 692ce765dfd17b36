// What the studio's parts share.

import { Control, HOST, Room } from "../client/kiteline.js";
import { base, cell, link, remembered } from "../page.js";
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
export const studioLink = (token) => `${base}/studio#token=${token}`;

const LINKS_KEPT = 5;

/**
 * The latest links of this browser whose tokens were replaced, each as [the signature of its token, the newest token].
 * After a hand-over, the link that a guest was sent no longer gives their role, and it is the one that they will open again.
 */
const replaced = remembered("replaced", true);
const signatureOf = (token) => token.split(".").at(-1);
const replacementOf = (token) => replaced.links?.find(([signature]) => signature === signatureOf(token))?.[1];

function noteReplacement(token, newest) {
  const signature = replaced.links?.find(([, last]) => last === token)?.[0] ?? signatureOf(token);
  replaced.links = [[signature, newest], ...(replaced.links ?? []).filter(([other]) => other !== signature)].slice(0, LINKS_KEPT);
}

const CLIENTS_KEPT = 32;

/**
 * Has a Control go on with the secrets of this browser's earlier clients in its seat. A hand-over may have
 * given its role to one of them while the page was reloading. Other tabs add theirs, so the list is read each time.
 * @param {Control} control
 */
function keepClients(control) {
  const seat = `${control.room} ${control.speaker}`;
  control.clients = (remembered("clients", true).joins ?? []).filter(([other]) => other === seat).map(([, client]) => client);
  control.onjoin = ([client]) => {
    const stored = remembered("clients", true);
    stored.joins = [[seat, client], ...(stored.joins ?? [])].slice(0, CLIENTS_KEPT);
  };
}

/** Acts with a token from now on, or with one that has replaced it. That goes into the page's link, where a reload finds it. */
export function useToken(given) {
  const keep = (newest) => {
    link.set("token", newest);
    history.replaceState(null, "", `#${link}`);
  };
  const onrenew = (newest) => (noteReplacement(link.get("token"), newest), keep(newest));
  const token = replacementOf(given) ?? given;
  session.control = Object.assign(new Control(cell, token), { onrenew });
  keepClients(session.control);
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
  const watch = `${cell.edges[0] ?? base}/watch/${control.room}${token ? `#viewer=${token}` : ""}`;
  return { watch, urls: urlsWith(token), expires };
}

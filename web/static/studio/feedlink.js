// The link to the watch page, for as long as there is something to watch and this person may.

import { label, ui } from "../page.js";
import { askEdges } from "../recording.js";
import { whileShown } from "./panel.js";
import { isHost, session, viewersLinks } from "./session.js";

/** The link's words and the viewers' links, while it is on offer. */
let words, links;
let offeredToHost;
let deleted = false;

/** A guest of a private room has no link to give themselves. */
const mayWatch = () => (isHost() || !session.private) && !deleted;

/** Shows the link, or with no words takes it away. @param {string} [newWords] */
export async function offerFeed(newWords) {
  [words, offeredToHost] = [newWords, isHost()];
  if (words && mayWatch()) links = await viewersLinks().catch((error) => (error.code === "unavailable" ? links : undefined));
  ui.watch.hidden = !(words && mayWatch() && links);
  if (!ui.watch.hidden) label(Object.assign(ui.watch, { href: links.watch }), words);
}

/** Makes the link anew, since its edge may have died and its token expires. */
export const renewFeedLink = () => offerFeed(words);

/** Follows a hand-over. */
export const drawFeedLink = () => offeredToHost !== isHost() && renewFeedLink();

whileShown(ui.over, async () => {
  if (ui.watch.hidden) return;
  deleted = await askEdges(links.urls("main.m3u8")).then(() => false, ({ code }) => code === "not_found");
  if (deleted) await renewFeedLink();
});

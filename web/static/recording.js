// Finding an edge that has a room's recording, and downloading it from there.

import { Failure } from "./client/errors.js";
import { isDenial, isPage } from "./client/player/edges.js";
import { make, say, singly, trying } from "./page.js";

// An edge that has not answered after the first of these is not given up, but the next is asked too. A long recording is slow to begin.
const [HEDGE_MS, PATIENCE_MS] = [1000, 30000];

/**
 * Asks one edge after another for a file, and returns the URL, the status and the body of the first answer that is no failure of
 * that edge. It throws not_found if the recording is gone, and unavailable if every edge fails.
 * @param {string[]} urls @param {RequestInit} [request]
 */
export async function askEdges(urls, request) {
  const answered = new AbortController();
  const ask = async (url) => {
    const signal = AbortSignal.any?.([answered.signal, AbortSignal.timeout(PATIENCE_MS)]) ?? AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch(url, { ...request, cache: "no-store", signal });
    const failure = new Error(`${url} answers ${response.status}`);
    if (response.status >= 500 || isPage(response)) throw failure;
    // A proxy may ignore a range, and send the whole file.
    const body = response.status === 200 ? await response.body?.cancel() : await response.text();
    if (response.status === 404 && !isDenial(body)) throw failure;
    return { url, status: response.status, body };
  };
  const attempts = [];
  for (const url of urls) {
    attempts.push(ask(url));
    const hedge = new Promise((done) => setTimeout(done, HEDGE_MS));
    if (await Promise.race([Promise.any(attempts), attempts.at(-1), hedge]).catch(() => undefined)) break;
  }
  const answer = await Promise.any(attempts).catch(() => undefined);
  answered.abort();
  if (!answer) throw new Failure("unavailable", "the recording cannot be reached just now");
  if (answer.status === 404) throw new Failure("not_found", noFile(answer.body));
  return answer;
}

const noFile = (reason) => (/the recording has 0 s/.test(reason) ? "nothing has been recorded yet" : "the recording has been deleted");

/** Returns a URL at which the recording can be read. Its last byte is asked for, which an edge must fetch from the stores. */
async function locate(urls) {
  const { url, status, body } = await askEdges(urls, { headers: { Range: "bytes=-1" } });
  if (status === 401) throw new Failure("unauthorized", body);
  if (status === 409) throw new Error("the show has not started yet");
  if (status >= 400) throw new Error("the recording cannot be reached just now");
  return url;
}

/**
 * Makes a link download a recording, from whichever edge has it. The page stays, and says what has gone wrong.
 * @param {HTMLAnchorElement} anchor @param {() => string[] | Promise<string[]>} urls Returns the file's URL at each edge.
 */
export function downloadsRecording(anchor, urls) {
  anchor.onclick = singly(async () => {
    say("Looking for the recording…");
    const src = await locate(await urls());
    say("");
    // If the edge fails after all, its error stays in this frame. A frame loads only then, and not for a download.
    document.body.append(make("iframe", { src, hidden: true, onload: trying(async () => locate(await urls())) }));
  });
}

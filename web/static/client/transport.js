// Carries signaling, which is the answer to a GET that never ends and must be read as it arrives.

/**
 * @typedef {object} TextStream An HTTP response whose body is still arriving.
 * @property {number} status
 * @property {{get(name: string): string | null}} headers
 * @property {() => Promise<string | undefined>} read Returns the next piece of the body as soon as it arrives, and undefined at the end.
 *
 * @callback Transport Makes one GET, and resolves once the response's headers have arrived. If the network fails or
 *   the signal aborts, the transport or the next `read` rejects. It must not retry, since the client chooses the node.
 * @param {string} url
 * @param {{headers: Record<string, string>, signal: AbortSignal}} request
 * @returns {Promise<TextStream>}
 */

// An XMLHttpRequest keeps all the text that it has received. After so many characters its stream ends, and the client resumes.
const MOST_KEPT = 1 << 22;

/** Returns the transport that this runtime has, if any. React Native's fetch waits for a body's end. @returns {Transport | undefined} */
export function builtInTransport() {
  if (typeof TextDecoderStream === "function" && "body" in Response.prototype) return overFetch;
  return typeof XMLHttpRequest === "function" ? overXMLHttpRequest : undefined;
}

/** Reads a stream to its end. @param {TextStream} stream */
export async function readAll(stream) {
  let text = "";
  for (let piece; (piece = await stream.read()) !== undefined; ) text += piece;
  return text;
}

/** @type {Transport} */
async function overFetch(url, request) {
  const { status, headers, body } = await fetch(url, request);
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  return { status, headers, read: async () => (await reader?.read())?.value };
}

/** @type {Transport} */
async function overXMLHttpRequest(url, { headers, signal }) {
  const request = new XMLHttpRequest();
  let [taken, ended, failed, wake] = [0, false, signal.aborted, () => {}];
  const until = async (/** @type {() => boolean} */ condition) => {
    while (!failed && !condition()) await new Promise((done) => (wake = () => done(null)));
    if (signal.aborted || !condition()) throw new Error(`the stream from ${url} has broken off`);
  };
  // React Native delivers a body in pieces only if these handlers are set before the request is sent.
  request.onreadystatechange = request.onprogress = () => wake();
  request.onload = () => ((ended = true), wake());
  request.onerror = request.onabort = () => ((failed = true), wake());
  signal.addEventListener("abort", () => ((failed = true), request.abort(), wake()));
  request.open("GET", url);
  for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
  if (!failed) request.send();
  await until(() => request.status > 0);
  // A browser logs an error for each header that a page asks for by name and may not read.
  const received = request.getAllResponseHeaders().split("\r\n").map((line) => /^([^:]*):\s*(.*)$/.exec(line) ?? []);
  return {
    status: request.status,
    headers: { get: (wanted) => received.find(([, name]) => name?.toLowerCase() === wanted.toLowerCase())?.[2] ?? null },
    async read() {
      if (taken >= MOST_KEPT) return undefined;
      await until(() => ended || request.responseText.length > taken);
      const piece = request.responseText.slice(taken);
      taken += piece.length;
      return piece || undefined;
    },
  };
}

// The least backend: it opens a room for each visitor, and prints what the service's webhook tells.
// docs/guides/packages.md says how to run it.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { Directory, Failure, Service, verifyWebhook } from "kiteline/server";

const { KITELINE_URL = "", KITELINE_TOKEN = "", KITELINE_WEBHOOK_SECRET = "", PORT = "3000" } = process.env;
const service = new Service(await Directory.load(KITELINE_URL), KITELINE_TOKEN);

/** Returns the type and the body of the answer. @param {import("node:http").IncomingMessage} request */
async function answer(request) {
  const { pathname } = new URL(request.url ?? "", "http://localhost");
  if (request.method === "POST" && pathname === "/show") {
    const room = await service.openRoom({ speakers: 1, profile: "thin" });
    return ["application/json", JSON.stringify({ url: KITELINE_URL, token: room.host_token })];
  }
  if (request.method === "POST" && pathname === "/webhook") {
    const { room, events = [] } = await verifyWebhook(KITELINE_WEBHOOK_SECRET, request.headers, await buffer(request));
    for (const { op, name = "" } of events) console.log(room.id, op, name);
    return ["text/plain", ""];
  }
  const [type, file] = pathname.endsWith(".js") ? ["text/javascript", `.${pathname}`] : ["text/html", "index.html"];
  return [type, await readFile(new URL(file, import.meta.url), "utf8")];
}

createServer((request, response) => answer(request).then(
  ([type, body]) => response.writeHead(200, { "Content-Type": type }).end(body),
  (error) => response.writeHead(error instanceof Failure ? 400 : 500).end(error.message),
)).listen(Number(PORT), "127.0.0.1", () => console.log(`Open http://localhost:${PORT}`));

// The operator's view of the service, looked at often enough to watch a failover happen. Health, space and time are the service's
// own. The page adds only what no node can see: whether the nodes' public addresses answer a browser.

import { Service } from "./client/service.js";
import { base, cell, explain, link, make, redraw, say, setText, ui } from "./page.js";

const LOOK_MS = 500;
// The service lists so many rooms of each cell.
const ROOMS_LISTED = 20;
const LOG_LINES = 30;
// An answer that is overdue by this much is no longer shown. That is longer than a request takes to pass over a dead node.
const OVERDUE_MS = 4000;
const PROBE_MS = 2000;
// A public address is reported when so many probes in a row have failed.
const FAILED_PROBES = 3;
const VERDICTS = { ok: ["good", "All is well"], warning: ["warn", "Working, but needs attention"], critical: ["bad", "In trouble"] };
const RESOURCES = {
  relay: "Relays' CPU", mixer: "Mixers' CPU", edge: "Edges' CPU", cores: "Shared CPU", engine: "Mixers with codecs", network: "Network",
  store: "Stores' writes", disk: "Stores' disks", inodes: "Stores' inodes", ledger: "Ledger's disks", commits: "Ledger's writes",
  signaling: "Signaling streams",
};

const last = new Map();
/** The service's last answers, unless they are overdue. */
let known;
/** By how much the service's clock is ahead of performance.now(), in milliseconds. It is the browser's own until the service answers. */
let clockOffset = performance.timeOrigin;
/** How many probes in a row have failed, by public address. */
const failedProbes = new Map();
const timeOf = (moment) => new Date(clockOffset + moment).toLocaleTimeString();
const answersUs = ({ url }) => !(failedProbes.get(url) >= FAILED_PROBES);
const isPublic = ({ url, state }) => Boolean(url) && state !== "down";
const count = (number, noun) => `${number.toLocaleString()} ${noun}${number === 1 ? "" : "s"}`;
const percent = (share) => `${Math.round(100 * share)}%`;

/** Logs that something has changed since the last look. */
function note(subject, value, words) {
  if (last.has(subject) && last.get(subject) !== value) {
    ui.log.prepend(make("li", {}, make("span", { className: "quiet" }, timeOf(performance.now()), " "), words));
    ui.log.children[LOG_LINES]?.remove();
  }
  last.set(subject, value);
}

function card(className, title, fill, detail) {
  const ariaLabel = `${title} is ${percent(fill)} full`;
  const meter = fill === undefined ? "" : make("meter", { value: fill, high: 0.9, optimum: 0, ariaLabel });
  return make("li", { key: title, className }, make("b", {}, title), make("div", { className: "quiet" }, detail), meter);
}

const spaceFor = (left) => `space for ${left < 0 ? "any number" : left} more`;
const cards = (items) => make("ul", { className: "cards" }, ...items);

function cellCard({ name, state, reachable, rooms, rooms_left: left }) {
  const shown = reachable ? state : "unreachable";
  note(`cell ${name}`, shown, `cell ${name} is ${shown}`);
  if (!reachable) return card("down", `cell ${name}`, undefined, shown);
  const fill = left < 0 || state !== "active" ? undefined : rooms / (rooms + left || 1);
  return card(state, `cell ${name}`, fill, `${count(rooms, "room")}, ${state === "active" ? spaceFor(left) : state}`);
}

function kindCard({ engine, profile, speakers, rooms_left: left }, i) {
  const title = `${engine === "real" ? "Real cameras" : "Synthetic media"}, ${profile}${i === 0 ? " (default)" : ""}`;
  return card("", title, undefined, `${spaceFor(left)}, of ${speakers} speakers each`);
}

function nodeCard(node, where) {
  const { cell, name, role, state, rooms, standbys, fill, disk } = node;
  note(`${cell} ${name}`, state, `${name}${where} is ${state}`);
  if (isPublic(node) && !answersUs(node)) return card("degraded", name, fill, `${state}, but its public address fails`);
  const work = { relay: `, carries ${count(rooms, "room")}, standby for ${standbys}`, mixer: `, mixes ${count(rooms, "room")}` }[role];
  return card(state, name, fill, state + (work ?? (disk ? `, ${(disk.free_bytes / 1e9).toFixed(0)} GB free` : "")));
}

function resourceCard({ name, fill, reserve }) {
  return card("", RESOURCES[name] ?? name, fill, `${percent(fill)} booked. Reserve: ${reserve.replace(": ", ", as ")}.`);
}

/** Returns the findings about public addresses, in the form that the service's own have. */
function publicFindings(nodes) {
  const failing = nodes.filter((node) => isPublic(node) && !answersUs(node));
  const edges = nodes.filter((node) => node.role === "edge" && isPublic(node));
  const severity = edges.length > 0 && !edges.some(answersUs) ? "critical" : "warning";
  const names = failing.map(({ name, url }) => `${name} (${url})`).join(", ");
  return failing.length > 0 ? [{ severity, message: `This browser gets an error, or no answer, at the public address of ${names}.` }] : [];
}

function drawVerdict({ status, nodes }) {
  const more = publicFindings(nodes);
  const levels = [status.health, ...more.map(({ severity }) => severity)];
  const [tone, words] = VERDICTS[["critical", "warning"].find((level) => levels.includes(level)) ?? "ok"];
  ui.overall.className = tone;
  setText(ui.verdict, words);
  redraw(ui.findings, [...status.findings, ...more].map(({ severity, cell, message }) =>
    make("li", { className: severity === "critical" ? "bad" : "" }, cell ? `Cell ${cell}: ` : "", message)));
}

function drawNodes({ cells, nodes, unreachable, capacity }) {
  redraw(ui.kinds, (capacity.kinds ?? []).map(kindCard));
  const lacking = capacity.unreachable?.map(({ cell }) => cell).join(" and ");
  const space = `${spaceFor(capacity.rooms_left)} of the default kind${lacking ? `, not counting cell ${lacking}` : ""}`;
  setText(ui.summary, `${count(capacity.rooms, "live room")}, and ${space}.`);
  redraw(ui.cells, cells.length > 1 ? cells.map(cellCard) : []);
  const title = (words, caption) => make("h3", {}, words, " ", make("small", {}, caption));
  redraw(ui.nodes, cells.flatMap(({ name }) => {
    const where = cells.length > 1 ? ` in cell ${name}` : "";
    const here = ({ cell }) => cell === name;
    const heading = title(`Nodes${where}`, "Each bar shows how much of the node is booked.");
    if (unreachable.some(here)) return [heading, make("p", { className: "bad" }, unreachable.find(here).reason)];
    return [
      heading, cards(nodes.filter(here).map((node) => nodeCard(node, where))),
      title(`Capacity${where}`, "A new room is refused if it would take any past 100%. The reserve is kept free for a failure."),
      cards(capacity.resources.filter(here).map(resourceCard)),
    ];
  }));
}

function feedCell({ feed, behind_s: behind }) {
  const words = { rehearsal: "in rehearsal", starting: "starting" }[feed] ?? `${behind.toFixed(1)} s behind`;
  return make("span", { className: { live: "", stalled: "bad" }[feed] ?? "quiet" }, words);
}

function drawRooms({ status: { rooms }, nodes, capacity }) {
  // A control node serves the watch page too, which then waits for an edge.
  const serving = nodes.filter((node) => isPublic(node) && !failedProbes.get(node.url));
  const origin = (serving.find(({ role, state }) => role === "edge" && state === "up") ?? serving[0])?.url ?? base;
  const isSample = rooms.length >= ROOMS_LISTED && rooms.length < capacity.rooms;
  setText(ui.sampled, isSample ? `${rooms.length} of the ${capacity.rooms.toLocaleString()} are listed.` : "");
  redraw(ui.rooms, rooms.map((room) => {
    const { id, engine, speakers, viewers = 0, relay, standby = "none", mixer, viewer_token: token } = room;
    for (const role of ["relay", "mixer"]) note(`${id} ${role}`, room[role], `room ${id} has moved to ${room[role]}`);
    const name = make("a", { href: `${origin}/watch/${id}${token ? `#viewer=${token}` : ""}` }, id);
    const values = [name, room.cell, engine, speakers, viewers, relay, standby, mixer, feedCell(room)];
    return make("tr", { key: id }, ...values.map((value) => make("td", {}, value)));
  }));
}

async function look(service) {
  const lists = ["status", "cells", "nodes", "capacity"].map((list) => service.request("GET", `/v1/${list}`));
  const [status, { cells }, { nodes, unreachable = [] }, capacity] = await Promise.all(lists);
  [known, clockOffset] = [{ status, cells, nodes, unreachable, capacity }, Date.parse(status.time) - performance.now()];
  note("service", true, "the service answers again");
  say("");
  for (const draw of [drawVerdict, drawNodes, drawRooms]) draw(known);
}

const pause = (ms) => new Promise((done) => setTimeout(done, ms));
const probe = (url) => fetch(url, { cache: "no-store", signal: AbortSignal.timeout(PROBE_MS) })
  .then(async (response) => (await response.arrayBuffer(), response.status < 500), () => false);

/** Asks each public address for what its users do: an edge for a live playlist if there is one, and otherwise for the directory. */
async function probePublicAddresses() {
  for (; ; await pause(LOOK_MS)) {
    const room = known?.status.rooms.find(({ feed }) => feed === "live");
    const playlist = room && `${room.viewer_token ? `/t/${room.viewer_token}` : ""}/live/${room.id}/index.m3u8`;
    const roles = new Map(known?.nodes.filter(isPublic).map(({ url, role }) => [url, role]));
    for (const url of failedProbes.keys()) if (!roles.has(url)) failedProbes.delete(url);
    await Promise.all([...roles].map(async ([url, role]) => {
      const answers = await probe(url + ((role === "edge" && playlist) || "/static/cell.json"));
      failedProbes.set(url, answers ? 0 : (failedProbes.get(url) ?? 0) + 1);
    }));
  }
}

function forget(tone, verdict) {
  known = undefined;
  for (const part of [ui.findings, ui.sampled, ui.cells, ui.kinds, ui.nodes]) part.replaceChildren();
  ui.overall.className = tone;
  setText(ui.verdict, verdict);
}

/** Takes away all that the service had said, and says what can still be found out. */
async function reportSilence(since, failure) {
  forget(...VERDICTS.critical);
  note("service", false, "the service does not answer");
  setText(ui.summary, `Its state is unknown: no answer since ${timeOf(since)}.`);
  const why = failure ? explain(failure) : "The service does not answer.";
  redraw(ui.rooms, [make("tr", {}, make("td", { colSpan: 9, className: "bad" }, `Unknown. ${why}`))]);
  const control = [...new Set([...cell.control, ...cell.fallback])];
  const reached = (await Promise.all(control.map((url) => probe(`${url}/static/cell.json`)))).filter(Boolean).length;
  if (known || refused) return;
  say(`The service does not answer. This page reaches ${reached} of ${control.length} control nodes.`, true);
}

let refused = false;

function giveUp(why) {
  refused = true;
  forget("quiet", "Unknown");
  for (const part of [ui.summary, ui.rooms]) part.replaceChildren();
  say(why, true);
}

/** Looks at the service again and again. It ends if the token is refused. */
async function keepLooking() {
  // A hidden tab's timers run late, so only the time counts for which the service has been asked in vain.
  let [since, failure] = [Infinity];
  const watchdog = setInterval(() => performance.now() - since > OVERDUE_MS && reportSilence(since, failure), LOOK_MS);
  try {
    for (const service = new Service(cell, link.get("token")); ; await pause(LOOK_MS)) {
      since = Math.min(since, performance.now());
      await look(service).then(
        () => ([since, failure] = [Infinity, undefined]),
        (error) => (["unauthorized", "forbidden"].includes(error.code) ? Promise.reject(error) : (failure = error)),
      );
    }
  } catch (error) {
    clearInterval(watchdog);
    giveUp(explain(error));
  }
}

if (link.has("token")) await Promise.race([keepLooking(), probePublicAddresses()]);
else giveUp("This page needs the operator's token. `kiteline pages` prints a link that has it.");

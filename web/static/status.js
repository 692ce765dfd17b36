// The operator's view of the service, looked at often enough to watch a failover happen.

import { Service } from "./client/service.js";
import { cell, explain, link, make, redraw, say, setText, ui } from "./page.js";

const LOOK_MS = 500;
// Each room that is listed is followed like a viewer would, so a large service shows a sample.
const ROOMS_SHOWN = 20;
// The whole list of a large service is megabytes. It is fetched at this many rooms a second.
const ROOMS_PER_SECOND = 2000;
const LOG_LINES = 30;
// An answer that is overdue by this much is no longer shown. That is longer than a request takes to pass over a dead node.
const OVERDUE_MS = 4000;
// A part is due every half second, about half a second late. A feed that is further behind than the second figure breaks a promise.
const [LATE_FEED_S, STALLED_FEED_S] = [1.5, 4];
const RESOURCES = {
  relay: "Relays' CPU", mixer: "Mixers' CPU", edge: "Edges' CPU", cores: "Shared CPU", engine: "Mixers with codecs", network: "Network",
  store: "Stores' writes", disk: "Stores' disks", inodes: "Stores' inodes", ledger: "Ledger's disks", commits: "Ledger's writes",
};

const last = new Map();
/** What is wrong, by the part of the page that has found it. Each finding is [its class, its words]. */
const findings = { nodes: undefined, rooms: [] };
const count = (number, noun) => `${number.toLocaleString()} ${noun}${number === 1 ? "" : "s"}`;
const percent = (share) => `${Math.round(100 * share)}%`;

function judge(part, found) {
  findings[part] = found;
  if (!findings.nodes) return;
  const all = [...findings.nodes, ...findings.rooms];
  const worst = ["bad", "warn"].find((tone) => all.some(([other]) => other === tone)) ?? "good";
  ui.overall.className = worst;
  setText(ui.verdict, { good: "All is well", warn: "Working, but needs attention", bad: "In trouble" }[worst]);
  redraw(ui.findings, all.filter(([, words]) => words).map(([, words]) => make("li", {}, words)));
}

/** Logs that something has changed since the last look. */
function note(subject, value, words) {
  if (last.has(subject) && last.get(subject) !== value) {
    ui.log.prepend(make("li", {}, make("span", { className: "quiet" }, new Date().toLocaleTimeString(), " "), words));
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

function nodeCard({ cell, name, role, state, rooms, standbys, fill, disk }, where) {
  note(`${cell} ${name}`, state, `${name}${where} is ${state}`);
  const work = { relay: `, carries ${count(rooms, "room")}, standby for ${standbys}`, mixer: `, mixes ${count(rooms, "room")}` }[role];
  return card(state, name, fill, state + (work ?? (disk ? `, ${(disk.free_bytes / 1e9).toFixed(0)} GB free` : "")));
}

function resourceCard({ name, fill, reserve }) {
  return card("", RESOURCES[name] ?? name, fill, `${percent(fill)} booked. Reserve: ${reserve.replace(": ", ", as ")}.`);
}

function findingsOf(nodes, unreachable, capacity) {
  const named = (some, words) => (some.length ? [["warn", `${words}: ${some.map(({ name }) => name).join(", ")}.`]] : []);
  const roles = [...Map.groupBy(nodes, ({ cell, role }) => `${role} of cell ${cell}`)];
  return [
    ...unreachable.map(({ cell }) => ["bad", `Cell ${cell} does not answer.`]),
    ...roles.filter(([, all]) => all.every(({ state }) => state === "down")).map(([role]) => ["bad", `Every ${role} is down.`]),
    ...["Down", "Degraded", "Draining"].flatMap((words) => named(nodes.filter(({ state }) => state === words.toLowerCase()), words)),
    ...named(nodes.filter(({ disk }) => disk && disk.state !== "ok"), "Short of disk"),
    ...(capacity.rooms_left === 0 ? [["warn", "New rooms of the default kind are refused."]] : []),
    ...capacity.resources.filter(({ shortage }) => shortage).map(({ shortage }) => ["warn", explain({ message: shortage })]),
  ];
}

async function drawNodes(control) {
  const lists = ["cells", "nodes", "capacity"].map((list) => control.request("GET", `/v1/${list}`));
  const [{ cells }, { nodes, unreachable = [] }, capacity] = await Promise.all(lists);
  note("service", true, "the service answers again");
  say("");
  judge("nodes", findingsOf(nodes, unreachable, capacity));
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
      title(`Capacity${where}`, "New rooms are refused when any reaches 100%. The reserve is kept free for a failure."),
      cards(capacity.resources.filter(here).map(resourceCard)),
    ];
  }));
}

/** Returns how long ago the end of a room's playlist was captured, in seconds. */
async function distanceFromLive(room, prefix) {
  const playlist = await Promise.any(cell.edges.slice(0, 2).map(async (edge) => {
    const response = await fetch(`${edge}${prefix}/live/${room}/index.m3u8`, { signal: AbortSignal.timeout(2 * LOOK_MS) });
    return response.ok ? response.text() : Promise.reject();
  }));
  const [date, ...lines] = playlist.split("#EXT-X-PROGRAM-DATE-TIME:").pop().split("\n");
  const parts = lines.reduce((sum, line) => sum + Number(/^#EXT-X-PART:DURATION=([\d.]+)/.exec(line)?.[1] ?? 0), 0);
  return (Date.now() - Date.parse(date)) / 1000 - parts;
}

/** Viewers' tokens for the private rooms that are listed. */
let viewerTokens = new Map();

/** Returns the words for a room's feed, their class, and whether it is stalled. */
async function describeFeed(control, room) {
  if (room.rehearsal) return ["in rehearsal", "quiet"];
  const needsToken = room.private && !(Date.parse(viewerTokens.get(room.id)?.expires) > Date.now());
  if (needsToken) viewerTokens.set(room.id, await control.room(room.id).viewerToken().catch(() => undefined));
  const token = viewerTokens.get(room.id)?.token;
  const behind = await distanceFromLive(room.id, token ? `/t/${token}` : "").catch(() => NaN);
  return [isNaN(behind) ? "no answer" : `${behind.toFixed(1)} s behind`, behind < LATE_FEED_S ? "" : "bad", !(behind <= STALLED_FEED_S)];
}

async function drawRooms(control) {
  const { rooms } = await control.request("GET", "/v1/rooms");
  // The list is ordered by cell. The first few of each stay the same as other rooms come and go.
  const byCell = [...Map.groupBy(rooms, (room) => room.cell).values()];
  const sample = byCell.flatMap((ofCell) => ofCell.slice(0, Math.ceil(ROOMS_SHOWN / byCell.length)));
  viewerTokens = new Map(sample.map(({ id }) => [id, viewerTokens.get(id)]));
  const feeds = await Promise.all(sample.map((room) => describeFeed(control, room)));
  const stalled = feeds.filter(([, , stalled]) => stalled).length;
  const finding = `Over ${STALLED_FEED_S} s behind live, or not answering: ${count(stalled, "feed")} of the ${sample.length} listed.`;
  judge("rooms", stalled ? [["bad", finding]] : []);
  setText(ui.sampled, sample.length < rooms.length ? `${sample.length} of the ${rooms.length.toLocaleString()} are listed.` : "");
  redraw(ui.rooms, sample.map((room, i) => {
    const { id, engine, speakers, viewers = 0, relay, standby = "none", mixer } = room;
    for (const role of ["relay", "mixer"]) note(`${id} ${role}`, room[role], `room ${id} has moved to ${room[role]}`);
    const name = make("a", { href: viewerTokens.get(id)?.watch ?? `${cell.edges[0]}/watch/${id}` }, id);
    const feed = make("span", { className: feeds[i][1] }, feeds[i][0]);
    const values = [name, room.cell, engine, speakers, viewers, relay, standby, mixer, feed];
    return make("tr", { key: id }, ...values.map((value) => make("td", {}, value)));
  }));
  return (1000 * rooms.length) / ROOMS_PER_SECOND;
}

/** Takes away the nodes and the capacity, and says what can still be found out. */
async function forgetNodes(since) {
  for (const list of [ui.cells, ui.kinds, ui.nodes]) list.replaceChildren();
  note("service", false, "the service does not answer");
  judge("nodes", [["bad"]]);
  setText(ui.summary, `Its state is unknown: no answer since ${since.toLocaleTimeString()}.`);
  const probe = (url) => fetch(`${url}/static/cell.json`, { cache: "no-store", signal: AbortSignal.timeout(2 * LOOK_MS) });
  const reached = (await Promise.allSettled(cell.control.map(probe))).filter(({ value }) => value?.ok).length;
  if (last.get("service")) return;
  say(`The service does not answer. This page reaches ${reached} of ${cell.control.length} control nodes.`, true);
}

function forgetRooms(_, failure) {
  const why = failure ? explain(failure) : "The service does not answer.";
  judge("rooms", [["bad", "The rooms cannot be listed."]]);
  redraw(ui.rooms, [make("tr", {}, make("td", { colSpan: 9, className: "bad" }, `Unknown. ${why}`))]);
}

/** Draws a part of the page again and again, and calls forget while that is overdue. It ends if the token is refused. */
async function keep(draw, forget) {
  let since = new Date(), pause = 0, failure;
  const watchdog = setInterval(() => Date.now() - since > pause + OVERDUE_MS && forget(since, failure), LOOK_MS);
  try {
    for (const control = new Service(cell, link.get("token")); ; await new Promise((done) => setTimeout(done, LOOK_MS + pause))) {
      await draw(control).then(
        (wait = 0) => ([since, pause, failure] = [new Date(), wait, undefined]),
        (error) => (["unauthorized", "forbidden"].includes(error.code) ? Promise.reject(error) : (failure = error)),
      );
    }
  } catch (error) {
    clearInterval(watchdog);
    giveUp(explain(error));
  }
}

function giveUp(why) {
  for (const part of [ui.findings, ui.summary, ui.cells, ui.kinds, ui.nodes, ui.rooms]) part.replaceChildren();
  [ui.overall.className, ui.verdict.textContent] = ["quiet", "Unknown"];
  say(why, true);
}

if (link.has("token")) await Promise.all([keep(drawNodes, forgetNodes), keep(drawRooms, forgetRooms)]);
else giveUp("This page needs the operator's token. `kiteline pages` prints a link that has it.");

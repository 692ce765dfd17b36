// The operator's view of the service, looked at often enough to watch a failover happen.

import { Service } from "./client/service.js";
import { cell, explain, link, make, say, ui } from "./page.js";

const LOOK_MS = 500;
// Each room that is listed is followed like a viewer would, so a large service shows a sample.
const ROOMS_SHOWN = 20;
// The whole list of a large service is megabytes. It is fetched at this many rooms a second.
const ROOMS_PER_SECOND = 2000;
const LOG_LINES = 30;
// An answer that is overdue by this much is no longer shown. That is longer than a request takes to pass over a dead node.
const OVERDUE_MS = 4000;

const last = new Map();
const percent = (share) => `${Math.round(100 * share)}%`;

/** Logs that something has changed since the last look. */
function note(subject, value, words) {
  if (last.has(subject) && last.get(subject) !== value) {
    ui.log.prepend(make("li", {}, make("span", { className: "quiet" }, new Date().toLocaleTimeString(), " "), words));
    ui.log.children[LOG_LINES]?.remove();
  }
  last.set(subject, value);
}

function card(className, title, fill, detail) {
  const meter = fill === undefined ? "" : make("meter", { value: fill, high: 0.9, optimum: 0, ariaLabel: `${title} is ${percent(fill)} full` });
  return make("li", { className }, make("b", {}, title), make("div", { className: "quiet" }, detail), meter);
}

const spaceFor = (left) => `space for ${left < 0 ? "any number" : left} more`;
const cards = (items) => make("ul", { className: "cards small" }, ...items);

function cellCard({ name, state, reachable, rooms, rooms_left: left }) {
  const shown = reachable ? state : "unreachable";
  note(`cell ${name}`, shown, `cell ${name} is ${shown}`);
  if (!reachable) return card("down", `cell ${name}`, undefined, shown);
  return card(state, `cell ${name}`, left < 0 || state !== "active" ? undefined : rooms / (rooms + left || 1), `${rooms} live, ${state === "active" ? spaceFor(left) : state}`);
}

function kindCard({ engine, profile, speakers, rooms_left: left }, i) {
  return card("", `${engine}, ${profile}${i === 0 ? " (default)" : ""}`, undefined, `${spaceFor(left)}, of ${speakers} speakers each`);
}

function nodeCard({ cell, name, role, state, rooms, standbys, fill }, where) {
  note(`${cell} ${name}`, state, `${name}${where} is ${state}`);
  const work = { relay: `, ${rooms} + ${standbys} standby`, mixer: `, ${rooms} mixed` }[role] ?? "";
  return card(state, name, fill, state + work);
}

async function drawNodes(control) {
  const [{ cells }, { nodes, unreachable = [] }, capacity] = await Promise.all(["cells", "nodes", "capacity"].map((list) => control.request("GET", `/v1/${list}`)));
  note("service", true, "the service answers again");
  say("");
  ui.kinds.replaceChildren(...(capacity.kinds ?? []).map(kindCard));
  const lacking = capacity.unreachable?.map(({ cell }) => cell).join(" and ");
  ui.summary.textContent = `${capacity.rooms} live, and ${spaceFor(capacity.rooms_left)} of the default kind${lacking ? `, not counting cell ${lacking}` : ""}`;
  ui.cells.replaceChildren(...(cells.length > 1 ? cells.map(cellCard) : []));
  ui.nodes.replaceChildren(...cells.flatMap(({ name }) => {
    const where = cells.length > 1 ? ` in cell ${name}` : "";
    const here = ({ cell }) => cell === name;
    const heading = make("h2", {}, `Nodes${where}`);
    if (unreachable.some(here)) return [heading, make("p", { className: "bad" }, unreachable.find(here).reason)];
    return [
      heading, cards(nodes.filter(here).map((node) => nodeCard(node, where))),
      make("h2", {}, `Capacity spoken for${where}`),
      cards(capacity.resources.filter(here).map(({ name, fill, reserve }) => card("", `${name} ${percent(fill)}`, fill, reserve))),
    ];
  }));
}

/** Returns how long ago the end of a room's playlist was captured, in seconds. */
async function distanceFromLive(room) {
  const playlist = await Promise.any(cell.edges.slice(0, 2).map(async (edge) => {
    const response = await fetch(`${edge}/live/${room}/index.m3u8`, { signal: AbortSignal.timeout(2 * LOOK_MS) });
    return response.ok ? response.text() : Promise.reject();
  }));
  const [date, ...lines] = playlist.split("#EXT-X-PROGRAM-DATE-TIME:").pop().split("\n");
  const parts = lines.reduce((sum, line) => sum + Number(/^#EXT-X-PART:DURATION=([\d.]+)/.exec(line)?.[1] ?? 0), 0);
  return (Date.now() - Date.parse(date)) / 1000 - parts;
}

async function drawRooms(control) {
  const { rooms } = await control.request("GET", "/v1/rooms");
  // The list is ordered by cell. The first few of each stay the same as other rooms come and go.
  const byCell = [...Map.groupBy(rooms, (room) => room.cell).values()];
  const sample = byCell.flatMap((ofCell) => ofCell.slice(0, Math.ceil(ROOMS_SHOWN / byCell.length)));
  ui.rooms.replaceChildren(...await Promise.all(sample.map(async (room) => {
    for (const role of ["relay", "mixer"]) note(`${room.id} ${role}`, room[role], `room ${room.id} has moved to ${room[role]}`);
    const behind = await distanceFromLive(room.id).catch(() => NaN);
    // A part is due every half second, about half a second late.
    const distance = make("span", { className: behind < 1.5 ? "" : "bad" }, isNaN(behind) ? "no answer" : `${behind.toFixed(1)} s`);
    const name = make("a", { href: `${cell.edges[0]}/watch/${room.id}` }, room.id);
    return make("tr", {}, ...[name, room.cell, room.engine, room.speakers, room.relay, room.standby ?? "none", room.mixer, distance].map((value) => make("td", {}, value)));
  })));
  return (1000 * rooms.length) / ROOMS_PER_SECOND;
}

/** Takes away the nodes and the capacity, and says what can still be found out. */
async function forgetNodes(since) {
  for (const list of [ui.cells, ui.kinds, ui.nodes]) list.replaceChildren();
  note("service", false, "the service does not answer");
  ui.summary.textContent = `state unknown: no answer since ${since.toLocaleTimeString()}`;
  const probe = (url) => fetch(`${url}/static/cell.json`, { cache: "no-store", signal: AbortSignal.timeout(2 * LOOK_MS) });
  const reached = (await Promise.allSettled(cell.control.map(probe))).filter(({ value }) => value?.ok).length;
  if (!last.get("service")) say(`The service does not answer. This page reaches ${reached} of ${cell.control.length} control nodes.`, true);
}

function forgetRooms(_, failure) {
  const why = failure ? explain(failure) : "The service does not answer.";
  ui.rooms.replaceChildren(make("tr", {}, make("td", { colSpan: 8, className: "bad" }, `Unknown. ${why}`)));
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
    for (const part of [ui.summary, ui.cells, ui.kinds, ui.nodes, ui.rooms]) part.replaceChildren();
    say(explain(error), true);
  }
}

if (link.has("token")) await Promise.all([keep(drawNodes, forgetNodes), keep(drawRooms, forgetRooms)]);
else say("This page needs the operator's token. `kiteline pages` prints a link that has it.", true);

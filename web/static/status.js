// The operator's view of the service, looked at often enough to watch a failover happen.

import { cell, controlFor, link, make, say, trying, ui } from "./page.js";

const LOOK_MS = 500;
// Each room that is listed is followed like a viewer would, so a large service shows a sample.
const ROOMS_SHOWN = 20;
// The whole list of a large service is megabytes. It is fetched at this many rooms a second.
const ROOMS_PER_SECOND = 2000;
const LOG_LINES = 30;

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

function nodeCard({ cell, name, role, state, rooms, standbys, fill }, where) {
  note(`${cell} ${name}`, state, `${name}${where} is ${state}`);
  const work = { relay: `, ${rooms} + ${standbys} standby`, mixer: `, ${rooms} mixed` }[role] ?? "";
  return card(state, name, fill, state + work);
}

async function drawNodes(control) {
  const [{ cells }, { nodes, unreachable = [] }, capacity] = await Promise.all(["cells", "nodes", "capacity"].map((list) => control.request("GET", `/v1/${list}`)));
  const lacking = capacity.unreachable?.map(({ cell }) => cell).join(" and ");
  ui.summary.textContent = `${capacity.rooms} live, and ${spaceFor(capacity.rooms_left)}${lacking ? `, not counting cell ${lacking}` : ""}`;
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

async function keep(draw, control) {
  for (;;) {
    let pause = 0;
    await trying(async () => (pause = await draw(control)))();
    await new Promise((done) => setTimeout(done, LOOK_MS + (pause ?? 0)));
  }
}

if (link.has("token")) for (const draw of [drawNodes, drawRooms]) keep(draw, controlFor(link.get("token")));
else say("This page needs the operator's token. `kiteline pages` prints a link that has it.", true);

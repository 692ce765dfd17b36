// The service's public addresses, which any edge or control node tells.

import { afterTimeout } from "./abort.js";

const PATIENCE_MS = 5000;

/** @param {string} origin */
async function ask(origin) {
  const response = await fetch(`${origin}/static/cell.json`, { signal: afterTimeout(PATIENCE_MS) });
  if (!response.ok) throw new Error(`${origin} answers ${response.status}; give the URL of an edge or a control node`);
  return response.json();
}

/** A client that is given a Directory in place of URLs outlives the replacement of every control node. */
export class Directory {
  /** The control nodes, those of the cell that was asked first. @type {string[]} */
  control = [];
  /** If the cell that was asked has API nodes, its other control nodes. @type {string[]} */
  fallback = [];
  /** The edges, in the same order. @type {string[]} */
  edges = [];
  /** The control nodes of each other cell, by its name. @type {Record<string, string[]>} */
  others = {};

  #origin = "";

  /** @param {string} url That of any edge or control node. Tokens go to the addresses that it names, so take it from no link. */
  static async load(url) {
    const directory = new Directory();
    directory.#origin = url.replace(/\/$/, "");
    Object.assign(directory, await ask(directory.#origin));
    return directory;
  }

  /** Brings the addresses up to date, though the node that first told them may be gone. */
  async renew() {
    const anyOf = (/** @type {string[]} */ origins) => Promise.any(origins.map(ask));
    const edge = this.edges[Math.floor(Math.random() * this.edges.length)];
    const present = await anyOf(edge ? [this.#origin, edge] : [this.#origin]).catch(() => anyOf([...this.control, ...this.fallback]));
    Object.assign(this, { fallback: [] }, present);
    return this;
  }

  /** Returns the control nodes, with those of a room's own cell first. */
  controlOf(room = "") {
    return [...new Set([...this.homeOf(room), ...this.control])];
  }

  /** Returns the control nodes of a room's own cell. */
  homeOf(room = "") {
    const home = /^(.+)-[^-]+$/.exec(room)?.[1] ?? "";
    const elsewhere = Object.values(this.others).flat();
    return Object.hasOwn(this.others, home) ? this.others[home] : this.control.filter((url) => !elsewhere.includes(url));
  }

  /** Returns the nodes that a room's clients ask only if its cell's API nodes do not answer. Another cell names its own. */
  fallbackOf(room = "") {
    const home = this.homeOf(room);
    if (this.fallback.length === 0 || Object.values(this.others).includes(home)) return [];
    return [...this.fallback, ...this.control.filter((url) => !home.includes(url))];
  }
}

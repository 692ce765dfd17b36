// The service's public addresses, which any edge or control node tells.

const PATIENCE_MS = 5000;

/** @param {string} origin */
async function ask(origin) {
  const response = await fetch(`${origin}/static/cell.json`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Error(`${origin} answers ${response.status}; give the URL of an edge or a control node`);
  return response.json();
}

/** A client that is given a Directory in place of URLs outlives the replacement of every control node. */
export class Directory {
  /** The control nodes, those of the cell that was asked first. @type {string[]} */
  control = [];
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
    Object.assign(this, await anyOf(edge ? [this.#origin, edge] : [this.#origin]).catch(() => anyOf(this.control)));
    return this;
  }

  /** Returns the control nodes, with those of a room's own cell first. */
  controlOf(room = "") {
    const home = /^(.+)-[^-]+$/.exec(room)?.[1] ?? "";
    return [...new Set([...(Object.hasOwn(this.others, home) ? this.others[home] : []), ...this.control])];
  }
}

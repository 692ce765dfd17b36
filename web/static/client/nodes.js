// The control nodes that a client knows, and which of them it asks next.

// A longer list of nodes than this may be of several cells.
const USUAL_NODES = 3;

/** @typedef {{control: string[], fallback?: string[]}} Named The nodes to ask, and those to ask if none of these answers. */

export class Nodes {
  /** The index in `urls` of the node to ask. */
  present = 0;
  /** A node keeps its place here, which requests on their way go by. */
  urls;

  #discover;
  #passedOver = 0;
  /** If all clients went through the nodes in one direction, those of a dead node would all turn to one survivor. */
  #backward = Math.random() < 0.5;
  /** The nodes to prefer, as the service last named them. @type {string[]} */
  #preferred = [];
  /** Every index in `urls`, in this client's own order, once some nodes are preferred. @type {number[] | undefined} */
  #order;

  /** @param {string[]} urls @param {() => Promise<string[]>} [discover] Returns the present URLs, when all of these have failed. */
  constructor(urls, discover) {
    if (urls.length === 0) throw new TypeError("give the URL of at least one control node");
    this.urls = urls.map(trim);
    this.#discover = discover;
  }

  /** Adds nodes to ask if none of the others answers. @param {string[]} [fallback] */
  fallBackOn(fallback = []) {
    if (fallback.length === 0) return this;
    const named = { control: [...this.urls], fallback: fallback.map(trim) };
    this.#add(named.fallback);
    this.#prefer(named, "");
    return this;
  }

  /** Begins at a random one of some nodes, or of all if it knows none of those, unless some are preferred. @param {string[]} among */
  beginAtRandom(among) {
    const chosen = [...this.urls.keys()].filter((node) => among.map(trim).includes(this.urls[node]));
    const candidates = chosen.length > 0 ? chosen : [...this.urls.keys()];
    if (!this.#order) this.present = candidates[Math.floor(Math.random() * candidates.length)];
  }

  /** @param {number} node */
  isPreferred(node) {
    return this.#preferred.includes(this.urls[node]);
  }

  /**
   * Takes note of the nodes that an answer has named. The client keeps its order until other nodes are named, since it
   * may have failed to reach the preferred ones.
   * @param {number} from @param {Named} named
   */
  learn(from, named) {
    if (`${named.control}` !== `${this.#preferred}`) this.reorder(from, named);
  }

  /**
   * Turns to the preferred nodes, and returns whether it has any. A token goes to a URL that the client was not given only if
   * the cell has API nodes, and the client has just reached a node at the URL that the cell names. None goes from HTTPS to HTTP.
   * @param {number} from @param {Named} named
   */
  reorder(from, { control, fallback = [] }) {
    const [url, all] = [this.urls[from], [...control, ...fallback]];
    const safe = url.startsWith("https:") ? /^https:\/\// : /^https?:\/\//;
    if (fallback.length > 0 && all.includes(url)) this.#add(all.filter((other) => safe.test(other)));
    if (!this.urls.some((known) => control.includes(known))) return false;
    this.#prefer({ control, fallback }, url);
    return true;
  }

  /** One fallback comes early, as it would take too long to wait for each of many dead nodes. @param {Required<Named>} named */
  #prefer({ control, fallback }, first = "") {
    const indexes = shuffled([...this.urls.keys()]).sort((a, b) => Number(this.urls[b] === first) - Number(this.urls[a] === first));
    const spare = indexes.filter((node) => fallback.includes(this.urls[node]));
    const preferred = indexes.filter((node) => control.includes(this.urls[node]) && !spare.includes(node));
    this.#order = [...new Set([...preferred.slice(0, USUAL_NODES), ...spare.slice(0, 1), ...preferred, ...spare, ...indexes])];
    [this.present, this.#preferred] = [this.#order[0], control];
  }

  /** Turns from a node that has failed, unless another request has done so. @param {number} node */
  passOver(node) {
    if (this.present !== node) return;
    this.present = this.after(node);
    if (++this.#passedOver % this.urls.length === 0) this.#discover?.().then((urls) => this.#turnToNew(urls), () => {});
  }

  /** @param {string[]} urls */
  #turnToNew(urls) {
    const known = this.urls.length;
    if (this.#add(urls) > known) this.present = known;
  }

  /** Returns how many nodes are then known. @param {string[]} urls */
  #add(urls) {
    for (const url of urls) {
      if (this.urls.includes(url)) continue;
      this.#order?.push(this.urls.length);
      this.urls.push(url);
    }
    return this.urls.length;
  }

  /** Returns the node to ask when one has failed. @param {number} node */
  after(node) {
    if (this.#order) return this.#order[(this.#order.indexOf(node) + 1) % this.#order.length];
    const before = this.#backward ? this.urls.findIndex((_, other) => this.#forwardFrom(other) === node) : -1;
    return before >= 0 ? before : this.#forwardFrom(node);
  }

  /** A cell can be lost whole, so a long list's halves take turns. @param {number} node */
  #forwardFrom(node) {
    const [all, half] = [this.urls.length, Math.ceil(this.urls.length / 2)];
    if (all <= USUAL_NODES) return (node + 1) % all;
    return node < half ? (node + half) % all : (node - half + 1) % half;
  }
}

/** Returns the nodes that an answer's headers name. @param {Pick<Headers, "get">} headers @returns {Required<Named>} */
export function namedIn(headers) {
  const list = (/** @type {string} */ name) => headers.get(name)?.split(/,\s*/) ?? [];
  return { control: list("Kiteline-Control"), fallback: list("Kiteline-Fallback") };
}

const trim = (/** @type {string} */ url) => url.replace(/\/$/, "");

const shuffled = (/** @type {number[]} */ items) =>
  items.map((item) => ({ item, key: Math.random() })).sort((a, b) => a.key - b.key).map(({ item }) => item);

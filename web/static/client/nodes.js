// The control nodes that a client knows, and which of them it asks next.

// A longer list of nodes than this may be of several cells.
const USUAL_NODES = 3;

export class Nodes {
  /** The index in `urls` of the node to ask. */
  present = 0;
  urls;

  #discover;
  #passedOver = 0;
  /** If all clients went through the nodes in one direction, those of a dead node would all turn to one survivor. */
  #backward = Math.random() < 0.5;

  /** @param {string[]} urls @param {() => Promise<string[]>} [discover] Returns the present URLs, when all of these have failed. */
  constructor(urls, discover) {
    if (urls.length === 0) throw new TypeError("give the URL of at least one control node");
    this.urls = urls.map((url) => url.replace(/\/$/, ""));
    this.#discover = discover;
  }

  /** Turns from a node that has failed, unless another request has done so. @param {number} node */
  passOver(node) {
    if (this.present !== node) return;
    this.present = this.after(node);
    if (++this.#passedOver % this.urls.length === 0) this.#discover?.().then((urls) => this.#learn(urls), () => {});
  }

  /** Turns to any nodes that are new. The old keep their places, which requests on their way go by. @param {string[]} urls */
  #learn(urls) {
    const added = urls.filter((url) => !this.urls.includes(url));
    if (added.length > 0) [this.present, this.urls] = [this.urls.length, [...this.urls, ...added]];
  }

  /** Returns the node to ask when one has failed. @param {number} node */
  after(node) {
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

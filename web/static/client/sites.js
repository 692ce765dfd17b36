// Which of a cell's sites a speaker uses, where the cell has relays in several regions.

/** @import { Post, Relays, RelaySite, Sites } from "./api.js" */
/** @import { Platform } from "./platform.js" */

// A browser repeats a probe after 250 ms and after 750. Without an answer by this time, UDP is blocked.
const PROBE_MS = 1000;
/** Stands for the room's primary at a site where it has none yet. Our offer makes control appoint one. @type {Post} */
export const ANY_RELAY = { node: "", run: 0, epoch: 0 };

export class Locator {
  /** Our site, once we know it. The cell's own region is "". @type {string | undefined} */
  site;
  /** The site that the application has named, if it has. @type {string | undefined} */
  wanted;

  #place;
  #platform;
  /** @type {Relays} */
  #home = { version: 0 };
  /** @type {Sites} */
  #sites = { version: 0, list: [] };
  /** The sites that have refused us. @type {Set<string | undefined>} */
  #full = new Set();
  #probing = false;
  #placed = 0;

  /**
   * @param {(relays: Relays, site?: string) => void} place Is called with the relays to use, whenever they may have changed.
   * @param {Platform} platform
   */
  constructor(place, platform) {
    this.#place = place;
    this.#platform = platform;
  }

  /** @param {{relays?: Relays, sites?: Sites}} signal */
  hear({ relays, sites }) {
    if (sites && sites.version >= this.#sites.version) this.#sites = sites;
    else if (relays && relays.version > this.#home.version) this.#home = relays;
    else return;
    if (this.wanted || this.#sites.list.length === 0) this.site ??= this.#named(this.wanted)?.name ?? "";
    if (this.site === undefined) this.#probe();
    else this.#update();
  }

  /** Notes that a site has no space for us. @param {string} site */
  refusedBy(site) {
    this.#full.add(site);
  }

  /** Is called while no relay serves us. Until then we stay at a site that is down: it may only be cut off from control. */
  stranded() {
    const own = this.#named(this.site);
    if (own && !this.#usable(own)) this.#probe();
  }

  /** @param {string | undefined} wanted */
  #named(wanted) {
    return this.#sites.list.find(({ name = "" }) => name === wanted);
  }

  /** @param {RelaySite} site */
  #usable(site) {
    return Boolean(site.probes?.length) && !this.#full.has(site.name);
  }

  async #probe() {
    if (this.#probing) return;
    this.#probing = true;
    this.site = await nearest(this.#sites.list.filter((site) => this.#usable(site)), this.#platform);
    this.#probing = false;
    this.#update();
  }

  #update() {
    if (!this.#named(this.site)) this.site = ""; // Its last relay has been removed.
    const far = this.site ? { primary: ANY_RELAY, ...this.#named(this.site) } : undefined;
    this.#place({ ...(far ?? this.#home), version: ++this.#placed }, this.site);
  }
}

/**
 * Returns the name of the site that answers first, or "" if none does. Each relay stands in for a STUN server.
 * @param {RelaySite[]} sites @param {Platform} platform @returns {Promise<string>}
 */
async function nearest(sites, platform) {
  if (sites.length === 1) return sites[0].name ?? "";
  const peers = sites.map(({ probes = [] }) => platform.newPeer({ iceServers: [{ urls: probes.map((at) => `stun:${at}`) }] }));
  try {
    const answers = peers.map((peer, i) => new Promise((done) => {
      peer.onicecandidate = ({ candidate }) => candidate?.candidate.includes(" typ srflx") && done(sites[i].name ?? "");
      peer.createDataChannel("");
    }));
    // An offer takes a certificate, and so an uneven time. The race starts once all have theirs.
    const offers = await Promise.all(peers.map((peer) => peer.createOffer()));
    await Promise.all(peers.map((peer, i) => peer.setLocalDescription(offers[i])));
    return await Promise.race([...answers, new Promise((done) => setTimeout(done, PROBE_MS, ""))]);
  } finally {
    for (const peer of peers) peer.close();
  }
}

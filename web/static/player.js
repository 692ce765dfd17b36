// Plays a room's feed through Media Source Extensions. It is short because it knows only Kiteline's
// feeds: in every rendition, segment n covers n to n + 1 s and opens with a keyframe.

import { Timeline } from "./client/timeline.js";
import { Adapter, Download, LEAST_CUSHION_S, pace } from "./player/adapt.js";
import { Edges, NoFeed, sleep } from "./player/edges.js";
import { parsePlaylist, parseRenditions } from "./player/playlist.js";

export { NoFeed };

/** @typedef {import("./player/playlist.js").Rendition} Rendition */

// The buffer reaches this far on either side of the picture.
const AHEAD_S = 30;
const BEHIND_S = 30;
// A failover holds the picture for at most 3 s, which faster playback wins back without
// skipping anything. A player that is further behind has sat through an outage, and jumps.
// The feed then catches up in several steps, and the player follows each of them.
export const LONGEST_HOLD_S = 3;
const CATCH_UP_S = 10;
// The speed is set, and a download judged, this often.
const TICK_MS = 50;
// A probe takes the link from the feed, and so gets no longer than this.
const PROBE_MS = 700;

const now = () => performance.now() / 1000;
/** @type {(target: EventTarget, event: string) => Promise<unknown>} */
const once = (target, event) => new Promise((resolve) => target.addEventListener(event, resolve, { once: true }));
/** @type {<T>(parse: (text: string) => T) => (body: Uint8Array) => T} */
const asText = (parse) => (body) => parse(new TextDecoder().decode(body));
/** @type {<T>(body: T) => T} */
const asIs = (body) => body;

export class Player {
  static supported = Boolean(window.MediaSource && AbortSignal.any);

  /** The newest playlist, once there is one, and the `performance.now()` at which the feed was last seen to grow. */
  playlist = /** @type {import("./player/playlist.js").Playlist} */ (/** @type {unknown} */ (undefined));
  grewAt = -Infinity;
  /** @type {Rendition | undefined} What was last loaded. */
  rendition;
  /** Fires the feed's own events, "tiles" and "message", at their frames. */
  timeline;

  #video;
  #edges;
  #replay;
  #adapter = new Adapter([], 0);
  /** @type {Map<Rendition, Promise<Uint8Array<ArrayBuffer>>>} */
  #inits = new Map();
  #next = { segment: 0, part: 0 }; // to be loaded
  #loading = new AbortController();
  #jumpedAt = -Infinity;
  /** @type {(value?: unknown) => void} */
  #wake = () => {};
  #stopped = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {string[]} edges Their origins, in order of preference.
   * @param {string} room
   * @param {boolean} replay Whether to play from the feed's start.
   */
  constructor(video, edges, room, replay) {
    this.#video = video;
    this.timeline = new Timeline(video);
    this.#edges = new Edges(edges, room);
    this.#replay = replay;
    for (const event of ["timeupdate", "play"]) video.addEventListener(event, () => this.#wake());
    video.addEventListener("error", () => this.#interrupt());
    video.addEventListener("seeking", () => this.#loadFrom(video.currentTime));
  }

  /** Whether no edge gives what is needed next. The player goes on trying. */
  get unreachable() {
    return this.#edges.unreachable;
  }

  /** When the picture on screen was captured, in milliseconds since 1970. */
  get capturedAt() {
    const at = this.#video.currentTime;
    const dates = [...this.playlist.dates];
    const [segment, date] = dates.findLast(([segment]) => segment <= at) ?? dates[0];
    return date + 1000 * (at - segment);
  }

  /** Plays for as long as the page is open, or until it fails, as with NoFeed. */
  async play() {
    const ticker = setInterval(() => this.#stayLive(), TICK_MS);
    try {
      const [renditions, playlist] = await Promise.all([this.#edges.get("main.m3u8", asText(parseRenditions)), this.#getPlaylist("")]);
      if (!renditions.length) throw new Error("This browser cannot play the feed.");
      [this.#adapter, this.playlist] = [new Adapter(renditions, now()), playlist];
      await Promise.all([this.#followPlaylist(), this.#keepPlaying()]);
    } finally {
      clearInterval(ticker);
      this.#stopped = true;
      this.#interrupt();
    }
  }

  /**
   * All renditions share one commit, so the best one's playlist speaks for each.
   * @param {string} query
   */
  #getPlaylist(query) {
    return this.#edges.get(`index.m3u8${query}`, asText(parsePlaylist));
  }

  async #followPlaylist() {
    while (!this.playlist.ended && !this.#stopped) {
      const { segments, parts, end } = this.playlist;
      const newer = await this.#getPlaylist(`?_HLS_msn=${segments}&_HLS_part=${parts}`);
      if (newer.end > end || newer.ended) [this.playlist, this.grewAt] = [newer, performance.now()];
      else await sleep(250); // A cache in front has ignored the query.
      this.#wake();
    }
  }

  // A MediaSource ends with a frame that the browser cannot decode, and a new one goes on from the next segment.
  // It also has the same tracks for life, so it takes a new one to give up the picture or bring it back.
  async #keepPlaying() {
    const { ended, end, start } = this.playlist;
    // A start late in a segment would wait for the next one too.
    const live = Math.max(start, end - LEAST_CUSHION_S, Math.floor(end - LEAST_CUSHION_S + 0.4));
    let from = this.#replay || ended ? 0 : live;
    while (!this.#stopped) {
      try {
        from = await this.#fill(from);
      } catch (error) {
        if (error instanceof NoFeed) throw error;
        console.warn(error);
        from = Math.floor(Math.max(from, this.#video.currentTime)) + 1;
        await sleep(1000);
      }
    }
  }

  /**
   * Gives the video a new MediaSource, and keeps that filled until other tracks are needed. It returns where to go on.
   * @param {number} from
   */
  async #fill(from) {
    const [video, source, first] = [this.#video, new MediaSource(), this.#adapter.rendition];
    video.src = URL.createObjectURL(source);
    await once(source, "sourceopen");
    URL.revokeObjectURL(video.src);
    const buffer = source.addSourceBuffer(first.type);
    source.duration = this.playlist.end;
    this.rendition = /** @type {Rendition | undefined} */ (undefined);
    this.#next = { segment: Math.floor(Math.max(0, Math.min(from, this.playlist.end - 0.1))), part: 0 };
    video.currentTime = from;

    while (!this.#stopped) {
      if (buffer.updating) await once(buffer, "updateend");
      if (video.error) throw new Error(video.error.message);
      const open = source.readyState === "open";
      if (open && source.duration < this.playlist.end) source.duration = this.playlist.end;

      const next = this.#nextFile();
      if (buffer.buffered.length && buffer.buffered.start(0) < video.currentTime - 2 * BEHIND_S) {
        buffer.remove(0, video.currentTime - BEHIND_S);
      } else if (next && this.#next.segment < Math.max(from, video.currentTime) + AHEAD_S) {
        const starved = !video.paused && video.readyState < video.HAVE_FUTURE_DATA;
        const chosen = this.#adapter.choose(this.#buffered, starved, now());
        // Only a segment's first part opens with a keyframe. A move up can wait for the next, and a move down cannot.
        const begun = this.#next.part ? this.rendition : undefined;
        if (begun && chosen.bandwidth < begun.bandwidth) this.#moveTo(this.#next.segment);
        else if ((begun ?? chosen).video === first.video) await this.#load(buffer, begun ?? chosen, next);
        else break;
      } else {
        if (open && !next && this.playlist.ended) source.endOfStream();
        await new Promise((resolve) => (this.#wake = resolve));
      }
    }
    return video.readyState ? video.currentTime : from;
  }

  /** Returns the file to load now, if there is one. The part that is about to come is asked for already, which saves a round trip. */
  #nextFile() {
    const [{ segment, part }, { segments, parts, partsPerSegment, ended }] = [this.#next, this.playlist];
    const nextSegment = { segment: segment + 1, part: 0 };
    // A whole segment saves a round trip, but a player that is running dry can use its first part sooner.
    const dry = !ended && this.#video.played.length > 0 && this.#buffered < LEAST_CUSHION_S && !this.#replay;
    if (segment < segments && part === 0 && !dry) return { file: `${segment}.m4s`, length: 1, after: nextSegment, listed: true };
    const listed = segment < segments || (segment === segments && part < parts);
    if (!listed && (ended || segment > segments || part > parts)) return undefined;
    const after = part + 1 < partsPerSegment ? { segment, part: part + 1 } : nextSegment;
    return { file: `${segment}.${part}.m4s`, length: 1 / partsPerSegment, after, listed };
  }

  /**
   * Appends a file, unless the viewer seeks meanwhile, or the link turns out too slow for it.
   * @param {SourceBuffer} buffer
   * @param {Rendition} rendition
   * @param {{file: string, length: number, after: {segment: number, part: number}, listed: boolean}} next
   */
  async #load(buffer, rendition, { file, length, after, listed }) {
    const [download, { signal }] = [new Download(), (this.#loading = new AbortController())];
    const judge = setInterval(() => {
      if (this.#adapter.abandons(download, this.#buffered, now())) this.#moveTo(this.#next.segment);
    }, TICK_MS);
    try {
      const progress = (/** @type {number} */ received, /** @type {number} */ total) => download.note(now(), received, total);
      const [init, media] = await Promise.all([this.#init(rendition), this.#edges.get(rendition.folder + file, (body) => {
        clearInterval(judge);
        this.#adapter.learn(download, length, now());
        return body;
      }, { signal, progress })]);
      if (rendition !== this.rendition) {
        if (this.rendition) buffer.changeType(rendition.type);
        buffer.appendBuffer(init);
        this.rendition = rendition;
        await once(buffer, "updateend");
      }
      signal.throwIfAborted();
      buffer.appendBuffer(media);
      this.timeline.read(media, buffer.timestampOffset);
      this.#next = after;
      if (!after.part) this.#probe(`${after.segment - 1}.0.m4s`);
    } catch (error) {
      if (error instanceof NoFeed && !listed) await sleep(250); // The feed has ended without that part, as its playlist will say.
      else if (!signal.aborted) throw error;
    } finally {
      clearInterval(judge);
    }
  }

  /** @param {Rendition} rendition */
  #init(rendition) {
    const init = this.#inits.get(rendition) ?? this.#edges.get(`${rendition.folder}init.mp4`, asIs);
    this.#inits.set(rendition, init);
    return init;
  }

  /**
   * Now and then, times the download of a part in a better rendition.
   * @param {string} file
   */
  #probe(file) {
    const [rendition, download] = [this.#adapter.probe(this.#buffered, now()), new Download()];
    if (!rendition) return;
    this.#edges.get(rendition.folder + file, () => this.#adapter.probed(rendition, download, now()), {
      signal: AbortSignal.timeout(PROBE_MS),
      progress: (received, total) => download.note(now(), received, total),
    }).catch(() => {}); // Too slow, then.
  }

  /** @param {number} at */
  #loadFrom(at) {
    const until = this.#bufferedUntil(at);
    const segment = Math.floor(Math.max(0, Math.min(until, this.playlist.end - 0.1)));
    const inStep = segment === this.#next.segment || (segment + 1 === this.#next.segment && until > at);
    if (!inStep) this.#moveTo(segment);
    this.#wake();
  }

  /** @param {number} segment */
  #moveTo(segment) {
    this.#next = { segment, part: 0 };
    this.#interrupt();
  }

  #interrupt() {
    this.#loading.abort();
    this.#wake();
  }

  /** The seconds that can be played without another download. */
  get #buffered() {
    return this.#bufferedUntil(this.#video.currentTime) - this.#video.currentTime;
  }

  /** @param {number} at */
  #bufferedUntil(at) {
    const { buffered } = this.#video;
    for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= at && at < buffered.end(i)) return buffered.end(i);
    return at;
  }

  #stayLive() {
    const video = this.#video;
    if (this.#replay || !video.readyState || (video.paused && video.readyState > video.HAVE_METADATA)) return;
    const { end, ended, partsPerSegment } = this.playlist;
    if (ended) {
      if (this.grewAt > 0) video.playbackRate = 1;
      return;
    }
    // The live end moves on between two playlists, until a part is overdue. The viewer's own clock may be wrong, and is not used.
    const live = end + (this.grewAt < 0 ? 0 : Math.min(now() - this.grewAt / 1000, 1 / partsPerSegment));
    const late = live - this.#adapter.cushion - video.currentTime;
    const catchingUp = now() - this.#jumpedAt < CATCH_UP_S;
    // A jump is let land before the next, or a viewer on a slow link would never see a picture.
    if (late > (catchingUp ? 1.5 : LONGEST_HOLD_S) && !video.seeking) {
      this.#jumpedAt = now();
      this.#loadFrom((video.currentTime += late));
    }
    const speed = pace(video.playbackRate, late, this.#buffered, this.#adapter.cushion);
    if (speed !== video.playbackRate) video.playbackRate = speed;
  }
}

// Plays a room's feed through Media Source Extensions. It is short because it knows only Kiteline's
// feeds: in every rendition, segment n covers n to n + 1 s and opens with a keyframe.

import { Failure } from "./errors.js";
import { Access } from "./player/access.js";
import { Adapter, Download, LEAST_CUSHION_S } from "./player/adapt.js";
import { ServiceClock } from "./player/clock.js";
import { Edges, NoFeed, sleep } from "./player/edges.js";
import { NativePlayback } from "./player/native.js";
import { Pacer } from "./player/pace.js";
import { parseGaps, parsePlaylist, parseRenditions } from "./player/playlist.js";
import { SizeLimit } from "./player/size.js";
import { Timeline } from "./timeline.js";

/** @typedef {import("./player/playlist.js").Rendition} Rendition */

// The buffer reaches this far on either side of the picture.
const AHEAD_S = 30;
const BEHIND_S = 30;
// A failover holds the picture for at most 3 s, which faster playback wins back without
// skipping anything. A player that is further behind has sat through an outage, and jumps.
// The feed then catches up in several steps, and the player follows each of them.
const LONGEST_HOLD_S = 3;
const CATCH_UP_S = 10;
// The speed is set, and a download judged, this often.
const TICK_MS = 50;
// A probe takes the link from the feed, and so gets no longer than this.
const PROBE_MS = 700;
// A seek by less than this is the player's own, as when it changes tracks, and not the viewer's.
const LEAST_SEEK_S = 0.5;
// A video runs dry up to this long before the end of its media, and a segment's first frame may come as long after its start.
const GAP_MARGIN_S = 0.25;
// An edge that cannot reach the stores marks no gaps, so a load that goes on failing asks for them this often.
const GAP_CHECK_MS = 10_000;
// The token and the progress of a browser that plays by itself are looked at this often.
const NATIVE_CHECK_MS = 1000;

const now = () => performance.now() / 1000;
/** @type {(target: EventTarget, event: string) => Promise<unknown>} */
const once = (target, event) => new Promise((resolve) => target.addEventListener(event, resolve, { once: true }));
/** @type {<T>(parse: (text: string) => T) => (body: Uint8Array) => T} */
const asText = (parse) => (body) => parse(new TextDecoder().decode(body));
/** @type {<T>(body: T) => T} */
const asIs = (body) => body;

export class Player {
  /** Whether the browser has Media Source Extensions. One without, as on an iPhone, is left to play the feed by itself. */
  static supported = Boolean(globalThis.MediaSource && AbortSignal.any);

  /** The newest playlist, once there is one, and the `performance.now()` at which the feed was last seen to grow. */
  playlist = /** @type {import("./player/playlist.js").Playlist} */ (/** @type {unknown} */ (undefined));
  grewAt = -Infinity;
  /** @type {Rendition | undefined} What was last loaded. */
  rendition;
  /** Fires the feed's own events, "tiles" and "message", at their frames. */
  timeline;

  #video;
  #size;
  #access;
  #edges;
  #clock;
  /** Whether the viewer has chosen to be behind the live end. */
  #rewound;
  /** Whether the video's present source has been played, or has inherited a pause. Until then it is paused by nobody's choice. */
  #started = false;
  /** Whether the video has had a source from this player. */
  #attached = false;
  /** Whether the viewer has paused. It outlasts a source. */
  #paused = false;
  /** Where the video was before any seek that is under way. */
  #position = 0;
  #began = 0;
  /** Whether the video's speed is of our choosing. */
  #paced = false;
  /** Set if the browser plays the feed by itself. Its video then has a timeline of its own. @type {NativePlayback | undefined} */
  #native;
  /** Where such a browser is to go on, once it has opened its new source. */
  #resumeAt = 0;
  #adapter = new Adapter([], 0);
  #pacer = new Pacer();
  /** @type {Map<Rendition, Promise<Uint8Array<ArrayBuffer>>>} */
  #inits = new Map();
  #next = { segment: 0, part: 0 }; // to be loaded
  /** @type {Set<number>} The segments that a recovery has gone on without. They are asked for only once a load keeps failing. */
  #gaps = new Set();
  #askedForGaps = false;
  #loading = new AbortController();
  #jumpedAt = -Infinity;
  /** @type {(value?: unknown) => void} */
  #wake = () => {};
  #stop = new AbortController();

  /**
   * @param {HTMLVideoElement} video
   * @param {string[]} edges Their origins, in order of preference.
   * @param {string} room
   * @param {object} [options]
   * @param {boolean} [options.replay] Plays from the feed's start, as the player of an ended room always does.
   * @param {import("./player/access.js").TokenSource} [options.token] For a private room. A function is called before each expiry.
   * @param {number} [options.maxHeight] See the property.
   */
  constructor(video, edges, room, { replay = false, token, maxHeight } = {}) {
    this.#size = new SizeLimit(video);
    this.maxHeight = maxHeight;
    const { signal } = this.#stop;
    this.#video = video;
    this.timeline = new Timeline(video, { signal });
    this.#access = new Access(token, signal);
    this.#edges = new Edges(edges, room, this.#access, signal);
    this.#clock = new ServiceClock(() => this.#edges.peek("clock.json"));
    this.#rewound = replay;
    for (const event of ["timeupdate", "play"]) video.addEventListener(event, () => this.#wake(), { signal });
    for (const event of ["play", "playing"]) video.addEventListener(event, () => (this.#started = true), { signal });
    for (const event of ["play", "pause"]) video.addEventListener(event, () => this.#notePause(), { signal });
    video.addEventListener("error", () => this.#interrupt(), { signal });
    video.addEventListener("loadedmetadata", () => this.#resume(), { signal });
    video.addEventListener("seeking", () => this.#followSeek(), { signal });
    for (const event of ["seeking", "waiting", "emptied"]) video.addEventListener(event, () => this.#pacer.interrupt(), { signal });
  }

  /**
   * The tallest picture to take, in pixels, or 0 for sound alone. If it is undefined, the video element's size decides.
   * It may be changed during play. A browser that plays the feed by itself chooses by itself.
   */
  get maxHeight() {
    return this.#size.maxHeight;
  }

  set maxHeight(pixels) {
    const valid = pixels === undefined || (typeof pixels === "number" && pixels >= 0);
    if (!valid) throw new TypeError(`maxHeight must be a number of pixels, 0 for sound alone, or undefined, and not ${pixels}`);
    this.#size.maxHeight = pixels;
    this.#wake();
  }

  /**
   * It is "early" until the room goes live, and "waiting" while the feed stands still for longer than a failover may hold it.
   * In a browser that plays by itself, it is "waiting" too while the picture stands still or is far behind.
   * @returns {"connecting" | "early" | "live" | "paused" | "rewound" | "waiting" | "ended"}
   */
  get state() {
    const recent = (/** @type {number} */ ms) => now() - ms / 1000 <= LONGEST_HOLD_S + 0.5; // A playlist grows twice a second.
    if (!this.playlist) return this.#edges.early ? "early" : "connecting";
    if (this.playlist.ended) return "ended";
    if (this.#video.paused && this.#started) return "paused";
    if (this.#rewound) return "rewound";
    if (recent(this.grewAt) && (this.#native?.live ?? true)) return "live";
    return recent(this.#began) ? "connecting" : "waiting";
  }

  /** Returns the URL of one of the feed's files, such as "recording.mp4" or "thumbnail.jpg", at the edge in use. @param {string} file */
  url(file) {
    return this.#edges.url(file);
  }

  /** Returns the URLs of a file at all edges, with that of the edge in use first. @param {string} file */
  urls(file) {
    return this.#edges.urls(file);
  }

  /** Asks how many watch the room, at all edges. The count changes every few seconds. @returns {Promise<number>} */
  viewers() {
    return this.#edges.get("viewers.json", asText((text) => JSON.parse(text).viewers));
  }

  /** Returns to the live end, after a rewind or a pause. */
  goLive() {
    this.#rewound = false;
    if (this.#native) this.#attachPlaylist();
    else if (this.#late > 0) this.#video.currentTime += this.#late;
    this.#video.play().catch(() => {}); // A browser may want a click first, and then shows its button.
  }

  /** Ends all requests, and lets go of the video. A Player plays once: to play again, make a new one. */
  stop() {
    this.#halt();
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  /** Whether no edge gives what is needed next. The player goes on trying. */
  get unreachable() {
    return this.#edges.unreachable;
  }

  /** When the picture on screen was captured, in milliseconds since 1970, or NaN if that is unknown. */
  get capturedAt() {
    if (this.#native || !this.playlist?.dates.size) return NaN;
    const at = this.#video.currentTime;
    const dates = [...this.playlist.dates];
    const [segment, date] = dates.findLast(([segment]) => segment <= at) ?? dates[0];
    return date + 1000 * (at - segment);
  }

  /**
   * By how many seconds the picture on screen is behind its capture, by the service's clock.
   * The first use asks an edge for the time, and it is NaN until that has answered.
   */
  get delay() {
    const newest = [...(this.playlist?.dates.values() ?? [])].at(-1);
    return newest === undefined || this.#native || this.#stopped ? NaN : (this.#clock.now(newest) - this.capturedAt) / 1000;
  }

  /** Plays until `stop`, through the death of any edge. It throws a Failure, with the code not_found, unauthorized or unsupported. */
  async play() {
    const ticker = setInterval(() => this.#stayLive(), TICK_MS);
    this.#video.autoplay = true;
    try {
      const listed = Player.supported ? this.#edges.get("main.m3u8", asText(parseRenditions)) : [];
      const [renditions, playlist] = await Promise.all([listed, this.#getPlaylist("")]);
      [this.#adapter, this.playlist, this.#began] = [new Adapter(renditions, now()), playlist, performance.now()];
      this.#stop.signal.throwIfAborted();
      const playing = Promise.all([this.#followPlaylist(), renditions.length ? this.#keepPlaying() : this.#leaveToBrowser()]);
      await Promise.race([playing, once(this.#stop.signal, "abort")]); // A MediaSource that was let go of fires no more events.
    } catch (error) {
      if (!this.#stopped) throw error;
    } finally {
      clearInterval(ticker);
      this.#halt();
    }
  }

  async #leaveToBrowser() {
    if (!this.#video.canPlayType("application/vnd.apple.mpegurl")) throw new Failure("unsupported", "this browser cannot play the feed");
    this.#attachPlaylist();
    await Promise.all([this.#reviveBrowser(), this.#access.renewable && this.#passTokensOn()]);
  }

  /** Gives a browser that plays by itself a new source whenever it has lost the last, and an edge answers. */
  async #reviveBrowser() {
    const video = this.#video;
    const isReplay = () => video.src.endsWith("replay.m3u8");
    // A live source that is lost at the show's end has nothing more to play.
    const isLost = () => !this.#paused && (isReplay() || !this.playlist.ended) && this.#native?.isLost(isReplay());
    for (;;) {
      await sleep(NATIVE_CHECK_MS);
      this.#stop.signal.throwIfAborted();
      if (!isLost()) continue;
      await this.#getPlaylist("");
      if (isLost()) this.#attachPlaylist(isReplay() ? this.#resumeAt || video.currentTime : 0);
    }
  }

  /** Has the browser play by itself. @param {number} from Where to start, in a replay. */
  #attachPlaylist(from = 0) {
    this.#resumeAt = from;
    this.#attach(this.url(this.#rewound || this.playlist.ended ? "main-replay.m3u8" : "main.m3u8"));
    this.#native = new NativePlayback(this.#video, now());
  }

  /** A browser that plays by itself takes the token from its source's URL, so each new token needs a new source. */
  async #passTokensOn() {
    const [video, access, { signal }] = [this.#video, this.#access, this.#stop];
    for (;;) {
      await sleep(NATIVE_CHECK_MS);
      signal.throwIfAborted();
      if (this.playlist.ended) await this.#getPlaylist(""); // Only a request renews the token.
      if (video.src.includes(`${access.prefix}/`)) continue;
      // A clock that is far ahead has tokens renewed every few seconds. The source then stays for as long as it is served.
      if (access.life < 0 && await fetch(video.src, { signal }).then(({ ok }) => ok, () => false)) continue;
      signal.throwIfAborted();
      const replay = video.src.endsWith("replay.m3u8");
      if (!replay && this.playlist.ended && !video.paused) continue; // It plays the show's last seconds.
      this.#attachPlaylist(replay ? this.#resumeAt || video.currentTime : 0);
    }
  }

  #resume() {
    if (this.#resumeAt) [this.#video.currentTime, this.#resumeAt] = [this.#resumeAt, 0];
  }

  /** Gives the video a new source, which plays unless the viewer has paused the last. @param {string} url */
  #attach(url) {
    this.#notePause(); // A new source discards the events that are on their way.
    [this.#attached, this.#started] = [true, this.#paused];
    this.#video.autoplay = !this.#paused; // No sooner: a browser that pauses a video out of view resumes it only with autoplay.
    const speed = this.#video.playbackRate;
    this.#video.src = url;
    if (!this.#paced) this.#video.playbackRate = speed; // A new source resets the speed that the viewer has chosen.
  }

  /** A pause that comes with an error is the browser's, and not the viewer's. */
  #notePause() {
    const video = this.#video;
    if (this.#attached && !(video.paused && video.error)) this.#paused = video.paused && this.#started;
  }

  get #stopped() {
    return this.#stop.signal.aborted;
  }

  #halt() {
    this.#stop.abort();
    this.#interrupt();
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
    let from = this.#rewound || ended ? 0 : live;
    while (!this.#stopped) {
      try {
        from = await this.#fill(from);
      } catch (error) {
        if (error instanceof Failure || this.#stopped) throw error;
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
    this.#adapter.limit(this.#size);
    const [video, source, first] = [this.#video, new MediaSource(), this.#adapter.rendition];
    this.#attach(URL.createObjectURL(source));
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

      this.#adapter.limit(this.#size);
      const next = this.#nextFile();
      if (buffer.buffered.length && buffer.buffered.start(0) < video.currentTime - 2 * BEHIND_S) {
        buffer.remove(0, video.currentTime - BEHIND_S);
      } else if (next && this.#next.segment < Math.max(from, video.currentTime) + AHEAD_S) {
        const chosen = this.#adapter.choose(this.#buffered, this.#starved, now());
        // Only a segment's first part opens with a keyframe. A move up can wait for the next, and a move down cannot.
        const begun = this.#next.part ? this.rendition : undefined;
        if (begun && chosen.bandwidth < begun.bandwidth) this.#moveTo(this.#next.segment);
        else if ((begun ?? chosen).video === first.video) await this.#load(buffer, begun ?? chosen, next);
        else break;
      } else if (this.#adapter.rendition.video !== first.video) {
        break;
      } else {
        if (open && !next && this.playlist.ended) source.endOfStream();
        await new Promise((resolve) => (this.#wake = resolve));
      }
    }
    return video.readyState ? video.currentTime : from;
  }

  /** Returns the file to load now, if there is one. The part that is about to come is asked for already, which saves a round trip. */
  #nextFile() {
    if (this.#gaps.has(this.#next.segment)) this.#next = { segment: this.#afterGap(this.#next.segment), part: 0 };
    const [{ segment, part }, { segments, parts, partsPerSegment, ended }] = [this.#next, this.playlist];
    const nextSegment = { segment: segment + 1, part: 0 };
    // A whole segment saves a round trip, but a player that is running dry can use its first part sooner.
    const dry = !ended && this.#video.played.length > 0 && this.#buffered < LEAST_CUSHION_S && !this.#rewound;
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
    const asked = now();
    const judge = setInterval(() => {
      const hopeless = this.#starved && this.#adapter.givesUpPicture(now() - asked, now());
      if (hopeless || this.#adapter.abandons(download, this.#buffered, now())) this.#moveTo(this.#next.segment);
      // The feed has ended without this part. A proxy that has its own error pages hides the edge's word of that.
      else if (!listed && this.playlist.ended && !this.#nextFile()) this.#interrupt();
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

  /** The player itself never seeks backward. A viewer who does is left there, until they come back to the live end. */
  #followSeek() {
    if (!this.playlist || this.#native) return;
    const step = this.#video.currentTime - this.#position;
    if (step < -LEAST_SEEK_S) this.#rewound = true;
    else if (step > LEAST_SEEK_S && this.#late < LEAST_SEEK_S) this.#rewound = false;
    this.#loadFrom((this.#position = this.#video.currentTime));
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

  /** @returns {boolean} Whether the video waits for media. */
  get #starved() {
    return !this.#video.paused && this.#video.readyState < this.#video.HAVE_FUTURE_DATA;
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

  /** The seconds by which the picture is behind where a live player should be. */
  get #late() {
    if (!this.playlist || this.#native) return 0;
    const { end, partsPerSegment } = this.playlist;
    // The live end moves on between two playlists, until a part is overdue. The viewer's own clock may be wrong, and is not used.
    const live = end + (this.grewAt < 0 ? 0 : Math.min(now() - this.grewAt / 1000, 1 / partsPerSegment));
    return live - this.#adapter.cushion - this.#video.currentTime;
  }

  /** Returns the first segment from one on that is not lost. @param {number} segment */
  #afterGap(segment) {
    while (this.#gaps.has(segment)) segment++;
    return segment;
  }

  /** Has a recording go on past its lost segments, which no edge will give. */
  #crossGaps() {
    if (!this.playlist?.ended || this.#native) return;
    if (this.unreachable && !this.#askedForGaps) {
      this.#askedForGaps = true;
      this.#edges.get("replay.m3u8", asText(parseGaps)).then((gaps) => {
        this.#gaps = gaps;
        if (gaps.has(this.#next.segment)) this.#interrupt();
        setTimeout(() => (this.#askedForGaps = false), GAP_CHECK_MS);
      }, () => {}); // The load that is failing meets the same refusal.
    }
    const [video, segment] = [this.#video, Math.floor(this.#video.currentTime + GAP_MARGIN_S)];
    const after = this.#afterGap(segment);
    if (after > segment && after < this.playlist.end && video.readyState < video.HAVE_FUTURE_DATA) {
      this.#loadFrom((video.currentTime = after + GAP_MARGIN_S));
    }
  }

  #stayLive() {
    const video = this.#video;
    this.#crossGaps();
    this.#native?.sample(this.playlist.end, now());
    if (!this.playlist || this.#native || !video.readyState) return;
    // A seek shows in the video before its event has come, and may even be over by then.
    if (!video.seeking && video.currentTime > this.#position) this.#position = video.currentTime;
    if (video.paused || video.seeking || this.#starved) this.#pacer.interrupt();
    else this.#pacer.note(now(), video.currentTime, video.playbackRate);
    if (this.#rewound || this.playlist.ended) {
      if (this.#paced) [video.playbackRate, this.#paced] = [1, false]; // From here on the speed is the viewer's.
      return;
    }
    const late = this.#late;
    const unheardRewind = video.currentTime < this.#position - LEAST_SEEK_S;
    if (video.paused && this.#started && late > LONGEST_HOLD_S) this.#rewound = true; // A viewer who has paused goes on from there.
    const opening = !this.#started && video.readyState <= video.HAVE_METADATA;
    if (unheardRewind || (video.paused && !opening)) return;
    this.#paced = true;
    const catchingUp = now() - this.#jumpedAt < CATCH_UP_S;
    // A jump is let land before the next, or a viewer on a slow link would never see a picture.
    if (late > (catchingUp ? 1.5 : LONGEST_HOLD_S) && !video.seeking) {
      this.#jumpedAt = now();
      this.#loadFrom((video.currentTime += late));
    }
    const speed = this.#pacer.rate({ late, buffered: this.#buffered, cushion: this.#adapter.cushion, delay: () => this.delay });
    if (speed !== video.playbackRate) video.playbackRate = speed;
  }
}

// Plays a room's feed through Media Source Extensions. It is short because it knows only Kiteline's
// feeds: one rendition, in which segment n covers n to n + 1 s and has the same name at every edge.

const TYPE = ["flac", "fLaC"].map((audio) => `video/mp4; codecs="avc1.42c01f,${audio}"`)
  .find((type) => window.MediaSource?.isTypeSupported(type));

// A blocked reload is answered within a second. The buffer allows for one more.
const FIRST_BYTE_MS = 1500;
const LAST_BYTE_MS = 10000;
// The buffer reaches this far on either side of the picture.
const AHEAD_S = 30;
const BEHIND_S = 30;
// A failover holds the picture for at most 3 s, which faster playback wins back without
// skipping anything. A player that is further behind has sat through an outage, and jumps.
// The feed then catches up in several steps, and the player follows each of them.
export const LONGEST_HOLD_S = 3;
const CATCH_UP_MS = 10000;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const once = (target, event) => new Promise((resolve) => target.addEventListener(event, resolve, { once: true }));

/** The room does not exist, or its recording was deleted. */
export class NoFeed extends Error {}

/** Reads a live playlist. The feed has `segments` whole segments and `parts` parts of the next, and ends at `end` seconds. */
function parsePlaylist(text) {
  const list = { segments: 0, parts: 0, partsPerSegment: Infinity, end: 0, holdBack: 0, dates: new Map(), ended: false };
  for (const line of text.split("\n")) {
    const [, tag, value] = /^#([A-Z-]+):?(.*)/.exec(line) ?? [];
    const attribute = (name) => parseFloat(value.split(`${name}=`)[1]);
    if (tag === "EXT-X-MEDIA-SEQUENCE") list.end = list.segments = Number(value);
    else if (tag === "EXT-X-SERVER-CONTROL") list.holdBack = attribute("PART-HOLD-BACK");
    else if (tag === "EXT-X-START") list.startOffset = attribute("TIME-OFFSET");
    else if (tag === "EXT-X-PROGRAM-DATE-TIME") list.dates.set(list.segments, Date.parse(value));
    else if (tag === "EXT-X-PART") [list.parts, list.end] = [list.parts + 1, list.end + attribute("DURATION")];
    else if (tag === "EXTINF") [list.partsPerSegment, list.parts, list.end] = [list.parts, 0, ++list.segments];
    else if (tag === "EXT-X-ENDLIST") list.ended = true;
  }
  if (!list.holdBack) throw new Error("the answer is no playlist");
  return list;
}

export class Player {
  static supported = Boolean(TYPE);

  /** The newest playlist, and the `performance.now()` at which the feed was last seen to grow. */
  playlist;
  grewAt = -Infinity;

  #video;
  #edges;
  #room;
  #replay;
  #edge = 0;
  #failing = 0; // requests that every edge has failed twice
  #next = { segment: 0, part: 0 }; // to be loaded
  #jumpedAt = -Infinity;
  #wake = () => {};
  #stopped = false;

  /** Takes a video element, the origins of the edges in order of preference, and whether to play from the feed's start. */
  constructor(video, edges, room, replay) {
    [this.#video, this.#edges, this.#room, this.#replay] = [video, edges, room, replay];
    for (const event of ["timeupdate", "play", "error"]) video.addEventListener(event, () => this.#wake());
    video.addEventListener("seeking", () => this.#loadFrom(video.currentTime));
  }

  /** Whether no edge gives what is needed next. The player goes on trying. */
  get unreachable() {
    return this.#failing > 0;
  }

  /** When the picture on screen was captured, in milliseconds since 1970. */
  get capturedAt() {
    const at = this.#video.currentTime;
    const dates = [...this.playlist.dates];
    const [segment, date] = dates.findLast(([segment]) => segment <= at) ?? dates[0];
    return date + 1000 * (at - segment);
  }

  /** Plays for as long as the page is open, or until it fails with NoFeed. */
  async play() {
    try {
      this.playlist = await this.#getPlaylist("");
      await Promise.all([this.#followPlaylist(), this.#keepPlaying()]);
    } finally {
      this.#stopped = true;
    }
  }

  /** Returns a file of the feed, as `read` makes it of a response. It asks one edge after another until one gives it. */
  async #get(file, read = (response) => response.arrayBuffer()) {
    const patience = 2 * this.#edges.length;
    let failures = 0;
    try {
      for (;;) {
        const [asked, late] = [this.#edge, new AbortController()];
        let timer = setTimeout(() => late.abort(), FIRST_BYTE_MS);
        try {
          const response = await fetch(`${this.#edges[asked]}/live/${this.#room}/${file}`, { signal: late.signal });
          clearTimeout(timer);
          timer = setTimeout(() => late.abort(), LAST_BYTE_MS);
          if (response.ok) return await read(response);
          if (response.status === 404) throw new NoFeed();
        } catch (error) {
          if (error instanceof NoFeed) throw error;
        } finally {
          clearTimeout(timer);
        }
        if (this.#edge === asked) this.#edge = (asked + 1) % this.#edges.length;
        if (++failures === patience) this.#failing++;
        if (failures >= patience) await sleep(500 + 500 * Math.random());
      }
    } finally {
      if (failures >= patience) this.#failing--;
    }
  }

  #getPlaylist(query) {
    return this.#get(`index.m3u8${query}`, async (response) => parsePlaylist(await response.text()));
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

  // A frame that the browser cannot decode ends its MediaSource. A new one goes on from the next segment.
  async #keepPlaying() {
    const { ended, end, startOffset, holdBack } = this.playlist;
    let from = this.#replay || ended ? 0 : Math.max(0, end + (startOffset ?? -holdBack));
    const init = await this.#get("init.mp4");
    while (!this.#stopped) {
      await this.#fill(init, from).catch((error) => (error instanceof NoFeed ? Promise.reject(error) : console.warn(error)));
      from = Math.floor(Math.max(from, this.#video.currentTime)) + 1;
      await sleep(1000);
    }
  }

  /** Gives the video a new MediaSource, and keeps that filled until the video fails. */
  async #fill(init, from) {
    const [video, source] = [this.#video, new MediaSource()];
    video.src = URL.createObjectURL(source);
    await once(source, "sourceopen");
    URL.revokeObjectURL(video.src);
    const buffer = source.addSourceBuffer(TYPE);
    source.duration = this.playlist.end;
    buffer.appendBuffer(init);
    this.#seek(from);

    while (!video.error && !this.#stopped) {
      if (buffer.updating) await once(buffer, "updateend");
      const open = source.readyState === "open";
      if (open && source.duration < this.playlist.end) source.duration = this.playlist.end;
      this.#stayLive();

      const [wanted, { file, after }] = [this.#next, this.#nextFile()];
      if (buffer.buffered.length && buffer.buffered.start(0) < video.currentTime - 2 * BEHIND_S) {
        buffer.remove(0, video.currentTime - BEHIND_S);
      } else if (file && wanted.segment < video.currentTime + AHEAD_S) {
        const media = await this.#get(file);
        if (this.#next !== wanted) continue; // The viewer has sought meanwhile.
        buffer.appendBuffer(media);
        this.#next = after;
      } else {
        if (open && !file && this.playlist.ended) source.endOfStream();
        await new Promise((resolve) => (this.#wake = resolve));
      }
    }
  }

  /** Returns the file to load now and what comes after it, or neither at the end of the playlist. */
  #nextFile() {
    const [{ segment, part }, { segments, parts, partsPerSegment }] = [this.#next, this.playlist];
    const nextSegment = { segment: segment + 1, part: 0 };
    if (segment < segments && part === 0) return { file: `${segment}.m4s`, after: nextSegment };
    if (segment >= segments && part >= parts) return {};
    return { file: `${segment}.${part}.m4s`, after: part + 1 < partsPerSegment ? { segment, part: part + 1 } : nextSegment };
  }

  #seek(to) {
    this.#video.currentTime = to;
    this.#loadFrom(to);
  }

  #loadFrom(at) {
    const segment = Math.floor(Math.min(this.#bufferedUntil(at), this.playlist.end - 0.1));
    const inStep = segment === this.#next.segment || (segment + 1 === this.#next.segment && this.#bufferedUntil(at) > at);
    if (!inStep) this.#next = { segment, part: 0 };
    this.#wake();
  }

  #bufferedUntil(at) {
    const { buffered } = this.#video;
    for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= at && at < buffered.end(i)) return buffered.end(i);
    return at;
  }

  #stayLive() {
    const [video, { end, holdBack, ended }] = [this.#video, this.playlist];
    if (this.#replay || (ended && this.grewAt < 0) || (video.paused && video.readyState > video.HAVE_METADATA)) return;
    const late = ended ? 0 : end - holdBack - video.currentTime;
    const catchingUp = performance.now() - this.#jumpedAt < CATCH_UP_MS;
    // A jump is let land before the next, or a viewer on a slow link would never see a picture.
    if (late > (catchingUp ? 1 : LONGEST_HOLD_S) && !video.seeking && video.readyState) {
      this.#jumpedAt = performance.now();
      this.#seek(end - holdBack);
    }
    const canHurry = this.#bufferedUntil(video.currentTime) > video.currentTime + 1;
    video.playbackRate = canHurry && late > (video.playbackRate > 1 ? 0 : 0.4) ? 1.2 : 1;
  }
}

// Reads Kiteline's own playlists. Segment n covers n to n + 1 s, so a live one comes down to a few numbers.

/**
 * @typedef {object} Rendition
 * @property {string} folder What comes before the names of its files.
 * @property {string} type For a SourceBuffer.
 * @property {number} bandwidth Its peak, in bits a second.
 * @property {boolean} video
 * @property {number} width Its picture's, or 0.
 * @property {number} height
 *
 * @typedef {object} Playlist
 * @property {number} segments How many whole segments the feed has,
 * @property {number} parts and how many parts of the next.
 * @property {number} partsPerSegment
 * @property {number} end Where the feed ends, in seconds.
 * @property {number} start Where a new viewer should start at the earliest.
 * @property {Map<number, number>} dates When each listed segment was captured, in milliseconds since 1970.
 * @property {boolean} ended
 */

/**
 * Returns the renditions that this browser can play, from the least to the best.
 * @param {string} text A multivariant playlist.
 * @returns {Rendition[]}
 */
export function parseRenditions(text) {
  // Variants with absolute URIs are at other edges, which the page knows already.
  const variants = [...text.matchAll(/^#EXT-X-STREAM-INF:BANDWIDTH=(\d+).*CODECS="([^"]+)"(.*)\n(\d+\/)?index\.m3u8$/gm)];
  if (!variants.length) throw new Error("the answer is no playlist");
  return variants.flatMap(([, bandwidth, codecs, rest, folder = ""]) => {
    const video = rest.includes("RESOLUTION=");
    const types = [codecs, codecs.toLowerCase()].map((spelling) => `${video ? "video" : "audio"}/mp4; codecs="${spelling}"`);
    const type = types.find((type) => MediaSource.isTypeSupported(type));
    const [width, height] = /RESOLUTION=(\d+)x(\d+)/.exec(rest)?.slice(1).map(Number) ?? [0, 0];
    return type ? [{ folder, type, bandwidth: Number(bandwidth), video, width, height }] : [];
  }).sort((a, b) => a.bandwidth - b.bandwidth);
}

/**
 * @param {string} text A live playlist.
 * @returns {Playlist}
 */
export function parsePlaylist(text) {
  if (!text.includes("#EXT-X-PART-INF:")) throw new Error("the answer is no playlist");
  const list = { segments: 0, parts: 0, partsPerSegment: Infinity, end: 0, start: 0, dates: new Map(), ended: false };
  for (const line of text.split("\n")) {
    const [, tag, value] = /^#([A-Z-]+):?(.*)/.exec(line) ?? [];
    const attribute = (/** @type {string} */ name) => parseFloat(value.split(`${name}=`)[1]);
    if (tag === "EXT-X-MEDIA-SEQUENCE") list.end = list.segments = Number(value);
    else if (tag === "EXT-X-START") list.start = list.segments + attribute("TIME-OFFSET");
    else if (tag === "EXT-X-PROGRAM-DATE-TIME") list.dates.set(list.segments, Date.parse(value));
    else if (tag === "EXT-X-PART") [list.parts, list.end] = [list.parts + 1, list.end + attribute("DURATION")];
    else if (tag === "EXTINF") [list.partsPerSegment, list.parts, list.end] = [list.parts, 0, ++list.segments];
    else if (tag === "EXT-X-ENDLIST") list.ended = true;
  }
  return list;
}

/**
 * Returns the segments that are lost.
 * @param {string} text A replay.
 * @returns {Set<number>}
 */
export function parseGaps(text) {
  if (!text.includes("#EXT-X-ENDLIST")) throw new Error("the answer is no recording's playlist");
  return new Set([...text.matchAll(/^#EXT-X-GAP\n#EXTINF:.*\n(\d+)\./gm)].map(([, segment]) => Number(segment)));
}

// The simulcast layers in which we send a camera. The relay picks one for each listener, and one for the feed.

const RIDS = ["l", "m", "h"];
// The top layer is at most 720p at 30 frames/s. Each one below has half the width and height.
const TOP = { shortSide: 720, pixels: 1280 * 720, framerate: 30, bitrate: 1_100_000 };
// A smaller picture needs more bits for each pixel. This gives 360p 350 kbit/s and 180p 110, so a listener in a room of
// nine gets the talker at 720p and seven thumbnails in 1.9 Mbit/s, and one with 1 Mbit/s can still see three people.
const BITRATE_EXPONENT = 0.83;
// A thumbnail is better sharp than smooth.
const THUMBNAIL_FRAMERATE = 15;
// Chromium sends a second and a third layer only from a camera with this many pixels, and otherwise drops the largest.
const PIXELS_FOR_ANOTHER_LAYER = [480 * 270, 960 * 540];

/** The encodings to offer. Their number is fixed from then on, whichever camera comes. */
export const offeredEncodings = () => RIDS.map((rid) => ({ rid, active: false }));

/**
 * Sets a video sender's encodings for a track, lowest first, or with null stops them all.
 * A browser or a relay that has no simulcast leaves only one.
 * @param {RTCRtpEncodingParameters[]} encodings @param {MediaStreamTrack | null} track
 */
export function fitEncodings(encodings, track) {
  const { width = 1280, height = 720 } = track?.getSettings() ?? {};
  const topScale = Math.max(1, Math.min(width, height) / TOP.shortSide);
  const layers = Math.min(encodings.length, 1 + PIXELS_FOR_ANOTHER_LAYER.filter((pixels) => width * height >= pixels).length);
  encodings.forEach((encoding, i) => {
    const scale = topScale * 2 ** Math.max(0, layers - 1 - i);
    const pixels = (width * height) / scale ** 2;
    Object.assign(encoding, {
      active: track !== null && i < layers,
      scaleResolutionDownBy: scale,
      // Relays forward every frame of a layer, so temporal layers would only cost quality.
      scalabilityMode: "L1T1",
      maxBitrate: Math.round(TOP.bitrate * Math.min(1, pixels / TOP.pixels) ** BITRATE_EXPONENT),
      maxFramerate: i === 0 && layers > 1 ? THUMBNAIL_FRAMERATE : TOP.framerate,
    });
  });
}

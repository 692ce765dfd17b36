// Decides how large a picture the viewer has a use for.

/** @import { Rendition } from "./playlist.js" */

export class SizeLimit {
  /** The application's limit, which outranks the element's size. @type {number | undefined} */
  maxHeight;

  #video;
  /** The last width that the element had although its picture had another. */
  #ownWidth = 0;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /** Returns the index of the best rendition that is worth its bits. @param {Rendition[]} renditions From the least to the best. */
  topOf(renditions) {
    const { maxHeight } = this;
    if (maxHeight === 0) return 0;
    if (maxHeight !== undefined) {
      return Math.max(0, renditions.findIndex(({ video }) => video), renditions.findLastIndex(({ height }) => height <= maxHeight));
    }
    const filling = this.#hasOwnSize() ? renditions.findIndex((rendition) => this.#isFilledBy(rendition)) : -1;
    return filling >= 0 ? filling : renditions.length - 1;
  }

  /**
   * A hidden element may be drawn on a canvas or shown picture in picture. An element that is as wide as its picture may grow
   * with the picture, unless it has been seen to keep that width. While a poster is shown, the width may be the poster's.
   */
  #hasOwnSize() {
    const video = this.#video;
    if (!video.clientWidth || !video.clientHeight || video.ownerDocument.pictureInPictureElement === video) return false;
    const style = getComputedStyle(video);
    const width = video.clientWidth - parseFloat(style.paddingLeft) - parseFloat(style.paddingRight);
    const showsPoster = video.poster && !(video.videoWidth && video.played.length);
    if (!showsPoster && Math.abs(width - video.videoWidth) >= 1) this.#ownWidth = width;
    return width === this.#ownWidth;
  }

  /** Whether the element would show a rendition without enlarging it. @param {Rendition} rendition */
  #isFilledBy({ width, height }) {
    const scales = [this.#video.clientWidth / width, this.#video.clientHeight / height];
    const letterboxed = ["contain", "scale-down"].includes(getComputedStyle(this.#video).objectFit);
    return devicePixelRatio * (letterboxed ? Math.min(...scales) : Math.max(...scales)) <= 1;
  }
}

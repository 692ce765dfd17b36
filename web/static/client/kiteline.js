// The package `kiteline`, which every node also serves as /static/client/kiteline.js. It has no dependencies.
//
//   const control = new Control(await Directory.load("https://live.example"), token);
//   const speaker = new Speaker(control, await navigator.mediaDevices.getUserMedia({ audio: true, video: true }));
//   speaker.on("change", () => draw(speaker.seats));
//   await speaker.join("Ann");
//   speaker.setTrack("microphone", null);
//   speaker.setTrack("screen", await openDevice("screen"));

export * from "./server.js";
export { openDevice } from "./devices.js";
export { Player } from "./player.js";
export { Speaker } from "./speaker.js";
export { Timeline } from "./timeline.js";

/** @typedef {import("./activity.js").Link} Link */
/** @typedef {import("./devices.js").Source} Source */
/** @typedef {import("./platform.js").PlatformOptions} PlatformOptions */
/** @typedef {import("./seats.js").Seat} Seat */
/** @typedef {import("./timeline.js").Tile} Tile */

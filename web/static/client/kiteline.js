// Kiteline's client for browsers. It has no dependencies, and its types are in
// its comments.
//
//   const control = new Control(["https://api.example"], token);
//   const speaker = new Speaker(control, await navigator.mediaDevices.getUserMedia({ audio: true, video: true }));
//   speaker.addEventListener("change", () => draw(speaker.seats));
//   await speaker.join("Ann");
//   speaker.setTrack("microphone", null);
//   speaker.setTrack("screen", await openDevice("screen"));

export { Control, Failure, HOST, Refusal } from "./control.js";
export { openDevice } from "./devices.js";
export { Speaker } from "./speaker.js";
export { Timeline } from "./timeline.js";

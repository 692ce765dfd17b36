import assert from "node:assert/strict";
import { test } from "node:test";
import { Activity } from "../static/client/activity.js";
import { Room } from "../static/client/room.js";
import { SeatView } from "../static/client/seats.js";

const UPDATE_MS = 300;

/** Returns a listener's view of speaker 1, whose camera has run for a while. */
function listener(t) {
  let [now, framesDecoded, version] = [0, 0, 0];
  t.mock.method(performance, "now", () => now);
  const [room, activity] = [new Room(), new Activity()];
  const view = new SeatView(2, room, activity, { video: "off" });
  const hear = (signal) => (view.hear(signal), room.hear(signal));
  /** Lets one update pass for each character, with frames for an x. It returns an x for each after which the picture is shown. */
  const run = (frames) => [...frames].map((arrives) => {
    [now, framesDecoded] = [now + UPDATE_MS, framesDecoded + (arrives === "x" ? 5 : 0)];
    activity.update([{ id: 1, type: "inbound-rtp", mid: 3, framesDecoded }]);
    return view.list({ plays: () => true, slots: [] }, false)[0].showsVideo ? "x" : ".";
  }).join("");
  hear({ seats: { version, seats: [{ speaker: 1 }, { speaker: 2 }] } });
  assert.equal(run("xxxxxxxxxxxx"), "xxxxxxxxxxxx");
  return { run, tell: (op) => hear({ event: { version: ++version, op, speaker: 1, seat: 0 } }) };
}

test("a picture that was turned off does not come back with a relay's repeats of its last frames", (t) => {
  for (const burst of ["x", "xx", "xxxxxxx"]) {
    for (const gap of [5, 7, 9, 10]) {
      const { run, tell } = listener(t);
      tell("video_off");
      assert.doesNotMatch(run(`x${(".".repeat(gap) + burst).repeat(4)}..........`), /x/, `bursts of ${burst}, ${gap} updates apart`);
    }
  }
});

test("video that runs on steadily is shown though signaling has not told of it, and is hidden when it stops", (t) => {
  const { run, tell } = listener(t);
  tell("video_off");
  assert.match(run(`.....${"x.".repeat(10)}`), /^\.{10,}x+$/);
  assert.match(run("......"), /^x{0,3}\.+$/);
});

test("a camera that is turned on again does not show the frame from before", (t) => {
  const { run, tell } = listener(t);
  tell("video_off");
  run("x..");
  tell("camera_on");
  assert.equal(run("..xx"), "..xx");
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { Activity, SELF } from "../static/client/activity.js";

/** Returns our link after 6 s in which each stream sends so many packets an update, and loses that share. */
function after(...streams) {
  const activity = new Activity();
  for (let i = 0; i < 20; i++) {
    activity.update(streams.flatMap(([packets, fractionLost], id) => [
      { id, type: "outbound-rtp", timestamp: 300 * i, packetsSent: packets * i, bytesSent: 1000 * packets * i },
      { id: `report ${id}`, type: "remote-inbound-rtp", localId: id, fractionLost },
    ]));
  }
  return { poor: activity.isPoor(SELF), percent: Math.round(100 * activity.link(SELF).loss) };
}

test("our link is judged by all of our packets, and not by the smallest stream", () => {
  assert.deepEqual(after([5, 0.125], [15, 0], [40, 0]), { poor: false, percent: 1 });
  assert.deepEqual(after([0, 0.5], [15, 0]), { poor: false, percent: 0 });
  assert.deepEqual(after([5, 0.15], [15, 0.15], [40, 0.15]), { poor: true, percent: 14 });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { Room } from "../static/client/room.js";

test("a room that has ended holds nobody", () => {
  const room = new Room();
  const seats = [{ speaker: 1 }, { speaker: 2 }];
  room.hear({ seats: { version: 5, seats, invited: [2], asking: [{ speaker: 3 }], moderators: [{ speaker: 2 }] } });
  room.hear({ event: { version: 6, op: "end", seat: -1 } });
  assert.deepEqual([room.ended, room.seats, room.occupants, room.invited, room.asking, room.moderators], [true, [{}, {}], [], [], [], []]);
});

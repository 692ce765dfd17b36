import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { ServiceClock } from "../static/client/player/clock.js";

test("the service's clock goes by the freshest reading, and follows a device's sleep and a clock that is set back", async (t) => {
  let [elapsed, offset, staleness] = [0, 1e12, 900];
  t.mock.method(performance, "now", () => elapsed);
  const clock = new ServiceClock(async () => ({ now: new Date(offset + elapsed - staleness).toISOString() }));
  /** Returns the clock's error after some seconds of a live feed. */
  const errorAfter = async (seconds) => {
    for (const end = elapsed + 1000 * seconds; elapsed < end; elapsed += 250) clock.now(offset + elapsed - 1500), await settle();
    return clock.now(offset + elapsed - 1500) - (offset + elapsed);
  };
  assert.equal(clock.now(offset), NaN);
  staleness = 20;
  assert.equal(await errorAfter(5), -20);
  staleness = 900;
  assert.equal(await errorAfter(60), -20);
  [offset, staleness] = [offset + 3600_000, 20];
  assert.equal(await errorAfter(1), -20);
  offset -= 60_000;
  assert.equal(await errorAfter(300), -20);
});

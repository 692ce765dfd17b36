import assert from "node:assert/strict";
import { test } from "node:test";

import { Pacer } from "../static/client/player/pace.js";

const [TICK, PART, FEED_LAG] = [0.05, 0.5, 0.6];

/**
 * Plays 40 s of a live feed, whose parts each take 0.35 s to load. From 10 to 20 s the device achieves only a share of its speed,
 * and the feed falls behind by up to `lateness`, which it then wins back within 2 s.
 */
function ride({ cushion, share = 1, lateness = 0 }) {
  const pacer = new Pacer();
  const feedLag = (now) => FEED_LAG + lateness * Math.max(0, Math.min((now - 10) / 4, 1, (22 - now) / 2));
  const result = { mostDelay: 0, leastBuffer: Infinity, rates: new Set(), askedDelay: false };
  for (let [now, position, rate] = [0, -FEED_LAG - cushion, 1]; now < 40; now += TICK) {
    const live = now - feedLag(now);
    const buffered = Math.floor((live - 0.35) / PART) * PART - position;
    pacer.note(now, position, rate);
    rate = pacer.rate({ late: live - cushion - position, buffered, cushion, delay: () => ((result.askedDelay = true), now - position) });
    result.rates.add(rate);
    [result.mostDelay, result.leastBuffer] = [Math.max(result.mostDelay, now - position), Math.min(result.leastBuffer, buffered)];
    position += TICK * rate * (now > 10 && now < 20 ? share : 1);
  }
  return result;
}

test("a steady feed plays at its own speed, and a fast link does not ask for the time", () => {
  assert.deepEqual([...ride({ cushion: 2.6 }).rates], [1]);
  const fast = ride({ cushion: 1.3, lateness: 1 });
  assert.equal(fast.askedDelay, false);
  assert.ok(fast.leastBuffer > 0 && Math.max(...fast.rates) <= 1.2);
});

test("a device that loses nearly half of its playing time stays within 4 s", () => {
  const { mostDelay } = ride({ cushion: 2.6, share: 0.55 });
  assert.ok(mostDelay < 3.6, `${mostDelay} s behind`);
});

test("a narrow link spends its cushion on a feed that is late, and stays within 4 s", () => {
  const { mostDelay, leastBuffer, rates } = ride({ cushion: 2.6, lateness: 1.4 });
  assert.ok(mostDelay < 4 && leastBuffer > 0.6, `${mostDelay} s behind, with ${leastBuffer} s buffered`);
  assert.ok(Math.max(...rates) <= 1.2);
});

test("a feed that is too late for the promise still plays without a stall", () => {
  assert.ok(ride({ cushion: 2.6, lateness: 2.2 }).leastBuffer > 0);
});

test("neither a stall nor an audio output that is slow to start is taken for a busy device", () => {
  const [pacer, standing] = [new Pacer(), { late: 1, buffered: 3, cushion: 1.3, delay: () => NaN }];
  for (const [now, position] of [[0, 5], [0.3, 5], [0.6, 5], [1, 5.48], [1.5, 6.08]]) pacer.note(now, position, 1.2);
  assert.equal(pacer.rate(standing), 1.2);
  pacer.interrupt();
  for (const [now, position] of [[4, 6.08], [4.5, 6.68]]) pacer.note(now, position, 1.2);
  assert.equal(pacer.rate(standing), 1.2);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { Connection } from "../static/client/connection.js";
import { Failover } from "../static/client/failover.js";

for (const stallMs of [0, 800]) {
  test(`after a stall of ${stallMs} ms, a relay that we have left is kept only for its backlog`, async (t) => {
    let [now, up] = [1, true];
    /** @type {string[]} */
    const closed = [];
    t.mock.method(performance, "now", () => now);
    for (const name of ["keep", "offerWithin", "send"]) t.mock.method(Connection.prototype, name, () => {});
    t.mock.getter(Connection.prototype, "ready", () => true);
    t.mock.method(Connection.prototype, "listen", /** @this {Connection} */ function () {
      if (up) this.heardAt = this.fedAt = now;
    });
    t.mock.method(Connection.prototype, "close", /** @this {Connection} */ function () {
      closed.push(this.post.node);
    });
    const failover = new Failover({ rank: () => 0, stranded() {}, moved() {} });
    const run = async (/** @type {number} */ ms, /** @type {boolean} */ linkIsUp) => {
      up = linkIsUp;
      for (const end = now + ms; now < end; now += 50) await failover.check();
    };
    failover.place({ version: 1, primary: { node: "a" } });
    await run(10_000, true);
    await run(stallMs, false);
    failover.place({ version: 2, primary: { node: "b" } });
    await run(29_000, true);
    assert.equal(failover.active?.post.node, "b");
    assert.deepEqual(closed, stallMs ? [] : ["a"]);
    await run(2000, true);
    assert.deepEqual(closed, ["a"]);
  });
}

for (const primary of [undefined, { node: "dead" }]) {
  test(`a speaker whose room has ${primary ? "a dead" : "no"} relay gives up after 20 s`, async (t) => {
    let [now, gaveUp] = [0, ""];
    t.mock.method(performance, "now", () => now);
    for (const name of ["keep", "offerWithin", "listen"]) t.mock.method(Connection.prototype, name, () => {});
    const failed = (/** @type {{code: string}} */ { code }) => {
      if (failover.hopeless) gaveUp += `${code} at ${now}`;
      failover.close();
    };
    const failover = new Failover({ rank: () => 0, stranded() {}, failed });
    failover.place({ version: 1, primary });
    for (; now < 30_000; now += 50) await failover.check();
    assert.equal(gaveUp, "unavailable at 20000");
  });
}

test("a client whose relay answers its checks and serves it no more is not connected", async (t) => {
  let [now, served] = [1, true];
  t.mock.method(performance, "now", () => now);
  for (const name of ["keep", "offerWithin", "send"]) t.mock.method(Connection.prototype, name, () => {});
  t.mock.getter(Connection.prototype, "ready", () => true);
  t.mock.method(Connection.prototype, "listen", /** @this {Connection} */ function () {
    [this.heardAt, this.fedAt] = [now, served ? now : this.fedAt];
  });
  const failover = new Failover({ rank: () => 0, stranded() {}, moved() {} });
  failover.place({ version: 1, primary: { node: "a" } });
  for (served of [true, false]) {
    for (const end = now + 2500; now < end; now += 50) await failover.check();
    assert.equal(failover.connected, served);
  }
});

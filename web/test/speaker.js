import assert from "node:assert/strict";
import { test } from "node:test";
import { Devices } from "../static/client/devices.js";
import { Refusal } from "../static/client/errors.js";
import { Gate } from "../static/client/gate.js";
import { Speaker } from "../static/client/speaker.js";

/** @import { Control } from "../static/client/control.js" */

class EmptyStream {
  getTracks = () => [];
  getAudioTracks = () => [];
  getVideoTracks = () => [];
}
Object.assign(globalThis, { MediaStream: EmptyStream });

for (const taken of [false, true]) {
  test(`a speaker that has failed to connect ${taken ? "never frees a seat that it found taken" : "frees its own seat"}`, async (t) => {
    let now = 0;
    /** @type {string[]} */
    const ops = [];
    t.mock.method(performance, "now", () => now);
    t.mock.method(Gate.prototype, "open", () => {});
    t.mock.method(Devices.prototype, "update", () => false);
    const change = async (/** @type {string} */ op) => {
      ops.push(op);
      if (op === "join" && taken) throw new Refusal("seated", "the speaker has a seat");
      return { version: 1 };
    };
    const withdraw = async () => ops.push("withdraw");
    const control = Object.assign(new EventTarget(), { speaker: 1, change, withdraw, follow: async () => {} });
    const speaker = new Speaker(/** @type {Control} */ (/** @type {unknown} */ (control)));
    await speaker.join();
    now += 20_000;
    while (speaker.state === "seated") await new Promise((resolve) => speaker.addEventListener("change", resolve, { once: true }));
    assert.equal(speaker.state, "failed");
    if (taken) await speaker.leave();
    assert.deepEqual(ops, taken ? ["join", "withdraw"] : ["join", "leave"]);
  });
}

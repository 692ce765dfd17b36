// Drops each frame that names another speaker than its slot's, before it is decoded. A page hears of a frame only once
// that has been played, so this runs in a worker, as an encoded transform.

/** @typedef {{audio?: number, video?: number}} Admission The speaker whom a slot may play, in each kind of media. */

/** The worker's script. A page of another site can start it only from a blob, so it must stand alone. */
function work() {
  /** @type {any[]} */
  let admissions = [];
  self.addEventListener("message", ({ data }) => (admissions = data));
  self.addEventListener("rtctransform", (/** @type {any} */ { transformer }) => {
    const { slot, kind } = transformer.options;
    let dropped = false;
    const filter = new TransformStream({
      transform(frame, out) {
        const speaker = admissions[slot]?.[kind];
        const stranger = frame.getMetadata().contributingSources?.some((/** @type {number} */ source) => source !== speaker);
        if (!stranger) out.enqueue(frame);
        if (!stranger && dropped && frame.type === "delta") transformer.sendKeyFrameRequest?.().catch(() => {});
        dropped = stranger;
      },
    });
    transformer.readable.pipeThrough(filter).pipeTo(transformer.writable).catch(() => {}); // It fails when its connection closes.
  });
}

/** @param {string} script */
function startWorker(script) {
  const url = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
  const worker = new Worker(url);
  URL.revokeObjectURL(url);
  return worker;
}

export class Gate {
  /** Reports whether the page's Content-Security-Policy lets the worker start. @returns {Promise<boolean>} */
  static isAllowed() {
    const trial = startWorker("postMessage(0)");
    return new Promise((resolve) => {
      [trial.onmessage, trial.onerror] = [() => resolve(true), () => resolve(false)];
    }).finally(() => trial.terminate());
  }

  /** @type {Worker | undefined} */
  #worker;
  #failed = false;

  /** Starts the worker, which lets nobody through until admit. */
  open() {
    if (typeof Worker !== "function") return;
    this.#worker = startWorker(`(${work})()`);
    this.#worker.onerror = () => (this.#failed = true);
  }

  /** Puts a slot's receiver behind the gate. It throws if the browser cannot. @param {RTCRtpReceiver} receiver @param {number} slot */
  guard(receiver, slot) {
    if (typeof Worker !== "function" || typeof RTCRtpScriptTransform !== "function") {
      throw new Error("it lacks RTCRtpScriptTransform or Worker; a Speaker that is given the option platform does without them");
    }
    if (!this.#worker || this.#failed) throw new Error("the page's Content-Security-Policy must allow worker-src blob:");
    receiver.transform = new RTCRtpScriptTransform(this.#worker, { slot, kind: receiver.track.kind });
  }

  /** @param {Admission[]} admissions By slot. */
  admit(admissions) {
    this.#worker?.postMessage(admissions);
  }

  close() {
    this.#worker?.terminate();
  }
}

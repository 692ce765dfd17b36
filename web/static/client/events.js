// An EventTarget whose listeners know the types of its events.

/** @template {Record<string, Event>} Events */
export class Emitter extends EventTarget {
  /**
   * Adds a listener, as addEventListener does, and returns the function that removes it.
   * @template {keyof Events & string} Type
   * @param {Type} type @param {(event: Events[Type]) => unknown} listener
   */
  on(type, listener) {
    const untyped = /** @type {(event: Event) => void} */ (listener);
    this.addEventListener(type, untyped);
    return () => this.removeEventListener(type, untyped);
  }

  /** @protected @param {keyof Events & string} type @param {unknown} [detail] */
  emit(type, detail) {
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }
}

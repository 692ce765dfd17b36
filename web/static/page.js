// What the pages have in common.

import { Directory } from "./client/directory.js";

/** The page's elements, by id. */
export const ui = Object.fromEntries([...document.querySelectorAll("[id]")].map((element) => [element.id, element]));

/** What the link's fragment holds. */
export const link = new URLSearchParams(location.hash.slice(1));

/** The public addresses of the service's control nodes and edges, those of this page's cell first. */
export const cell = await Directory.load(location.origin);

/** Makes an element. Strings become text, never markup. */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Shows one of the page's sections, and moves the keyboard's focus into it. */
export function show(section) {
  for (const other of document.querySelectorAll("main > section")) other.hidden = other !== section;
  section.querySelector("[autofocus]")?.focus();
}

/** Tells the person something, in the page's status line. */
export function say(text, trouble = false) {
  ui.status.textContent = text;
  ui.status.classList.toggle("trouble", trouble);
}

/** Wraps a handler, so that whatever goes wrong in it is said in plain words. */
export const trying = (handler) => async (event) => {
  event?.preventDefault();
  try {
    say("");
    await handler(event);
  } catch (error) {
    say(explain(error), true);
  }
};

/** Returns an error as a sentence. */
export function explain(error) {
  const link = /expired/.test(error.message) ? "this link has expired" : "this link is not complete, or is for another service";
  const words = error.code === "unauthorized" ? `${link}. Ask for a new one` : error.message.replace(/^room \S+: /, "");
  return words[0].toUpperCase() + words.slice(1).replace(/\.?$/, ".");
}

/**
 * Returns an object whose fields outlive a reload of this tab. A browser that refuses storage, as it may in a
 * frame of another site, keeps them only until then.
 */
export function remembered(name) {
  const attempt = (use) => {
    try {
      return use(sessionStorage);
    } catch {
      return undefined;
    }
  };
  const key = `kiteline ${name}`;
  return new Proxy(attempt((storage) => JSON.parse(storage.getItem(key))) ?? {}, {
    set(fields, field, value) {
      fields[field] = value;
      attempt((storage) => storage.setItem(key, JSON.stringify(fields)));
      return true;
    },
  });
}

// By the second click of a double click, the button under the pointer may do the opposite, or be about somebody else.
// So it is with a key that is held down.
for (const type of ["click", "keydown"]) {
  addEventListener(type, (event) => {
    const repeated = event.detail > 1 || (event.repeat && event.key === "Enter");
    if (!repeated || !event.target.closest?.("button")) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
}

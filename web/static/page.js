// What the pages have in common.

import { Directory } from "./client/directory.js";
import { backOff } from "./client/errors.js";

const FLASH_MS = 4000;

/** The page's elements, by id. */
export const ui = Object.fromEntries([...document.querySelectorAll("[id]")].map((element) => [element.id, element]));

/** What the link's fragment holds. */
export const link = new URLSearchParams(location.hash.slice(1));
// A browser does not load a page again for a link that differs only there.
addEventListener("hashchange", () => location.reload());

/** The URL of the node that serves this page, with no slash at its end. A proxy may give it a path. */
export const base = new URL("..", import.meta.url).href.slice(0, -1);

/** The public addresses of the service's control nodes and edges, those of this page's cell first. */
export const cell = await persistently(() => Directory.load(base));

/** Repeats a step that the page cannot do without until it succeeds, and says so meanwhile. */
export async function persistently(step) {
  for (let failures = 0; ; await backOff(failures++)) {
    try {
      const result = await step();
      if (failures > 0) say("");
      return result;
    } catch {
      say("The service cannot be reached. Trying again…", true);
    }
  }
}

/** Makes an element. Strings become text, never markup. */
export function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Sets an element's text if that has changed. A screen reader speaks each assignment, and a selection is lost with it. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** Names a button that may show only its icon. */
export function label(button, words) {
  setText(button, words);
  if (button.title !== words) button.title = words;
}

/**
 * Makes an element's children look like new ones. A child with the same `key`, or else in the same place, is kept and updated,
 * and with it the focus, a click that has begun, and its handlers.
 */
export function redraw(parent, children) {
  const keyOf = (node, i) => `${node.nodeName} ${node.key ?? `#${i}`}`;
  const present = new Map([...parent.childNodes].map((node, i) => [keyOf(node, i), node]));
  const wanted = children.map((child, i) => update(present.get(keyOf(child, i)), child));
  for (const node of [...parent.childNodes]) if (!wanted.includes(node)) node.remove();
  wanted.forEach((node, i) => parent.childNodes[i] === node || parent.insertBefore(node, parent.childNodes[i] ?? null));
}

function update(node, model) {
  if (!node) return model;
  if (node instanceof Text) return setText(node, model.data), node;
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  redraw(node, [...model.childNodes]);
  return node;
}

/** Shows one of the page's sections, and moves the keyboard's focus into it. */
export function show(section) {
  for (const other of document.querySelectorAll("main > section")) other.hidden = other !== section;
  [...section.querySelectorAll("[autofocus]")].find(({ hidden }) => !hidden)?.focus();
}

/** Tells the person something, in the page's status line. */
export function say(text, trouble = false) {
  setText(ui.status, text);
  ui.status.classList.toggle("trouble", trouble);
}

/** Says for a few seconds that something has worked. */
export function flash(text) {
  say(text);
  setTimeout(() => ui.status.textContent === text && say(""), FLASH_MS);
}

/** Puts text on the clipboard. Where the browser refuses that, the person gets it to copy: in a field that has it, or in a prompt. */
export async function copy(text, what, field) {
  field?.select();
  try {
    await navigator.clipboard.writeText(text);
    flash(`${what} is copied.`);
  } catch {
    if (field) flash(`${what} is selected, for you to copy.`);
    else prompt(`${what}, for you to copy:`, text);
  }
}

/** Moves the focus to an element if whatever had it last has been hidden, disabled or removed. A browser would drop it. */
export function rescueFocus(to) {
  const usable = lastFocused?.checkVisibility() && !lastFocused.disabled;
  if (lastFocused && !usable && [lastFocused, document.body].includes(document.activeElement)) to.focus({ preventScroll: true });
}

let lastFocused;
addEventListener("focusin", ({ target }) => (lastFocused = target));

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

/** Is like `trying`, and ignores whatever comes while the handler is still at work, as a second tap does. */
export function singly(handler) {
  let work;
  return (event) => {
    event?.preventDefault();
    return (work ??= trying(handler)(event).finally(() => (work = undefined)));
  };
}

/** Returns an error as a sentence. */
export function explain(error) {
  const words = whyShutOut(error) ?? error.message.replace(/^room \S+: /, "");
  return words[0].toUpperCase() + words.slice(1).replace(/\.?$/, ".");
}

/** An edge refuses a banned viewer's token as unauthorized, and only its reason tells that from a bad link. */
function whyShutOut({ code, message }) {
  if (code !== "unauthorized" && code !== "banned") return undefined;
  if (/banned/.test(message)) return "you have been banned from this show";
  if (/former host/.test(message)) {
    return "this link is from a former host, so it gives its role only in the browser that had its seat when the roles changed";
  }
  return `this link ${/expired/.test(message) ? "has expired" : "is not complete, or is for another service"}. Ask for a new one`;
}

/**
 * Returns an object whose fields outlive a reload of this tab. A browser that refuses storage, as it may in a
 * frame of another site, keeps them only until then. Those that are lasting outlive the tab too.
 * @param {string} name @param {boolean} [lasting]
 */
export function remembered(name, lasting) {
  const attempt = (use) => {
    try {
      return use(lasting ? localStorage : sessionStorage);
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

/** The element that had the focus when the key that is now down was pressed. */
let pressedOn;

// By the second click of a double click, the button under the pointer may do the opposite, or be about somebody else.
// So it is with a key that is held down, which also must not act on an element to which the focus has moved meanwhile.
for (const type of ["click", "keydown"]) {
  addEventListener(type, (event) => {
    if (type === "keydown" && !event.repeat) pressedOn = event.target;
    const held = event.repeat && ["Enter", " "].includes(event.key);
    const repeated = event.detail > 1 || (held && event.key === "Enter");
    const actsOnce = event.target.closest?.("button:not([data-repeats]), a.button");
    if (!(held && event.target !== pressedOn) && !(repeated && actsOnce)) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
}

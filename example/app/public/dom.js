/** @param {string} id */
export const element = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} text */
export function say(text) {
  if (element("status").textContent !== text) element("status").textContent = text;
}

/** @param {Error} error */
export function complain(error) {
  element("problem").textContent = error.message;
}

/** Returns a button that is disabled while it acts, and shows any refusal. @param {string} label @param {() => Promise<unknown>} act */
export function button(label, act) {
  const made = Object.assign(document.createElement("button"), { textContent: label });
  made.onclick = async () => {
    element("problem").textContent = "";
    made.disabled = true;
    await act().catch(complain);
    made.disabled = false;
  };
  return made;
}

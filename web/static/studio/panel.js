// The panel of settings, with the host's invitations and layouts.

import { copy, explain, flash, say, singly, trying, ui } from "../page.js";
import { noteHandOvers, tellNewHost } from "./handover.js";
import { isHost, nameOf, ownRole, session, studioLink, viewersLinks } from "./session.js";

const REFRESH_MS = 2000;
// On a smaller screen the panel covers the tiles.
const roomy = matchMedia("(width > 48rem) and (height > 30rem)");

let shownRole, shownLayout;

function showPanel(shown) {
  [ui.panel.hidden, ui.togglePanel.ariaExpanded] = [!shown, shown];
}

export function drawPanel() {
  const fits = { host: isHost(), moderator: ownRole() !== "guest", seated: Boolean(session.speaker) };
  for (const [who, fit] of Object.entries(fits)) ui.stage.querySelectorAll(`[data-${who}]`).forEach((element) => (element.hidden = !fit));
  noteHandOvers(session.room);
  if (shownRole !== ownRole()) {
    if (shownRole && isHost()) tellNewHost();
    else if (shownRole) flash(`You are now a ${ownRole()}.`);
    shownRole = ownRole();
    (session.speaker && !isHost() ? ui.panelDevices : ui.inviting).open = true;
    showPanel(isHost() && roomy.matches);
    ui.shared.hidden = ui.encoderAccess.hidden = true;
    ui.sharedLink.value = ui.encoderKey.value = "";
  }
  drawLayout();
}

function drawLayout() {
  const { layout, spotlight } = session.room;
  const kind = (layout.kind ?? "grid") === "grid" && spotlight ? "spotlight" : (layout.kind ?? "grid");
  for (const button of ui.kinds.children) button.ariaPressed = button.value === kind;
  if (shownLayout === layout) return; // Redrawing would undo a choice that is on its way.
  [shownLayout, ui.layoutFit.value, ui.layoutNames.checked] = [layout, layout.fit ?? "auto", !layout.hide_names];
  ui.plain.hidden = !layout.background?.image && !layout.logo?.image;
}

const setLayout = (change) => session.control.setLayout(change).catch((error) => ((shownLayout = undefined), Promise.reject(error)));

/** Refreshes a list as an element comes into view, and then now and again while it is there. It returns a way to do so at once. */
export function whileShown(element, draw, everyMs = REFRESH_MS) {
  let timer, complaint;
  const complain = (error) => element.checkVisibility() && say((complaint = explain(error)), true);
  const takeBack = () => {
    if (ui.status.textContent === complaint) say("");
    complaint = undefined;
  };
  async function refresh() {
    if (!element.checkVisibility()) return;
    if (!document.hidden) await draw().then(takeBack, complain);
    clearTimeout(timer);
    timer = setTimeout(refresh, everyMs);
  }
  new IntersectionObserver((entries) => entries.at(-1).isIntersecting && refresh()).observe(element);
  return refresh;
}

/** Shows a link and copies it. @param {number} [speaker] Whom it seats. */
async function share(purpose, url, speaker) {
  [ui.shared.hidden, ui.shared.speaker, ui.sharedFor.textContent, ui.sharedLink.value] = [false, speaker, purpose, url];
  await copy(url, "The link", ui.sharedLink);
}

ui.invite.onclick = singly(async () => {
  const [{ value: as, text }] = ui.inviteAs.selectedOptions;
  const { token, speaker } = await session.control.invite(as ? { [as]: true } : {});
  if (ui.inviteAs.value === "moderator") ui.inviteAs.value = ""; // The next guest must not get that power by an oversight.
  await share(`This link seats one guest (${nameOf({ speaker })}), ${text}`, studioLink(token), speaker);
});
ui.share.onclick = singly(async () => {
  const [{ watch, expires }, token] = await Promise.all([viewersLinks(), session.control.audienceToken()]);
  const until = expires ? ` watch until ${new Date(expires).toLocaleTimeString([], { timeStyle: "short" })}, and` : "";
  await share(`Viewers with this link can${until} ask for a seat`, `${watch}${watch.includes("#") ? "&" : "#"}token=${token}`);
});

for (const button of ui.kinds.children) {
  button.onclick = trying(async () => {
    if (button.value === "grid" && session.room.spotlight) await session.control.change("spotlight", 0);
    await setLayout({ kind: button.value });
  });
}
ui.layoutFit.onchange = trying(() => setLayout({ fit: ui.layoutFit.value }));
ui.layoutNames.onchange = trying(() => setLayout({ hide_names: !ui.layoutNames.checked }));
ui.plain.onclick = trying(() => setLayout({ background: {}, logo: {} }));
for (const input of document.querySelectorAll("[data-image]")) {
  input.onchange = trying(async () => {
    const [file, use] = [input.files[0], input.dataset.image];
    input.value = ""; // The same file may be chosen again.
    if (file) await setLayout({ [use]: { ...session.room.layout[use], image: (await session.control.uploadImage(file)).id } });
  });
}

ui.togglePanel.onclick = () => showPanel(ui.panel.hidden);
ui.toInvite.onclick = () => {
  showPanel(ui.panel.hidden || !ui.inviting.open);
  ui.inviting.open = true;
  ui.invite.focus();
};
ui.panel.onkeydown = ({ key }) => {
  if (key === "Escape") showPanel(false), ui.togglePanel.focus();
};

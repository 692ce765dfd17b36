// The host's RTMP destinations, and keys for encoders.

import { copy, make, redraw, singly, ui } from "../page.js";
import { whileShown } from "./panel.js";
import { session } from "./session.js";

const STATES = {
  waiting: ["waits for the feed", "quiet"],
  connecting: ["connecting…", "quiet"],
  live: ["live", "good"],
  retrying: ["trying again", "bad"],
  ended: ["ended", "quiet"],
};

const drawRestreams = whileShown(ui.restreams.parentElement, async () => {
  redraw(ui.restreams, (await session.control.restreams()).map(({ id, name, server, state, error }) => {
    const [words, tone] = STATES[state] ?? [state, "quiet"];
    const why = error && state !== "live" ? `: ${error.reason}` : "";
    return make("li", { key: id },
      make("div", {}, make("bdi", {}, name || server), make("p", { className: `small ${tone}` }, words + why)),
      make("button", { onclick: singly(() => session.control.removeRestream(id).then(drawRestreams)) }, "Remove"));
  }));
});

ui.addRestream.onsubmit = singly(async () => {
  await session.control.addRestream({ url: ui.restreamURL.value.trim(), key: ui.restreamKey.value.trim() || undefined });
  ui.addRestream.reset();
  await drawRestreams();
});

ui.addEncoder.onsubmit = singly(async () => {
  const { speaker } = await session.control.invite();
  const { url, key } = await session.control.streamKey(speaker, { name: ui.encoderName.value.trim() || undefined });
  [ui.encoderAccess.hidden, ui.encoderURL.value, ui.encoderKey.value] = [false, url, key];
  ui.copyKey.focus();
});
ui.copyKey.onclick = singly(() => copy(ui.encoderKey.value, "The key"));

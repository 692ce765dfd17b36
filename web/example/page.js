// The least page: it puts the visitor on air, and plays the feed as a viewer would get it.

import { Control, Directory, openDevice, Player, Speaker } from "kiteline";

const [video] = document.getElementsByTagName("video");
const [status] = document.getElementsByTagName("p");
const [end] = document.getElementsByTagName("button");

const { url, token } = await (await fetch("/show", { method: "POST" })).json();
const directory = await Directory.load(url);
const control = new Control(directory, token);

const speaker = new Speaker(control, new MediaStream([await openDevice("microphone"), await openDevice("camera")]));
speaker.on("change", () => (status.textContent = speaker.onAir ? "on air" : speaker.state));
await speaker.join("Ann");
end.onclick = () => control.end();

await new Player(video, directory.edges, control.room).play();

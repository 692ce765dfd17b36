// What a strict TypeScript project may and may not write. It is checked against the packed package, and never run.

import { Control, Player, Refusal, Service, Speaker, type Delivery, type Seat, type SeatEvent, type Transport } from "kiteline";
import { Player as SamePlayer } from "kiteline/player";
import { readToken, verifyWebhook } from "kiteline/server";

declare const transport: Transport;
const service = new Service(["https://a.example", "https://b.example"], "token");
const opened = await service.openRoom({ portrait: true });
const invitation: SeatEvent & { token: string } = await service.room(opened.id).invite();
const expires: Date = readToken(invitation.token).expires;
const delivery: Delivery = await verifyWebhook("whsec_", new Headers(), new ArrayBuffer(0));

const speaker = new Speaker(new Control("https://a.example", opened.host_token));
const [silence] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
new Speaker(new Control("https://a.example", opened.host_token, { transport }), undefined, {
  platform: { RTCPeerConnection, RTCRtpReceiver, MediaStream, silence },
});
const seats: Seat[] = speaker.seats;
speaker.on("event", ({ detail }) => detail.op === "kick");
await speaker.join().catch((error: unknown) => error instanceof Refusal && error.code === "full");

const player: SamePlayer = new Player(document.createElement("video"), ["https://e.example"], opened.id, { replay: true });
player.timeline.on("message", ({ detail }) => detail.data.length);

// @ts-expect-error
await service.openRoom({ engine: "steam" });
// @ts-expect-error
await service.room(opened.id).change("dance", 2);
// @ts-expect-error
speaker.on("changed", () => {});
// @ts-expect-error
seats[0].stream.getTracks();
// @ts-expect-error
delivery.events[0].version = expires;

# The speaker on phones

**The rule.** `Speaker` uses only what React Native and react-native-webrtc have, apart from three things that are optional once the application passes a `platform`: the gate, CSRCs and the AudioContext.
Without a `platform`, a browser that cannot run the gate fails as `unsupported`, so no page gets [the weaker guard](../docs/guides/packages.md#a-speaker-in-react-native) unasked.
Without CSRCs, a slot plays a speaker only from a relay that is known to have seated them.

## The problem

The protocol is too much for each application to port, and the speaker failed outside a full browser. The sources of React Native 0.86.3 and react-native-webrtc 155.0.2 show these gaps.

| missing or different | what the speaker does |
|---|---|
| encoded transforms, Worker, `getContributingSources` | It enables a slot's tracks by signaling alone. |
| All remote audio plays, with no element. | It disables the tracks of muted seats, of the standby, and of a connection that it has left. A page just does not attach those. |
| A remote track is unknown to the native side until the answer is set, and the wrapper passes on only a change of `enabled`. | It disables tracks and builds streams after the answer. Done earlier, a track would read as disabled and be heard. |
| AudioContext, `MediaStreamTrack.clone` | It sends the application's spare track, disabled. |
| `setParameters` takes no keyframe request and no codec. | Nothing: relays ask for keyframes. |
| a `fetch` that streams, `TextDecoderStream` | It reads an XMLHttpRequest as that grows, and resumes after 4 million characters. |
| `AbortSignal.timeout` and `any`, `TextDecoder` | It has a few lines of its own. |
| `crypto.getRandomValues` | It asks for the usual polyfill. A client's name and an ask's secret must not be guessable, so `Math.random` will not do. |

## A kicked guest came back

The first version took each slot to carry whoever signaling named. A relay that had missed a kick went on sending the kicked guest, so the phone played them again as soon as someone else took the seat.

The speaker now needs proof from each relay. An answer to its offer proves the joins up to its own, since a relay waits for the offerer's seat. For a later join it asks `POST .../relay-checks`.
Control then sends that relay the seats, in the message that it already uses for every change, so neither relays nor the format changed, and a relay that has lost only the ledger is put right by the check itself.
The slot opens 400 ms after the reply, which lets the jitter buffer play out what came before. A downlink that holds media for longer than that while it passes the reply could still let that much of the kicked guest through.

It costs a phone two small requests for each join, one for each relay, and nothing in a browser. If control dies between a join and its check, the phone does not hear the newcomer until control is back.

## Options that were left

- **Send nothing while muted.** A relay learns from RTP that a speaker listens there, so a muted speaker could not fail over.
- **Disable the microphone's own track.** It belongs to the application, which may record it, and a seat without a microphone would still have nothing to send.
- **Reopen a slot for its next speaker only after a pause in its packets.** That would stand in for CSRCs when a relay is cut off from the ledger. But a kicked speaker can pause on purpose, and a quick change of seats has no pause.
- **A new connection whenever a slot changes hands** could close that case, if the answer proved that the relay knows the present seats. Today's answer does not, since a relay waits only for the offerer's own seat. It also costs every phone a handshake and a keyframe at each such change.
- **The speaker's number in a slot's sender reports,** whose counts libwebrtc shows in its statistics. That needs no request, but misuses RTCP, and relays of 0.7.0 would not send it.

## What was run

No phone has run it. `e2e/native_speaker_test.go` runs the speaker in Chromium and on node-webrtc, with the APIs above taken away, beside an ordinary Chromium.
Both hear and see each other before and after a relay's death and a mute. In ten runs of each on busy cores, the kicked guest's track was disabled 7 to 37 ms after the kick was asked for.
The tests use a synthetic room. One run by hand of each passed in a real room, where Chromium lacked only the gate. The client also compiles with React Native's Babel preset and `hermesc`, but Hermes has not run it.
`web/test/platform.js` has relays that go on sending and fail their checks, and tracks that behave as the wrapper's do.

node-datachannel has no transceivers in its `RTCPeerConnection`, so it cannot stand in. node-webrtc is libwebrtc, as on phones, but its `setParameters` fails once SSRCs are assigned.
The test under Node therefore sends one layer, and only the test in Chromium has simulcast.

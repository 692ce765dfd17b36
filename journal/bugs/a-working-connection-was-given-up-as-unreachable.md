# A speaker gave up a working connection as unreachable

**Found by** a soak of `TestASpeakerUnderNodeTalksWithChromium` on full cores. Both of its failures in 6 runs had logged "ICE failed" for a relay that was up.

**How it showed.** A speaker on node-webrtc was heard and seen for 8 s, and then hung up and connected again. A trace of the peers' events showed both connections up since their first second.

**Cause.** The client set its handlers for the connection's state only after `setRemoteDescription` had resolved, and then waited for an event. A browser resolves that promise before it fires any.
A busy node-webrtc can fire all the events first. The wait then ran out, although the connection was in use. Each such failure also counted as a strike against the relay.

**Wrong guess.** Blocking Node's event loop for 500 ms after the call did not show it. One core for the whole test did at once, and so did a promise that resolves 400 ms late.

**Fix.** The wait looks at the connection's state as it begins.

**Not explained by this.** In those two runs the speaker then lacked Chromium's audio or video for a minute. With the fix and on one busy core, its video stood still while its audio went on.
There the speaker sent under half of its packets, so starvation is the likely cause. That is not proven.

**Cost.** None.

**Test.** "a connection that is up before its answer is confirmed is kept", in `web/test/platform.js`.

**Role.** Clients.

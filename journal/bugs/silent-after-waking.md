# A browser that had been suspended was silent in the feed for seconds

**Found by** a tester of the clients.

**How it showed.** A Chromium was stopped for 7 s. The others heard it at once when it went on, and the feed had its picture, but lacked its sound for 2 to 7 s.

**Cause.** Its audio timestamps stand still meanwhile: a trace showed the next packet 20 ms on, and 7.6 s later. The relay took that for a queue until it had a new round trip and a new sender report for the audio.
Chromium sends such a report about every 5 s. And the echoes that it sends on waking are seconds old, so they both put off the next ICE check and made the path look too congested to probe.

**Fix.** For a second after a silence, audio that is late, or unbounded on a path that seems congested, gets an ICE check and a request for a sender report every 100 ms. The rules by which they are believed are the same.

**Cost.** Up to ten checks and requests after a stall of an uplink.

**Test.** `TestABrowsersAudioIsPlacedSoonAfterItWakes` in internal/relay.

## What is left

The first packets after waking are the same, and come at the same times, as those behind a queue that has formed meanwhile. To mix those would put them seconds late, and let out what was said under a mute.
So they are stamped as old, and the mixer drops them. To save them, the relay would have to hold them back until it knows, or take its stamps back. That has not been tried.

`TestABrowsersFirstWordAfterItWakesIsPlaced` shows it, and is expected to fail.

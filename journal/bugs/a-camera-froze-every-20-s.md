# A camera that sent keyframes only on request froze every 20 s

**Found by** a tester of the feed.

**How it showed.** A stock sender on a perfect link stood still for 1.0 to 1.4 s after each 600 frames.

**Cause.** The real engine holds 600 frames since a keyframe. It asked for the next only once it had refused a frame.

**Fix.** It asks after 120 frames or 5 s, while the frames still decode. So the relay always holds a keyframe for a successor too, for want of which Firefox's tile left the feed for a second when a mixer died.

**Cost.** Such a sender makes a keyframe about every 5 s, where it made one every 20. One that ignores requests and has a longer GOP is asked every 1.55 s for the rest of it.

**Test.** `TestACameraThatSendsKeyframesOnRequestNeverFreezes` and `TestACameraThatSendsKeyframesOnRequestOutlastsItsMixer` in e2e. Both use a stock sender, and not Firefox.

**Role.** Relay.

# A speaker who went on from a device with a slower clock was out of the feed

**Found by** a tester of the feed.

**How it showed.** The new device's clock was 12 s behind the old one's. The speaker was neither seen nor heard for 12 s.

**Cause.** Across connections, a frame whose sender's time was up to 15 s before the last one mixed was taken for a repeat.

**Fix.** That does not apply once the relays' own bounds put the frame over 1.25 s after the last, which is more than two relays' clocks can differ for long.

**Cost.** Such a speaker is back 1.25 s after their last frame from the old device, at the earliest.

**Test.** `TestASpeakerWhoChangesToADeviceWithASlowerClockIsMixed` in e2e.

**Role.** Mixer.

# Four quick unmutes erased a speaker from a backlog

**Found by** an independent test of the core.

**How it showed.** While the mixers restarted, a speaker went off and on air four times within 8 s. The feed then lacked the 6 s before that, and all of a speaker who used push-to-talk. Their tracks had it.

**Cause.** The aligner kept four streams of a speaker, and a fifth displaced the oldest. That suits a live feed. But each unmute or connection opens a stream, and a replay runs 8 s ahead, so the oldest was the one that the next part needed.

**Fix.** A stream stays for as long as it has packets for a later part, up to 128 streams. A room remembers at most 50 of a speaker's revocations.

**Cost.** None while a feed is live. The packets of all of a speaker's streams are limited together, by their relay.

**Test.** `TestAFeedThatIsBehindHasAllOfASpeakerWithManyStreams`, which lacked 7.2 s of 12 without the fix.

**Role.** Mixer.

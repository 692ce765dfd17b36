# A mixer that had the ledger and no relay recorded silence

**Found by** a third tester of the feed.

**How it showed.** A room's mixer and both its relays were cut off from control and the other mixer for 15 s. The speakers talked on, and no process stopped. The recording lacked all 15 s.
A cut between the only mixer and the only relay lost its time too. So did a primary that was cut off from its mixer and its standby, of which control knew nothing.

**Cause.** A mixer went on with held pictures after 600 ms with no relay, or after 2 s behind one that it heard. A standby's ticks vouched for the primary's speakers, whether or not it got them.

**Fix.** No timer ends [the wait](../../docs/design/mixer.md#waiting-for-the-relays) for a relay that holds a post and may have the speech. A failover does, and so does a refused connection to a relay that is down.
A standby that covers for the primary tells the mixer how far its link has got, until [all the speakers](a-standby-vouched-for-what-it-lacked.md) have moved to it.

**Cost.** The feed holds for as long as such a cut lasts, unless [another mixer hears the relay](a-feed-held-for-a-whole-cut.md), where it showed held pictures. A relay's drain waits for the feed in turn, so under a lasting cut the operator must mend it, or stop the relay.
If the machine of a cell's only relay dies, its rooms' feeds neither go on nor end until a relay is up, or that one is removed. When a relay dies and no speaker moves to a standby, the feed waits for control,
about 0.9 s, where it waited 0.3 to 0.6. A feed that comes by way of the standby is up to 200 ms later.

**Test.** `TestAMixerThatIsCutOffFromTheRelaysAloneLeavesNoGap` and `TestAPrimaryThatIsCutOffFromTheMixerAndTheStandbyLeavesNoGap` in e2e, and `TestALiveFeedWaitsForARelayThatHasTheSpeech` in the mixer.

## What cannot be had

Relays that are paused, or cut off from control and the mixer, look as dead ones do for as long as that lasts. After a death the feed must go on within 3 s, and its parts are in order and never change. So where the room can
fail over, what only those relays got is left out. It is [a known issue](../packet-log.md).

Where it cannot fail over, a pause of both relays once seemed to keep only its first 10 or 11 s. That was the lab's speaker, which closes a connection after 12 s of silence and sends nothing until it has another.
With that limit at 30 s, the recording had all of a pause of 25 s. The JavaScript client keeps its old connection beside a new one.

**Role.** Mixer.

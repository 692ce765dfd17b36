# A room's end made speakers move, and muted frames reached the quarantine

**Found by** `tunnels.yaml` with seed 26, and twice more by a small `blackout.yaml`. Each time a good link's quarantine had one or two frames of audio from 10 to 25 s after its speaker had left the air. All were captured 0.6 s after the room's end.

**Cause.** A relay stopped sending as soon as it heard of the end. A speaker whose signaling was 300 ms slower took the relay for dead, moved to the standby, heard of the end and hung up. The first 200 ms of a track may be the start of a backlog inside its sender, so they count as up to 30 s old until later packets have shown the track's pace. Here none came. The packets' bounds therefore touched the speaker's last time on air.

We did not catch such a move in a traced run: 800 speakers all heard of their end in time, and seed 26 passed when it was run again. The cause is inferred from the frames' times, and from a test in virtual time in which 70 ms at the standby were quarantined in all 12 cases.

**Fix.** A relay sends keepalives for 2 s after a room's end, as it does for a room that it has lost. So an end alone should make nobody move.

**Wrong guess.** We first sent the standby's idle connection ICE checks after each mute, so that a round trip would bound the first packets. That changed none of the 12 cases, since a sender may answer a check and still hold media.

**What is left.** A speaker who moves for another reason, within 30 s of leaving the air, and stops within 0.2 s, still has those packets quarantined. The doubt is real: dropping them would lose the start of a true backlog. [The manual](../../docs/guides/tracks.md#the-quarantine) lists that amount.

It recurred once after the fix, in `zone.yaml` with seed 8402 on a build that lacked the quorums by zone: three frames from 0.4 s after the end. That run left no record of why the speaker moved, or whether they did. Three later runs did not show it.

## An end that is answered late

**The rule in force.** A speaker who knows that the room has ended does not leave a silent relay.

[`tunnels.yaml`, seed 3201](../runs/stalls-on-fresh-seeds.md), had two pictures in the quarantine from 11 s after their speaker's mute. This time the record shows the move. The speaker heard of the end 0.5 s after it was asked for, but the answer took 1.9 s, and the lab's speakers send until a second after that.
So the relay's 2 s of keepalives ran out. The speaker took the silence for a death, and sent its last two pictures to the standby. The Go speaker's core already had the end in its seats, and now goes by that. The public packages hang up at the end, so they never got that far.

Longer keepalives would only move the bound, and would keep an encoder from noticing the end. The test is `TestASpeakerWhoKnowsOfTheRoomsEndDoesNotLeaveARelayThatFallsSilent`.

## A short first talk spurt

**The rule in force.** Audio that stops before its pace has shown anything is dated by the video of the same connection, through the sender's clock.

All four finds were sound alone, although the lab's speakers send video for a second after the end. So the move was at most half of the cause. The other half is a talk spurt of under 200 ms that is the first sound on its connection, and that nothing follows because the room ends.
The connection's video had long proved prompt. But a packet was dated by the sender's clock only once the whole connection had fallen silent, and by then the speaker had hung up.

Two runs with 1,150 short rooms, much muting and a build that printed each quarantined packet with over 2 s of doubt had one such case. It was four packets of sound and no video, the first on a standby's connection, from 0.05 to 0.22 s after the end. They had a time on the sender's clock.
A test in virtual time then put sound from 21 s after a mute and 0.4 s after the end in the quarantine, as in `zone.yaml`.

**Weighed.** Prompt video could lift the doubt as the sound arrives, which would also spare a first word 200 ms. But a sender may have a backlog of sound alone, and that would then be forwarded. The tie is therefore used only once the sound has stopped, on a link that has shown no backlog.

**Wrong guess.** Lost keepalives might still move a speaker after the end. They come every 50 ms, so that takes six losses in a row.

**Tests.** `TestARelayKeepsAnEndedRoomsSpeakersFromMovingUntilTheyHaveHadTimeToHear`, `TestAnOffAirSpeakerWhoHangsUpHalfASecondAfterAMoveHasNothingQuarantined` and `TestAShortFirstTalkSpurtUnderAMuteIsNotQuarantinedAtTheRoomsEnd`.

**Role.** Relay.

# A packet lay late, and a picture was quarantined, on a host that stole its cores

Neither run was traced. Each has a likely cause, which is fixed.

**Found by** a whole run of CI at 491829b4, in which the host stole 54 to 59% of these tests' cores in its worst second. Both tests had passed at 6624ad6b.

## One packet lay 0.67 s late in its track

**How it showed.** `TestARelayThatIsCutOffAndPausedHandsInOnlyWhatWasOnAir` broke `in_step` in three rooms, before its first fault. In each, the one packet that was captured at 9.72 s lay 660 to 681 ms late. Its neighbours were within 31 ms.
Listeners got the speech of that moment 0.3 to 1 s late, so the machine had nearly stood still.

**A guess.** The three speakers changed relay at that instant, and their first packet there was dated by its arrival. [A visit within a stall](../runs/stalls-on-fresh-seeds.md#what-lay-late) is known to lie late so. The record does not show their moves.

**Tried.** The drill ran eight times with six holds of 0.8 s, of the audit alone or of all processes, four times each on this build and on 558eb8e7. `in_step` held in all, and the furthest packet was 157 ms off.
Three of those runs broke `kept`, one of them on the older build. One on this build broke `recorded`. Their records were not kept, so **a loss under such holds is not ruled out.**

**A likely cause,** found by reading. A track makes another relay's sound wait for up to a second, until the present flow breaks off, so that [the two are not shuffled](two-relays-sound-was-shuffled-in-a-track.md). A lone packet waited too.
The track had just the moment that the mix had left out. So the last packet before a move lay at the end of that moment if the next relay dated its first packet 20 ms too early. So did a visit of one packet. In the test both lie 0.7 to 0.8 s late, with their neighbours in place.

**Fix.** Sound that lasts for under 60 ms does not wait. To let the flow that ends first go first would have put a misdated short visit ahead of earlier words.

**Test.** `TestALonePacketFromTheOtherRelayKeepsItsPlace`.

## One picture was only in the quarantine

**How it showed.** `TestSmallStallsScenarioKeepsEveryPromise` broke `kept` for one video frame of a stalling link, 5.6 s before the run's only fault.

**A guess.** A repair now takes [its predecessor's lower bound](../two-witnesses.md), which quarantines more near the start of a time on air. An independent test under overload twice found one audio packet only in the quarantine, too.

**Tried.** The test then passed 12 runs of 12 on quiet cores. Eight runs beside a process that stole bursts of the cores gave no verdict within 85 s.

**A likely cause.** [A return within a stall was taken for prompt](a-stalled-return-was-taken-for-prompt.md), which did just this to 1 to 40 pictures in `stalls.yaml` and `tunnels.yaml`. That needs a second visit to the standby, which the record does not show.

**Role.** Relay.

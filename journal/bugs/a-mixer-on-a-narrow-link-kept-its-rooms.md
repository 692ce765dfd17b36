# A mixer on a narrow link kept its rooms, and the recordings lost speech

**Found by** a review of the fault tests.

**How it showed.** The link of one mixer of three was capped below what its rooms needed. Feeds held for 5 to 7 s, and up to a tenth of that time's frames was missing.

**Cause.** The rooms did leave, within a second. But the empty mixer looked well, and rebalancing gave them back. Their replays then filled its downlink, which its heartbeats do not use, and a trunk's
delay was not reported while a replay was under way. So it took over 3 s to be degraded again, and by then the relay had forgotten what the next mixer needed.

**Fix.** A mixer names the relays whose packets reach it over 600 ms late, replay or not. It is degraded for that if no other mixer has trouble with the same relay. In `narrow-mixer.yaml` the rooms now leave about 1.2 s after they came back.
Three seeds passed, with no frame missing and no stall; before, two runs of two had failed. We also tried giving such a mixer no rooms for a minute. That only put the trouble off.

Against [the stall that is left](../../docs/known-issues.md#a-mixer-on-a-narrow-link-can-stall-viewers-for-a-moment), we then tried giving a mixer one room a second for a minute after it was degraded. It was degraded again all the same, within 1 to 3 s.
Announcements were at most 2,056 and 2,086 ms apart in two runs, against 2,121 and 2,262 without. That is within the noise, and does nothing for the moment at which the link first narrows. So we undid it.
One later run on four cores had no stall, with announcements at most 1,685 ms apart. Nothing had been changed for it.

**Cost.** Rooms still go back to such a mixer and leave again, at longer and longer intervals. The run at full size, on 12 cores, was not repeated.

**Test.** `TestAMixerOnANarrowLinkLosesNoSpeech` in e2e, and `TestAMixerIsDegradedForATrunkThatIsDelayedOnlyToIt` in health. The first judges every promise but `hold` and `live`, which pass only narrowly.
It failed once beside other tests, on slow answers before its fault began. We took that for the shared disk, and it now keeps its nodes' folders in memory.

**Role.** Control.

# Checks that demand more

A reading of the tests had found some that were made easier, and runs that CI lacked.

| check | now | what we met on the way |
|---|---|---|
| The recovery of what relays attested | Control dies after 2 s again, and the host's video must reach to within 500 ms of the attested time. The 2 s later became 3.5 s, so that their audio can be demanded too. | Our first bound was 100 ms, which failed once: a store rightly leaves 300 ms for the relays' clocks. |
| A standby that cannot hear of a kick | The guest turns to that standby after the kick, and nothing more may be forwarded or saved. | If the guest was already talking there, the kick is answered `unavailable`, and the primary still stops forwarding them. |
| Three browsers | No segment after the mute may have the muted guest, also when the test fails for another reason. | One run on three overloaded cores passed. |
| Backstage, rehearsals and private rooms | `small-backstage.yaml` is in `make test`. | |
| Regions | `small-regions.yaml` is in `make test`. | Seat changes in the region that is cut off took 5.3 and 7.5 s, since [they wait for its relays](../docs/regions.md). So only the other rooms have any, as in `region-cut.yaml`. Two runs at once were invalid because the lab carried packets late, which now counts like its other lag. |
| A full cell on a slow host | It fails if over 75% of the audio is late. | We first chose 40% from one run with 11%. Three more had 33, 28 and 8%. |
| Chromium at 5% loss | It fails on a median of over 2 s. | |
| Bunched keyframe requests | It fails if over 5 of its 30 seeds show them. | None did in 33 runs. |
| Drills of the audit | `power`, `handin-pause`, `shows` and the new `tail-power` are in `make test`, each on three or four cores. In the last, the relays' ext4 loses what was not synced. | `shows` first failed on a 404 for the host's file. Their video had been muted all along, so the file had another name. The audit now asks for one that is listed. |
| A real disk | The small `disks`, `failover` and `zombies` also run in turn on the checkout's disk. | |
| Deaths a moment apart | Three control nodes die 2 to 900 ms apart, the leader last, and one returns empty. | We first wanted two of them to serve alone, which [no design can prove safe](../docs/limits.md#two-control-nodes-that-stop-at-the-same-moment-must-both-come-back). |
| A test's wait for admission | 15 s, and not a minute. | |
| Tests that find the machine late | The run fails if there are over five, other than by the host's steal. | A repeat that passed was blamed for the logs that the invalid run had left. Each run now has its own folder. |
| Format 8 | An archive of a cell of 0dc617b3 must be served unchanged. | |

Still as it was: the watch page's excuse on a late machine.

## A muted guest who seemed to be heard

Once, the test of three browsers heard the muted guest's note in one segment after the mute. It kept no sound and logged no level, so **we cannot prove what that was.**
In 22 more mutes of a real browser, the note was at most 3 in the first segment after each, against 15,000 before, and 21 times it was gone from the segment before that too.
But a lost packet in each of the two other notes was heard as the third, at 214 against a threshold of 100. So a peak of under 400 now counts only if it is narrow, as a steady whisper's is.
An independent reading showed that this missed a fairly loud packet between two windows. So the windows overlap, and a packet of 200 is heard anywhere, where the first rule needed up to 2,060. Beside a click it must still be loud. A failure now gives the levels.

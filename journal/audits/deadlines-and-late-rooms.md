# The mixers' deadlines and the edges' late rooms

An independent check read [the one deadline](../one-deadline.md), the first turn after an outage, and the edges' hints, and tried them in virtual time. It found no fault.

| what was tried | result |
|---|---|
| A part is up to 10 s late, and the edges are cut from the ledger for up to 8 s at a random time. 60 seeds, with one edge or eight, and a third of them with no hints. | The part was announced within 1.12 s of its commit or the healing. Afterwards parts came on time, and no key was still watched. |
| A late room ends and is deleted while every hint is lost. | No edge served it once the deletion was acknowledged, and every waiting viewer was answered. |
| 300 rooms go through four outages in a row, of different lengths. | After each, every room was in the first packs, and the feed that was read back was whole. |

The tests are in `internal/edge/late_faults_test.go` and `internal/mixer/publish/outages_test.go`. The real client's stream of hints was only read.

## The tests that were changed

- Two tests went with the rules that they tested: the courtesy, and the quarter of all parts for rooms that catch up. Their successors demand that late rooms take turns, and go on beside rooms that overfill the mixer.
  That is weaker in one way, by design: a late room has a deadline of 2.4 s, and no fixed share.
- `TestBacklogsDrainInTurnAndHoldUpNoLiveRoom` now expects the live room after three rooms' first turns, and no longer before them. They are in one pack, so the live room is no later.

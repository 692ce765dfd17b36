# The changed checkers, and the ledger's trimmed log

An independent check read the changes from 8443550d to bed3ad60: the checkers of the simulation and the lab, the existing tests that no other check had judged, and the last changes to the ledger's log, the replays and the mixer.
It found no loss, and no older test that is less strict. It found two open defects that were only in the journal. Both are now in the [known issues](../../docs/known-issues.md#seen-with-no-test-yet).

## The simulation

**The four older families are judged as before.** Each new excuse needs a trial, a deletion or a dead ledger, and only `Logs` and `Heads` have those. The older families' faults and times have not changed.

[The two new families](../commit-log.md#the-simulation) are less strict in these ways:

| excuse | verdict |
|---|---|
| Absence counts from the acknowledgement. | That is the promise. It allows no second of grace, and it also judges packs that are never committed. |
| Absence counts from an estimated position, if that is later. | **This excuses a breach of the promise in the model,** in both designs. See below. |
| A frame may be from 300 ms before its speaker went on air. | No promise of the brief is concerned, and the older families judge that edge. |
| Speech in the quarantine counts as saved wherever it lies. | Nothing is lost, but the excuse is wider than its reason, which is a wrong clock. Limited to runs in which a clock steps, it still let 400 seeds of each family pass. It should be so limited. |
| A room need not have a standby at the end. | The defect behind it has been mended since, so this excuse may be needless. That was not tried. |
| On a full mixer a feed need only go on, and a run gets longer to catch up. | The feed is then over 4 s behind. It takes a move that no planner would make, or the known issue of a feed that has fallen far behind. |
| A late copy of an opening may be refused after a deletion. | That is a right answer. |
| A recovery is not judged after a lost claim, nor is a lost source's speech. | Each may hide a loss, and each is a known issue. The first excuse lasts for the rest of that room's run. |
| A part that a cold start adds may have another epoch than its head. | It holds only during that cold start, and the part's number and predecessor are still judged. |

A run of these families also ends as soon as it keeps every promise, which can be 2.5 s after its faults. A breach that would come later is not seen.

### A control node whose clock is ahead

Such a node takes the relays' position for outdated, and dates a revocation by its own clock. The mixer keeps the speaker up to that date, which was 7.6 s ahead in one seed.
The model's acknowledgement does not wait for the relays. A real one waits for each relay that is not dead, after which the mixer gets nothing more from the speaker. A real room clock also steps once it is over 1 s off.
So a real breach would need a relay that counts as dead and still feeds the mixer, at the same time. Nothing shows that it happens. [The cause has since been removed,](../bugs/a-clock-that-was-ahead-dated-revocations.md) and the excuse with it.

### Three seeds that still fail

Seeds 60056, 64736 and 75719 of `Logs` still break `containment` at bed3ad60: a mixer or a relay that nothing slowed is marked degraded, and loses a room.
The same seeds pass in `Heads`. Their stories differ there, so that neither blames nor clears the log. We did not measure whether the new health monitor does this more often than the old one.
The second sweep's 100,000 clean seeds came with no fix for it.

## The lab

- **`steal`** excuses nothing up to a quarter, on any role, and counts as down above that. The rule for `starve` is unchanged.
- **An API node's fault** excuses only the seat changes in flight through it, and admission as any node's fault does. API nodes cannot cause an outage, and they make a cut between members and speakers excuse less.
- **A zone's fault** is one fault, so all of its holds are charged to one limit. Its stores count as one, and any further store makes an outage.
- **One excuse is wider than its description.** With three zones, a zone that holds every node of some role, such as a lone mixer, or a majority of control, still counts as an outage. No cell could serve then, and `zone.yaml` has no such zone.
- A backbone run judges five promises, and reports only those. No scenario file that existed has changed.

## Other tests

- `spurtInAStall` now sends a second sender report, which eases its workload. With the old workload put back, all the old cases pass, and only the new one of 100 ms fails. So the second report hides nothing that was tested before.
- `TestPeakFitsItsMachines` expects 105 machines for 95, because large cells have five members and API nodes. That is a real cost, and no weaker check.
- The test of a segment that two codecs share lost its mark, and now demands under 100% in twelve cases. The test of quarantined frames is stricter. The rest follow new signatures, or add cases.

## The last changes

These were only read.

**The ledger's log of one file loses no committed write.** The trimmer deletes only files that etcd has unlocked, oldest first, and never the last. etcd unlocks a file only after it has flushed the database, synced the snapshot's record,
and has a later file that begins before the snapshot. That is the rule of etcd's own purge. A cold start already read from the last snapshot only. A log without one counts as damaged, and a database that ends before its log begins is refused.
The log that a member reads once, and uses later for its copy, is in a folder in which no etcd runs meanwhile.

One cost is not measured. A member whose applying is still in an older file takes a snapshot every second until it reaches the last. Each is a flush and two syncs in the goroutine that applies, so a slow disk catches up more slowly.

**A backlog that is mixed where it lies** only puts off the unpinning of blocks, so no payload is reused early. The arena still turns at 1 MB.

**The search for the oldest unsaved video** skips a stretch only if its checkpoint's earliest capture time, which covers every record, is too late to matter. It gives the same answer as before.

**Further parts of a replay** wait at a quarter of the trunk's backlog. The patience of 200 ms is for the whole trunk, and first parts reset it, so further parts wait for as long as any first part does. That is the intended order.

The relay's last changes to its queue (720b585c, f0b243a1, ecc17c45) were read too, with no find. They were not tried beyond their own tests.

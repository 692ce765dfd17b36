# An independent check of the format gates, the recovery's mends and the edges' leases

It covers the removal of the gates for formats 6 and 7, and the mends of suspended edges, lost parts in `recording.mp4`, the saved uptime, another cell's stores and the backlog of format 5. It found no defect, and missed one that an end-to-end test then showed: the check for another running ledger waited for the stores before the recovery had halted the new control nodes.

## What was run

| try | result |
|---|---|
| 40 recordings with a random sixth of their parts lost, ten of them with the last part too. Each was fetched whole, as a random clip, and in 20 random ranges of bytes. | Every sample is there at its time, and each range equals those bytes of the file. `TestAnyClipAndRangeOfARecordingWithAnyLostPartsIsWhole` |
| A recovery whose saved uptime names a catalog that is lost | It goes on, and nothing expires. `TestAnUptimeWhoseCatalogIsLostExpiresNothing` |
| A cell with one control node, the stores, the relay and the edge on 0.7.0 | Rooms open, and changes have one answer at old and new nodes. `TestSeatsHandOversAndMessagesHoldBesideNodesOfTheLastRelease` |

## What was only read

- The uptime's pack has a new kind, and no gate. 0.7.0 checks no kind as it reads a table, skips this one in a recovery, and never erases an entry that is no room's. So none is needed.
- The check for another running ledger asks only stores. For `--s3`, the earlier check of the control nodes' probes stands in. Neither notices a cell whose own ledger is down at that moment.
- A control node of this build that is started in a running cell of format 6 or 7 raises the format at once, and so stops the older nodes. The changelog says to stop them first.
- No real machine was suspended, and no player was given a file with a gap.

## The tests that changed

| test | verdict |
|---|---|
| A backlog of format 5 whose mixer starts last | Stricter: it now requires the whole backlog in the recording. |
| A download past a lost part | Stricter: six cases, each sample's time, and the ETag. |
| Another cell's stores | Stricter: it also tries `--force`. Its stores' renewal is a stub, so no test has real stores refuse. |
| A cut-off speaker's retries, and 400 rooms of stock clients | As strict. The bounds that were outside the expected failure are unchanged. |
| A late standby | Stricter: waiting for the whole lag now fails too. |
| An edge whose clocks stood still, and retention | Only the names of their limits changed. |
| The tests of the gates for formats 6 and 7 | Deleted with the gates. The disks of both formats are still opened by tests of their own. |

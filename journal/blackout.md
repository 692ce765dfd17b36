# Where does the time go after a blackout?

**The rule in force.** A member takes a snapshot each time its WAL begins a new file of 16 MB, and deletes the older files within two seconds. A cold start
reads that log once. The steps of a member's return are 20 ms apart for as long as they make progress and are quick, and otherwise up to 100 ms.

## The problem

In `blackout.yaml` all control nodes lose power for 5 s, and announcements stopped for 10 s. A part comes every 0.5 s, so a gap of 7.5 s leaves 2 s for the whole recovery.

## The timeline

We traced the steps with log lines. The first two columns are from `blackout.yaml` at a quarter of its size, with 305 rooms and 2,950 viewers on 8 cores, which it nearly fills.
The third has 600 rooms of one speaker and 40 viewers, on 16 busy cores, and also has [the mixers' new order](one-deadline.md). Each is one run, and they do not compare well.

| step, in seconds | before | after, in an invalid run | after, with few viewers |
|---|---|---|---|
| each member reads its log | 0.37 | 0.33 | 0.13 |
| they agree on the freshest | 0.18 | 0.05 | 0.03 |
| that member copies its log and database | 0.43 | 0.31 | 0.29 |
| its etcd starts, and applies the log's end | 0.11 | 0.24 | 0.14 |
| a second member joins, and votes | 0.25 | 0.27 | 0.34 |
| the stores verify the ledger | 0.20 | 0.24 | 0.14 |
| control finishes the commits of saved packs | 0.29 | 0.28 | 0.17 |
| the mixers' first commit | 0.11 | 0.07 | 0.09 |
| **the cold start** | **1.94** | **1.79** | **1.32** |
| the longest gap between announcements | 8.4 | 8.3 | 7.1 |

Since the third run, the copy no longer decodes the entries that it leaves out, which had been 0.11 s of its CPU.
With that and the mixers' new order, the run at a quarter of the size had a gap of 7.1 s, where it had 7.8 and 8.4 before. It broke no promise, but was invalid, as the lab lagged by 24 ms.
**`blackout.yaml` has not been run at its full size since.**

- **The mixers' backlog** cost 0.9 s in the first run. The ledger answered in 15 to 45 ms, but a mixer's 100 rooms came in packs of about 30, one after another.
- **The returning clients** cost nothing until the ledger was back. Then 623 speakers made 3,150 requests, 1,257 of them in one second.
- **The waiting viewers** raised the edges' CPU from 1.4 to 1.9 cores, and the lab's from 1.1 to 2.4. About a second after control was back, the machine was full, and one mixer committed nothing for 0.4 s. We did not part the clients' share of that from the viewers'.

## The log

The first and the third step grew with the load and with the time since the last snapshot. etcd takes one every 10,000 entries, and an entry of ours holds up to 100 heads.
By our estimate that is up to 180 MB with 1,100 rooms. etcd also keeps older files for up to 30 s. Its reader scans all files to find the last snapshot, and then reads from there, and a cold start did that twice.

| option | |
|---|---|
| Read only from the database's last applied entry | Not built. An entry that was overwritten before that point could leave a stale end of the log, and the end decides which log wins. |
| One pass with a reader of our own | Not built. It would repeat etcd's rules for torn and overwritten records. |
| **A snapshot for each file, and prompt deletion** | Built. The member did that already on a short disk. It costs a flush and two syncs for each 16 MB. |

What is left is mostly the copy of the database, first within one member and then to the second, each with its checksum.

## What went wrong

- We first asked for one snapshot when a new file began. etcd keeps the file before if that snapshot is at or before the new file's first entry, so the log could stay at two files. A snapshot is now due for as long as there are two.
- The steps were at first 20 ms apart however long each took. In one run of all tests on an overloaded machine, several cells of this package's tests never formed. The package had a third of its cores, and we do not know whether the quicker polls added to that. A pause now lasts four times as long as its step, up to the old 100 ms. The package then passed under the race detector on four busy cores.

## The whole scenario against e6d77022

The runs alternate on a virtual EPYC of 32 cores. d4d810ca passed all three, but **missed the aim of 7.5 s** between announcements. With seed 9101 the host stole up to a third in both runs.

| seed | e6d77022: gap, longest stall | d4d810ca: gap, longest stall |
|---|---|---|
| 9101 | 11.1, 13.8 s (invalid) | 9.8, 11.6 s |
| 9102 | 9.7, 10.4 s | 8.2, 7.1 s |
| 9103 | 9.1, 9.3 s | 7.9, 6.8 s |

# Many bans fill small control disks

**Found by** an independent test of the bound on large changes. 0.6.0 has it too.

**How it showed.** The control disks had 256 MB. A host and 12 moderators banned 1,000 users, again and again, 15 times a second in all. After about 3,200 changes every opening was refused, and still was 90 s after the room's end.
Another room's feed went on. With ten users, 9,851 bans left admission open.

**Cause.** By reading: each change rewrites the seats, whose bans take about 40 KB. The budget for large changes counts only the request, and exempts bans. A thousand invitations of users should do the same.
And the space never came back: etcd frees its log every 10,000 entries, whatever their size, and its database's file only grows.

**Fix.** Three parts, none of which refuses a change.

- Rooms with 100 bans and invitations share a bucket of bytes. While it is empty their requests gather for up to 300 ms, and share one write. Revocations do not wait.
- A member takes a snapshot when its WAL has begun another file and is over an eighth of the free space. etcd then deletes the old files within 30 s.
- A member whose disk is nearly full defragments its database, if over half of that is unused and under 16 MB is left to copy.

| other option | why not |
|---|---|
| Charge the record's size to the budget for large changes | It would refuse bans, which must always work. |
| A key for each ban | It needs a new format and leaves the invitations, and the space of any other burst would still not come back. |

With three such rooms at once on disks of 256 MB, 11,873 bans were taken in 150 s. The log stayed between 32 and 81 MB, and the database between 9 and 36. Of 19 openings, one every 10 s, one was refused, just after a minute's new budgets.
Before the fix, the same load had left no byte free after 4,572 bans and 25 s.
The bucket was then halved. With it alone, four runs took about 3,000 bans in 25 s, and left the log at 32 MB and the database at 18, as they began.

**Cost.** On small disks, up to 300 ms for a change in such a room. Five defragmentations held their member for 48 to 180 ms. A disk with space to spare does neither, and other rooms' changes take one more comparison.
Each such room may still write three times a second at each node, so dozens of them at full rate need more than the smallest disk.

[One budget for all writes](../ledger-budget.md) has since replaced the first part, and can refuse the ban of a user who is absent.

**Test.** `TestRoomsWithAThousandBansDoNotFillTheSmallestControlDisks` in e2e, and `TestAShortDiskGetsBackTheSpaceOfABurstAndLosesNothing` in ledger/member.

**Role.** Ledger.

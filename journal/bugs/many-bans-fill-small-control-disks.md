# Many bans fill small control disks

**Found by** an independent test of the bound on large changes. It is open, and 0.6.0 has it too.

**How it showed.** The control disks had 256 MB. A host and 12 moderators banned 1,000 users, again and again, 15 times a second in all. After about 3,200 changes every opening was refused, and still was 90 s after the room's end.
Another room's feed went on. With ten users, 9,851 bans left admission open.

**Cause.** By reading: each change rewrites the seats, whose bans take about 40 KB. The budget for large changes counts only the request, and exempts bans. A thousand invitations of users should do the same.

**Fix.** None yet. Charging the record's size would refuse bans, which must always work. A key for each ban would remove the cause.

**Test.** None yet.

# Three independent tests of format 10

Each took about 45 minutes on four cores, at 558eb8e7, with the real programs and a checker of its own. None of them had written the code.

| part | what was run | found |
|---|---|---|
| The core | Ten records under load, with 529 rooms, 366 faults and 927,824 on-air frames. Six more runs covered the commit logs. | 3 |
| The clients | Old and new packages through faults, 784 short shows, and 5,897 awkward requests | 7 |
| The operator's tools | Upgrades and rollbacks with 0.8.0, restores of older backups, and full, hung and dead disks | 6 |

No announced part was lost or changed, and nothing from off air reached a feed or a track. Of 219 promises, the core's record showed 73 to hold and 9 to be broken, and did not check 137. It did not aim at the known leaks' triggers.

## The finds

All are fixed, and [the index](../bugs/README.md) has their files.

- **The core.** A lost uplink ended every room if the API nodes went with it. A relay's death lost a quarter second of waiting speech. An API node kept a cut-off mixer up.
- **The clients.** A token went to the page's own server. Messages fired twice, and a new player fired the last room's. The picture did not return, a poster kept it small, a platform still needed workers, and a download was empty.
- **The operator's tools.** Two failed disks stopped every change. A dead disk was never repaired, and failed a recovery. Full or hung stores held up a cold start. API nodes blocked or missed a recovery.

## Tests of the fixes

Two further independent tests read the fixes, and tried to break them. They made 14 finds, most of them faults that a fix had brought in. [The list of what is left](../not-reached.md) has those that are open.
A third tried the overloaded relay in six runs, and found no new bug. With 92% of the relay's CPU taken, 358 speakers on stalling links lost 220 s of speech, which the relay counted.

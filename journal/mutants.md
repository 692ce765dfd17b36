# Would the lab notice a server that is wrong?

**The rule.** `make mutants` plants a bug in the servers, and a `kitelab run` must break the expected promise. A frame counts only
if every byte or sample of it arrived. A store that loses data first runs on for 500 ms with its writes in flight held.

## The problem

The checkers had tests, but those spoil a record and so show only that a checker reads what was recorded. Seven bugs that were
planted in the servers passed the scenarios that they were tried on. There were two causes.

**The lab did not look.**

| bug | why it passed | now |
|---|---|---|
| A frame's later packets are cut to one byte | Speakers and the synthetic decoder read only the stamp, in the first packet. | The first packet carries a checksum of the frame. Speakers and the mixer's decoder both verify it. |
| A garbage init section | It was downloaded and fingerprinted, and never parsed. | The probe reads every part with it. |
| 45% of each audio packet is dropped | A packet was in the feed once half of its samples were. | All must be. At a speaker it must equal what its stamp names. |

To check video, a listener could also have made each frame again from its stamp. We did not build that: it would paint every frame once
for each listener, and the mixer would still decode a damaged frame. A checksum is one CRC-32C for each packet. The packets' sums are
weighted by position and added, so a speaker needs to keep no payloads and they may arrive in any order.

The init section is read by a parser that is not ours before it is compared with the engine's. A comparison alone would pass a bug in the
code that writes it, since the lab is built from the same code.

With every sample required, `small-lossy.yaml` missed 1 of 11,771 audio packets from good links and 7 of 948 from poor ones.

**The fault almost never met the bug.** A store that acknowledges early is wrong only until its sync ends, and a commit on one copy only
until the second is made. We could have written scenarios that widen those moments and left the faults alone, but then `disks.yaml` would
stay blind. So each `power_loss`, `wipe` and `rewind` of a store now holds what is in flight for 500 ms before the kill. A correct
server sees no more than a store that is slow for a moment and then dead, and the fault's excuses count from the start of that time.

| `disks.yaml` with 15 rooms | result |
|---|---|
| no bug | passes |
| a store acknowledges before it writes | `saved` broken 20 times, at the power loss |
| a commit on one copy | `saved` broken 6 times, at the rewind; at the wipe, a viewer stalled for 1.5 s |

## A mutant that a second defence hid

`backstage-overheard` removed the relay's choice of a slot's source. A check of each packet was added later, and alone kept the promise, so the mutant passed.
It now makes every listener one who may hear backstage, which both checks go by. Only a whole run of `make mutants` shows such a thing.

## The fences

A missing fence does no harm until a stale mixer commits, and a client sees less than the ledger does.

- **Seats.** A part is composed some 0.8 s after its first frame, so the mixer must miss a kick for that long and still own the room.
  `stale-seats.yaml` cuts a cell's only mixer from control. That broke `absent` 13 times. Once a slow ledger came to hold back new packs, the seat check
  refused all stale parts after that 4 s cut, and hid the mutant that lacks only the commit's compare. A slow control disk did not expose it either. Four more cuts of about 2 s do.
- **Epoch.** An edge ignores a head that goes backward, and the successor's next commit overwrites it. So a late commit shows only if it
  lands after the successor's claim and before its first commit. Half of those still have the same bytes, since both mixers open a segment with a keyframe.

| tried, with no epoch fence | result |
|---|---|
| The mixer's link gets 800 ms of delay, with slow disks | passed |
| 150 ms, slow disks, and a drain | passed: the mixer was declared silent before the drain came |
| A cut from control of 900 ms, with slow disks from 350 ms into it | `saved` broken 7, 2 and 6 times in three runs of 24 rooms |

In the first two we slowed the disks before the mixer was replaced, which also held up the commits that were meant to come late.
`late-commits.yaml` does the third twice, with 32 rooms. A cut exposes only the rooms of the one commit that is in flight, and a mixer now commits a few rooms at a time.
With 32 rooms the mutant then passed in two of three runs, one of them on quiet cores. With 96 it broke `saved` 9, 15 and 1 times, so `make mutants` runs it with 128.

`zombies.yaml`, with 60 rooms, shows neither bug: `saved` and `absent` held in one run of each. Its mixers are replaced, and their successors have committed, seconds
before they come back, so no client is given a wrong byte. We did not make the lab read the ledger to see more, since everything is judged at the clients.

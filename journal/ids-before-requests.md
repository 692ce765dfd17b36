# Ids before requests

**The rule.** A client takes a signed id that names a cell, and opens it there with an idempotent `PUT`. A bare idempotency key goes through one home cell. [docs/operations/cells.md](../docs/operations/cells.md#one-id-one-room) has the behaviour.

## The problem

A key names no cell, so the cells had to agree on where it opens its room. The three oldest were *registrars*, and [a quorum of them](bugs/one-key-opened-rooms-in-two-cells.md) recorded each key's plan.
That was a consensus protocol of our own, with no ballots and with its own [reconfiguration](bugs/a-key-was-forgotten-with-its-cell.md). Ten reports in [bugs/](bugs) mention it. Three tries could leave three plans, and the key then waited a minute.
Every opening by our own client wrote to the same three cells, and the rehearsal of 100,000 rooms had bypassed all that with `?cell=`. Commit `fc4e12e4` has both them and ids.

## The id

| option | why, or why not |
|---|---|
| The client makes the id up. | A feed's URL must not be guessable. A rebuilt ledger cannot know which ids the lost one had opened. |
| Any node signs it, with the service's secret. | No request between cells, but a rotation voids the ids, and the signer must have heard of every recovery. |
| A longer id, with a time and a full signature | Ids have at most 32 characters everywhere, and a cell's name may take 16. |
| **The cell signs it, with its ledger's newest salt.** | The salt outlasts a rotation, and a recovery already draws a new one and keeps the old. So a stale id is recognized with no new key and no clock. The request also shows that the cell is alive. |

Of the id's 80 bits, 56 are random and 24 sign them. Only the operator may open rooms, so the signature guards against mistakes, and all 80 are unguessable to anyone else.
An id that repeats an ended room's is refused. One that repeats a live room's is not noticed: by calculation, once in 36,000 years with 20,000 live rooms and 100 million openings a year.

## The key

The home keeps what each registrar kept, in the same form: a plan for a minute, and then a mark. So an older service's keys need no conversion.

| option | why, or why not |
|---|---|
| Keyed rooms all open in the home. | Programs that use keys would be held to one cell's capacity. |
| The home records one cell, for good. | A key would be refused while other cells have space. |
| The home records one cell, and swaps it after a refusal. | A refusal can be swept between one try's reading of it and another's arrival. So it needs the same age limit as a list of cells, and one more write. |
| The home never copies keys, and asks the cells that it knows nothing of. | After one upgrade or recovery, every key would need every cell for good. A cell's removal would lose its keys. |
| **The home records a list, and imports the keys of each other cell once.** | Chosen. |

We had hoped to delete all copying of keys, and the fourth row is why we could not. What is gone is quorums, arbiters, rival plans, registries, eras, and the merging of all those across recoveries.
An import is a note in the home's own ledger, so it is lost exactly when the copied keys may be.

One hash, the *epoch*, covers the cells, their lineages and the home. An opening compares it in its own transaction. It replaces three fences: the key `in-service`, a header with the lineage, and a second read of the directory after each plan.
A new home hears from every cell in the new epoch before it calls a key new, so nothing that the old home planned can land afterwards. The old home is among those cells, so it always learns that it has lost its place, and drops its imports.

**Cost.** With three cells or more, new keys used to outlive any one. Now they wait for the home. After a recovery of the home they also wait for each removed cell, until it runs or is forgotten. Ids wait for neither.

**Wrong guesses.**

- We expected the limit of [a restored first cell](bugs/a-cell-restored-from-before-its-service.md) to go with the registrars. It is gone for ids. For keys its proof assumes no protocol, so it stays, and so does the rule about `--peer`.
- The batcher at first compared the epoch before it had looked at the newest catalog. A spent key was then `unavailable` for good at a node that had opened no room since its start. `TestARecoveredFirstCellDoesNotDenyItsService` found that.
- The home's first batch of plans held two tries of one key, and etcd refuses a transaction that writes a key twice. The second try now waits for the next batch.

## Figures

`go test ./e2e/rehearsal -bench Openings -benchtime 1x -rooms 4000 -open-rate 200`, with and without `-by-key`, on 32 cores of an EPYC. Five cells are offered 1,000 openings a second until they have 20,000 rooms.
Each room's feed is committed, and nobody joins. All cells share one disk. A key gets one try. There were three runs of each, alternating in pairs. The shares are means over the ramp, and count the writing of the database.

| | rooms a second | failed, of 20,000 | p99, ms | apply thread of the home | of the busiest other cell |
|---|---|---|---|---|---|
| by id, while the registrars existed | 986 to 995 | 0 | 165 to 681 | 21 to 30% | 22 to 32% |
| **by id** | 989 to 993 | 0 | 180 to 358 | 21 to 25% | 21 to 27% |
| by key, with registrars | 680 to 837 | 1,668 to 5,160 | 2,513 to 3,651 | 57 to 66% | 55 to 70% |
| by key, with a home | 861 to 988 | 0, 0 and 742 | 487 to 2,734 | 40 to 59% | 24 to 35% |
| the same, in the second series | 963 to 967 | 0 | 895 to 1,138 | 50 to 52% | 30 to 33% |
| **by key, with the plans in batches** | 941 to 986 | 0 | 649 to 789 | 37 to 45% | 27 to 32% |

The target was a third. Ids meet it, and keys miss it at the home. By key, the home ends with 32,000 keys in its ledger and the others with 12,500. Each registrar had about 30,000.

The same rehearsal times the other calls in one cell of 4,000 rooms (`-bench Control -rooms 4000 -open-rate 100`). The target was 50 ms at p99. This is one run, on 10 cores of a machine whose disk others were using.

| call | p50, ms | p99, ms |
|---|---|---|
| an id, or a viewer's token | under 1 | 7 to 8 |
| a user's token, or the list of bans, which read the ledger | 4 | 86 and 161 |
| the opening of an id | 38 | 513 |
| changes of roles, bans, metadata, the stage and video | 30 to 33 | 301 to 513 |
| a plain mute, for comparison | 27 | 368 |

A new change costs what an old one does, and both miss the target. During that run's ramp a change took 60 ms at p99. The later tail is [the ledger's compaction](the-tail-of-a-change.md).

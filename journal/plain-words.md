# Can a stranger read the code?

**The rule.** The code uses the field's word where one exists, and [the glossary](../docs/reference/glossary.md) has the rest. A name that is stored, sent or public never changes
for style. `make lint` refuses a line of over 140 characters, unless it holds a struct tag. A condition with four or more `&&` and `||` has its parts named.

**Two targets were missed.** The servers have 404 named durations, where we wanted 220. And 130 lines are still over 140 characters, all of them struct tags.

## The problem

Coined words stood in for ordinary ones, and several had more than one meaning. "Stamp" was three unrelated types, and "mark" four. Older entries of this journal keep those words.

## Words

The counts are of a word and its inflections, also inside camel-case names, in the servers' Go files without their tests: at 727c66b9, and at 6eaf119e.

| before | now | matches before | after | what is left |
|---|---|---|---|---|
| stamp | superblock; capture bounds; frame tag | 780 | 17 | mostly the file's name, and routes |
| shelf | pack range | 779 | 8 | mostly routes |
| mark | high-water mark; tombstone; checkpoint; snapshot | 386 | 262 | "high-water mark", and the verb |
| exit | revocation | 334 | 14 | keys, and a process's exit |
| post | assignment | 315 | 114 | HTTP's POST, and posting a function to a loop |
| stage | room state; scene; canvas | 305 | 15 | the opposite of backstage |
| doubt | unverified | 208 | 58 | a key, and the ordinary word, as in `maxDoubt` |
| vouch | verify, approval; attest; confirm | 140 | 13 | keys, and the ordinary word |
| lineage | recovery generation | 134 | 3 | keys |
| echo | receiver report; round trip | 119 | 12 | mostly SDP |
| pledge | promise | 95 | 5 | a file, a route and keys |
| spell | on-air interval | 79 | 5 | the ordinary word |
| untold | webhook outbox | 55 | 1 | a key |
| dear | costly | 34 | 0 | |

"Tap" (subscription) and "train" (GSO batch) were left only in tests and the simulation, and went too.

**The method.** Renaming declaration by declaration would have conflicted with every open branch. So the rename was a function of a file's path and text, with
rules for each sense, which could also convert a branch's commits. Go's type checker then judged the result: of 576,823 identifiers 4,146 changed, and each
still referred to the same declaration. That rules out a new name that hides an old one, which compiles. `/openapi.json` is the same to the byte.

**What a plain rename would have broken,** with no test of one build failing:

- A member's status is JSON without tags, so `Pledged` and `Mark` are names on the wire. They have tags now.
- An addendum is a gob, which sends field names and has no tags. `Vouched` keeps its name.
- `Post` is a schema's name in `/openapi.json`, which is derived from the Go type. Control now names that schema itself.

One stored text did change: the reason why a ledger is unverified, which is there for the operator. In a cold start of mixed builds that waits for
its stores, each build may write its own wording over the other's. That ends when the stores answer, since a reason is written only while there is one.
We ran it twice, with one and then two new control nodes beside those of bb0b5e49, and the stores 15 s late. Each time the cell was ready 1 s after they started.

**What failed.** Replacing words in prose works only for nouns. "Stamp" and "echo" were verbs too, and "bounds" is plural, so those sentences were rewritten one by one.

## A cold reading

After the renames, at 5a0c5d2a, a model that had seen none of the code or documents read eight files. They were drawn at random from those of 80 lines or more
under `internal/`, without tests, the lab and the simulation. It noted what it believed and what it could not follow, and then checked its notes against the rest of the code.

| file | passages not followed, or only guessed | example |
|---|---|---|
| `mixer/relays.go` | 1 | "a long replay has no ticks" |
| `media/synthetic/microphone.go` | 3 | "look" |
| `relay/allowance.go` | 7 | "so much is taken from a speaker", which means accepted |
| `room/seats.go` | 9 | "those that are over" |
| `trunk/offer.go` | 4 | "must know of that too, lest" |
| `recovery/rooms.go` | 6 | "a second copy if it has one", which means only one |
| `rtmp/packet.go` | 2 | "NAL units after their lengths", for AVCC |
| `rtc/formats.go` | 3 | "slot" |

It got the purpose of all eight right, and stumbled on 35 passages in 1,349 lines. One belief was wrong: it took an offer's `Client`, "the program that made it",
for a user agent, and it is a random id. The commonest cause was a pronoun in place of the subject, or a premise left out. The one file that had been rewritten, `relays.go`, read best.

Those comments are rewritten, but for terms that the glossary has, and four functions are renamed. "X's word", for a report, went from ten other files too.
Nobody has read the result cold, and the files that were not drawn probably have the same rate, about one such passage in 40 lines.

## Lines

| | before | after |
|---|---|---|
| lines over 140 characters in Go and JavaScript, a tab counting as one | 823 | 130 |
| those that are not struct tags | about 700 | 0 |
| Go expressions with four or more `&&` and `\|\|`, outside tests | 82 | 0 |
| the same in tests | 22 | 17 |

Conditions are counted in the syntax tree, so breaking a line does not hide one. Most of those that are left are flat lists of assertions.

The tags hold the text of `--help` and `/openapi.json`, and Go cannot break one. Moving the text into tables would part it from its field, and shortening it would cost users facts.

Our first line breaker only chose among commas and operators. It made `if x := f(...); cond` harder to read, so the statement now gets a line of its own where its names clash with no other.

## Durations

`go run ./scripts/durations` counts the servers' constants and package variables of type `time.Duration`. It gives 330 at 3298f5c, from which the target was set.
Our wrong guess was that it still did: new features had made it 417.

We read all of them. None is unused. Fourteen went, and no value changed. One has been added since.

| now | before |
|---|---|
| `ledger.BatchInterval` | `gatherInterval`, `roundInterval`, `registerInterval` |
| `ledger.RedialAfter` | `redialAfter`, `leaderHold`, the member's `stuckAfter` |
| `clock.MaxOffset`, from which both `maxClockError`s now follow | `stepBeyond`, `maxMessageLead` |
| `node.StoreTimeout` | `witnessTimeout`, `callTimeout` |
| `capture.SameInstant` | `sameInstant`, `track.SamePicture` |
| `api.DefaultEncoding` | `defaultEncoding`, `encodingTime` |
| `byteTime` | `receiveByteTime`, `sendByteTime` |
| `ledger.HeadLease`, `packetlog.Window`, `retry.LogInterval`, `keepUnread`, `tidyEvery` | `trustFor`, `replayTime`, `drainNotice`, `forgetAfter`, `dormantTick` |

Two ways to 220 were rejected. Merging durations that only share a value would tie unrelated rules together, and writing literals in place would hide the rules.
A real cut has to remove mechanisms or change values, as [the last one](fewer-rules.md) did, and each such step needs its own fault runs.
A first candidate is a connection's CPU cost, which has three values: `connectCost` (1 ms), `handshakeCost` (1.5 ms) and `tariff.Handshake` (1.7 ms).

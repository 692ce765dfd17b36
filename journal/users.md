# Users, roles and bans

## The rules in force

- A token names a speaker and their user. Who is the host or a moderator is in the room's record, and is checked where the change is ordered.
- A ban is one `kick` for each of the user's speakers and then a `ban`, in one transaction.
- The record has an 8-byte key for each user, and the id and name of those who are seated, asking or in charge. All other text is in
  *details*: keys that are written once, that only control's mirrors follow, and that are deleted 64 events after their last mention.

## The problem

A trial application could not be launched. Its user ids appeared in no ask, seat or webhook. One user joined under the host's name, and
asked again at once after a kick.

## Where metadata lives

The record is rewritten at each change, synced by three members, and sent to three control nodes, two relays and a mixer.
Only the last option was built; the others were ruled out by arithmetic.

| option | cost |
|---|---|
| all in the record | 1.2 KB for each user at each change: 1.2 MB at 1,000 invitations, which is about all that one transaction may hold |
| one second record for all users | the same size, rewritten at each ask |
| only in tokens | a webhook or a late signal has no token to read, nor has the host's join on a guest's behalf |
| a key for each user, read on demand and cached | the signal of a kick could wait for a ledger that has just lost its leader |
| **a key for each user, in the mirrored state** | a signal reads only memory. So does a change, unless the mirror has yet to hear of its user |

Details are written and deleted in the seats' own transaction, so a mirror never has one without the other. The batcher reads from the
ledger any that its mirror lacks, since the answer to a kick must not wait for a watch.

At every limit at once (1,000 invited users and 1,000 bans) the keys make the record about 80 KB; `TestTheLimitsOnUsersBoundTheRecord` holds it under 90.
Bans stay in the record because an ask must be refused at its place in the order.

## Roles

**A moderator's token of its own kind** was the first plan. Its power must end at a demotion, so the room had to list moderators anyway, and the
token's kind then said nothing. A moderator is now an invited guest on that list. They have signaling, keys and a seat as any guest does.

**The new host keeps their seat.** Moving them to seat 0 would change every listener's slots, and end two on-air intervals. So seat 0 can be a guest's,
and the rule "seat 0 is the host's" became "one seat is kept for the host".

**A wrong guess: the guard can go on refusing a guest on a host's route.** That refusal was not recorded. A copy of the guest's `DELETE`, held by a paused
node until after a hand-over, would then have ended the room. Such requests now reach the batcher, which records the refusal
(`TestARefusalOutlastsItsCallersRole`). Routes that change nothing read the room from the ledger instead.

A caller's answers stay on the side where they began, so no question reads more keys than before. Moderators and later hosts have lifetime quotas of their own,
so guests cannot use those up.

## Bans

One `ban` event with a list of speakers would have needed new code in every client, and in each checker of absence. As kicks, it needs none:
exits, the commit's fence and the wait for the relays are those of a kick. A user has at most 16 speakers, so that a ban's events fit in the history of 64.

## Tracks

Tracks outlive the record. Each user who takes a seat is added once to the air log, which moves to the catalog with the recording, and so is a new host.
A recovery has only what mixers saved with their parts. They now add the user's id to each exit, and the host. Names and metadata are not recovered: they are the application's own.

## Upgrades

The build before indexes a table of 18 kinds of event, and drops unknown fields when it rewrites a record. So new features wait until every node is upgraded.
A field in each node's record cannot say so, since an old control node drops that too when it marks the node down. Each node writes `builds/NAME` instead.

## Checks

`go test ./internal/sim -run Seeds/moderation` is a third family of seeds, so the other two keep their stories. The lab's model of seats has roles and bans of its own, and
`scenarios/extra/moderation.yaml` passed at its first run: 2,252 changes through five faults, with 12,873 checks of the order and 3,868 of absence.

A round that banned 63 users of 16 invitations each had 261 steps in one list, where etcd takes 128. Long lists of steps are now nested once more.

## Cost

`go test ./internal/control -run XXX -bench AChange` decides, writes and mirrors one change in a room of six. On one core of a busy machine, in turn:

| | µs | allocations |
|---|---|---|
| before users (d710ae1) | 166, 146, 145 | 371 |
| an anonymous room | 143, 151, 155 | 374 |
| four users, with 1 KB of metadata each | 163, 224, 178 | 429 |

**The target of 50 ms at p99 in a cell of 4,000 rooms was missed.** These are runs of `scenarios/extra/moderation-full-cell.yaml` at 29507b6, with the whole cell and the lab on one
machine of 32 cores and one disk. Its 400 moderated rooms made about 230 changes a second.

| seed | cores waited for the host, s | p50, ms | p99 of the new calls, ms | p99 of a mute, ms | verdict |
|---|---|---|---|---|---|
| 32285 | 274 | 199 | 1,026 to 1,381 | 1,148 | failed: changes and openings took over 1 s |
| 32393 | 88 | 55 | 196 to 505 | 456 | passed |
| 27252 | 89 | 59 | 305 to 432 | 424 | failed: 20 openings in the ramp took over 1 s |

A new call takes as long as a mute does. But in those runs each round with a user in it made a second read, which all of its changes waited for, mutes too.
That read is now made only if the mirror lacks the user.
The runs have not been repeated since, nor made with the build before, so we do not know how much of the miss is the machine's.

## A former host's tokens

A host could make a token for any speaker. One for their successor was the host's token after a hand-over, even if its maker had been banned.

| option | why or why not |
|---|---|
| A token names its maker, and dies with their role. | A hand-over would cut off every guest whose token the host had renewed. |
| Only the operator makes another speaker's token. | Programs renew their anonymous guests' tokens with the host's, as the manual has always allowed. |
| **Only the operator makes the token of another speaker who has a user.** | Chosen. A guest whom the backend invited, or who asked with their own token, has a token that no host has seen. |

A host has also seen each invitation that they made. [Claims](hand-over.md) deal with that.

## One refusal for a removed guest

A room records no answer to a guest whom it has removed, so that they cost it nothing. Their changes were refused as `banned` during a ban and as `not_invited` otherwise,
so one key could get both. Recording those refusals would let a banned guest write to the ledger, and a list of the speakers whom a ban removed would grow without a bound.
Their changes are now always `not_invited`. A read has no key, and still says `banned`, as does the kick's event.

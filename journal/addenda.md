# Media that turns up after the feed has gone on

**The rule.** A relay that holds packets which no mixer will take hands them in to a store. The store keeps those that the room's
air log shows to have been on air, and commits them as an addendum, which only the speakers' tracks show. The feed never changes.

## The problem

A feed may hold for 3 s, and a relay that is silent for that long looks dead. So the feed goes on without it. If it was only paused or cut
off, it has speech that other speakers heard and no mixer got. Format 5 threw that away once the head had passed its time. Four known issues
were cases of this, each with a wait of its own that made the loss rarer.

## Options

None but the last was built, so there are no figures to compare. They were judged by the states that each needs.

| | needs | why not |
|---|---|---|
| The room's mixer drains a late source into its next part | A subscription to each dismissed relay for as long as it might return, and a list of sources that cannot be pruned | An ended room has no mixer and no next part, so a second path is needed anyway |
| Reopen an ended room on a mixer | A placement for a room that has no seats, and a head that grows after its end | "Ended" is final for edges, caches and the retention |
| Every leftover goes by upload | Receipts from the mixer, and a commit for each room with a poor link every few seconds | The common case would load the ledger |
| **The mixer saves what it gets, and a relay uploads the rest** | One route on the stores, and the air log | Chosen. Live and ended rooms take the same path, and no mixer waits for a late source |

## Who was on air

A relay that was cut off may have missed a kick, so the store must trim. The seats forget an exit once the feed has passed it, and go altogether
with the room. Three places for a lasting record were considered.

- **In the parts' bundles.** That would survive the loss of the ledger. But finding the end of one interval means reading forward
  through the parts, 7,200 for an hour without an exit.
- **In the seats, until each source is drained.** A relay that never returns would pin them, and at 200 a room refuses every unmute.
- **A ledger key for each write that has an exit**, in the same transaction, folded into one pack entry when the head moves to the catalog.
  Chosen. It is one more put beside the three or more that such a change makes, and the keys leave with the room.

The upload needs no fence against exits. Its bytes have arrived before the store reads the log, so any exit that the read misses was acknowledged
after they were captured. It does need one against deletion, which is a compare in its commit.

Trimming goes by the time of arrival, not of capture. A frame is captured before it arrives whatever the sender claims.

## After a recovery

The annex goes with the ledger, so at first a recovered room took no late media at all. Now a mixer puts the log's news, and who is on air, into the pack of the
first part that new seats govern. A part is proposed only if it starts before every exit that its seats lack. So the packs of a feed prove who was on air until its
last part began, and a recovery closes the log there. If a pack is missing, it may have had a kick or a pause, so only the audio of intervals with a known end counts.
That costs one entry in a pack for each change of seats, and no write, commit or wait.

These were weighed on paper, for the speech that follows the last part:

| | why not |
|---|---|
| Control saves each exit in the stores before it acknowledges it, and all else counts as on air | It believes an absence. Backups lack the last exits, and an exit is in force before the stores have it. It also adds a pack and a commit to each mute. |
| The same, up to a time at which the stores were last alive | That tells backups from stores, by a clock. It still misses the exit that was in force and not yet saved. |
| A relay vouches for the seats that it last heard | A relay cannot tell the ledger's loss from a cut. |

So we called that speech a limit. [That holds](refuting-the-limits.md#the-second-round) only for what follows a relay's last word from the ledger, which is [the limit](../docs/limits.md#speech-after-a-relay-last-heard-from-the-ledger-is-lost-with-the-ledger) now. Its premise is that a kick does not wait for the stores to take effect.

## A relay vouches for its last read

With the stores away for 30 s and the ledger lost after that, a recovery dropped all 30 s. Now a relay that holds overdue media of a room notes the time, and then reads the room's seats and head,
once a second. The read is linearizable, so an exit that it lacks was written later. The seats keep every exit that the feed has not passed, so the last read is the whole of
what is needed: an air log that is closed at that time. The relay keeps it in one checksummed file for all rooms, and sends it with each upload. A store saves a packet if
the recovered log or the relay's shows it on air. Each is true alone, so nothing is merged or committed, and the order of uploads cannot matter. A healthy room costs nothing.

| weighed on paper | why not |
|---|---|
| Vouch from the mirror | A watch that is silent may be current or cut. A read gives the time, and may as well give the seats. |
| Gather the exits as they are heard | A mirror skips states, and a new standby has heard none. The seats already are that collection. |
| Read the annex | It has up to 10,000 entries. The seats have at most 400. |
| Merge each relay's word into the room's log | It helps a relay that was cut off only if the other hands in first. |
| Drop the mixers' air news | A relay reads only while it is overdue. One that was cut off from all nodes has read nothing, and needs the packs. |

One trap: the seats forget a video pause once the feed has passed it, and stores from a backup may lack it too. An exit that is forgotten fails closed, but a pause
would fail open. So the relay vouches for no video from over a second before the head's end.

## Wrong guesses

- The first sketch put each addendum into the head at once. A live head has one writer, and any other change refuses that mixer's next commit, which
  then composes its parts again. Hence the annex beside the head.
- Adding a field to `feed.Ref` looked harmless, since heads encode it by hand. The catalog's pages were written by reflection over that type, so
  every older page would have been misread. It was found by reading, minutes later. The pages now have a layout of their own.

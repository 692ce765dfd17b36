# Absence counts only while it is being reported

**The rule.** A speaker's absence counts only while every relay of the room keeps reporting it, the ledger is available, and nothing
suggests that speakers cannot reach us. After any break the count starts from zero. A minute of it frees the seat, and five minutes
with nobody connected end the room. Apart from that, the mixer removes any picture that it has held for 3 s.
The code is [`internal/wire/presence`](../internal/wire/presence).

## The problem

A guest who closed the tab stayed in the feed as a frozen face, and kept the seat. A room that everyone had left recorded for ever.
Nothing in the cell knew whether a seat had a connection. A plain timeout would be worse than none: every outage of ours
silences speakers too, and the end of a room cannot be undone.

## Options

Only the last was built. The others were ruled out on paper.

| evidence of presence | why not |
|---|---|
| The signaling stream | WHIP encoders have none, a script can hold one with no media, and a dead network leaves it open for minutes. |
| The mixer's inputs | A muted speaker sends it nothing, and a mixer's death would silence everyone. |
| Connects and disconnects as seat changes | One ledger write, seen by every mirror, for each flap of a mobile link. |
| A list in the relay's heartbeat | Heartbeats are ledger writes, five a second, and would grow with every speaker who is lost. |
| **Control polls each relay twice a second** | Chosen. A relay names only those whom it has not heard for 3 s. Nothing is written until a timeout expires. |

Each control node counts for itself, in memory, and writes with a compare on the room's seats and placement. So a restart forgets
the count, which is what the rule wants, and no leader is needed.

## When nobody is heard

A relay that is cut off from the speakers is healthy in every other way, and sees what it would if they had all left. What tells the two apart
is that a live client sends a new offer, which comes by way of control. Our Go client does after 12 s. Chromium did after 17 s, and then every 3 to 5 s.
RFC 7675 allows 30 s. So a relay that receives nobody expires nothing until 30 s after its last packet or offer. If someone then gets through,
the counts start again. With the default timeouts this delays nothing.

## Figures

| | |
|---|---|
| from vanishing to the `presence` signal | 3.3 to 3.8 s |
| from closing a Chromium tab until the host's studio hides the video | 3.4 to 3.6 s |
| a seat taken with no connection, default timeouts | listed after 3 s, freed after 64 s, the room ended after 304 s |
| one control node's step at 20,000 rooms, decoding included (`BenchmarkStep`, on a busy machine) | microseconds with nobody disconnected, about 0.5 ms with 200 such rooms, about 0.1 s with all |
| [`out-of-reach.yaml`](../scenarios/extra/out-of-reach.yaml): two cuts of 80 s | no seat freed, with a seat timeout of 60 s or of 15 s |

## What we got wrong

- We first accepted that a cell cut off from speakers altogether, API included, could not be told from one that all had left. A cut of 100 s then
  freed every seat in four rooms. Now, if several rooms fall silent and no relay receives anybody, a control node waits for a request, or for its streams
  to be closed. A cell with one room cannot tell, and [now waits too](bugs/a-lost-uplink-ended-rooms.md).
- Counts were kept by speaker. A guest who joined again at once was freed again 500 ms later, as no step had seen the seat empty. They are now kept by
  the version at which the seat was taken.
- Each step used the reports of the poll before, which took the studio to 4.1 s. It now runs 100 ms after the poll.
- The JavaScript client had never had its seat taken by a `leave` that it did not send. It took the host's seat for its own, and stayed "on air".
- The outage test looked at the empty room only in the instant after each outage, and passed with the check for gaps in the reports removed. It now
  watches for 3.5 s. It still passes with only the ledger's condition removed, which the unit test catches.

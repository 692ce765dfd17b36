# A relay that has lost a room

**Rule.** A relay that has lost a room serves it for 2 s, and then answers nothing. It logs what still comes until every connection has sent a DTLS alert, or for another 30 s. A drain waits as long.
A room that has ended is kept in the same way for its parted connections. An encoder, which cannot follow a move, is served for up to a minute as before. The code is `internal/relay/linger.go`.

## The problem

The relay used to guess whether a link had stalled, from a second of silence, from late packets, and from whether the speaker had been seen at the other relay. [Each](bugs/a-relay-left-a-stalled-speaker.md) [guess](bugs/a-relay-let-go-amid-a-backlog.md) had a gap:

| what happened | what was lost |
|---|---|
| A speaker who had not been told of the move stalled 0.7 to 1.8 s after the loss | 3.9 to 5.1 s of a stall of 5 s, in the simulated cell |
| The relay stood still for 2 s, from 0.5 s after the loss | all 21 s of a stall, on real processes |
| A link stalled across the room's end | all that it held, since the relay dropped the room once its feed had ended |

The second had a cause of its own. A loop reported the rooms that had to linger, and the node let go of every other. A loop that stood still had not reported yet, so its silence counted as consent.
Now a loop reports the rooms that are finished, and a stale report can only keep a room longer.

## Options

| option | outcome |
|---|---|
| Better guesses | Rejected. No observation at a relay shows that a speaker will not turn to it a second later. |
| Always wait 30 s | Sound, but every drain would take over 32 s, and a rolling upgrade 30 s more for each relay. |
| Take a speaker's media at the other relay as their goodbye | Rejected. A speaker on the primary still turns to a former standby in a stall, unless they have been told. |
| Make the connections parted ones, as after a kick | Weighed, and not built. Each packet would then wait in its connection's queue for a proof of its age, in memory, though its seat is on air. Leaving the connection in its seat logs it at once, and lets the relay answer again if it gets the room back. |
| **Wait for the hang-up** | Chosen. A browser and pion send a `close_notify` when they close, behind all that their link holds. The Go speaker now does too. |

The relay discards its DTLS state after the handshake, so it cannot authenticate the alert. A forged one needs the speaker's source address, ends only this wait, and is void if the speaker is heard 0.5 s after it.

## Cost

A lost alert, or a client that vanishes, holds a drain for up to 32 s. A browser sends one alert, and our JavaScript client keeps the old connection for 30 s after a stall. So with thousands of browsers on a relay, a drain will take those 32 s. The lab's stock speakers do the same.

The Go speaker at first sent three alerts as it closed, and also closed late after a stall. A drain after a stall of 20 s then ended 15 s after the link was back. At 2% loss, one of 12,000 speakers would also lose all three in one drain of ten.
It now sends them as soon as it has left a relay that is no longer named, behind any backlog, and again each second until it closes, at least twice. After a stall that outlasted the loss by a second, the relay still waits up to 3 s for whatever dates the backlog's end. Without that wait, the 300 ms that a speaker had sent before they left reached no track.

A silent room sends nothing and copies nothing from the other relay, unless media has come in the last 4 s. The silent relay sends no NACKs, so a packet that the link loses after those 2 s is not repaired. No timer was added.

### Drains, measured

These are 60 thin rooms of four at 5% loss, with seat changes, on three relays and four cores of a busy machine. Each relay is drained in turn. The time is from the drain until the next process is up, and every promise held.

| build | seconds |
|---|---|
| 0.7.0 | 8.7, 24.1, 8.6 |
| this rule, in two runs whose relays were restarted no sooner than after 10 s | 13.6, 12.7, over 27; 13.8, 14.8, 15.6 |
| the same, with nobody kicked or leaving, and the fix below | 8.3, 7.6, 8.7 |

A trace of the second run showed what the drains waited for. Nearly all were the lab's speakers who keep their connections open for 10 s after they have lost their seats. One had been told of the move in the midst of its handshake, and closed before it had the keys for an alert. The Go speaker now lets that handshake end first.

## Tests

`go test ./internal/relay -run 'Former|LosesARoom|EndedRoom|AnAlert|StoodStillSince'`, and `e2e/lost_room_test.go` on real processes. The old build loses the speech in that file's test of a room's end.
It passed the test of a frozen relay in four tries, since the stale report is a race between two goroutines that wake together. A reproduction with four rooms lost that race in four runs of four, and now loses none of 30,957 frames.
Two older tests now have their speakers hang up, where they used to rely on the guesses. Their limits are the same.

# Signaling keeps no queues

**The rule.** A room's last events travel in its record of seats, and a signaling stream is only a cursor in them.

## The problem

A control node holds up to 15,000 speakers' streams. Each must get every event once and
in order, be resumable at any other node, and cost the others nothing when its client
stops reading. Webhooks ask for the same, towards a server that may be down for an hour.

## What we chose

The last 64 events travel inside the room's seats record, packed into 7 bytes each plus
any name. Every node's mirror therefore has them, and a stream is only a cursor: when
woken, it sends the difference between what it has told and what the mirror holds. There
is no queue to bound. A client that falls further behind gets the whole state. The webhook
is one more cursor, kept in the ledger so that it survives its sender.

We rejected on paper a log of one key per event (a second watch, 1.3 million keys at
20,000 rooms, and a read for each resumption, in the very moment when 15,000 resume), and
an outbox for the webhook (it grows for as long as the receiver is down).

Server-sent events, rather than WebSocket, because resuming is part of the format, curl can
read them, and requests need their own retries and keys anyway.

## What it costs

One control node on two shared cores, 15,000 idle streams, one run of 10 s each:

| | cores, over the idle node's | memory |
|---|---|---|
| a timer for each stream's ping | 0.27 | 38 KB a stream |
| pings fall due on a 50 ms grid | 0.24 | the same |

We expected the grid to matter more. The rest is one write a second for each stream.
Taking the connections over from `net/http` should save much of the memory, but would lose
HTTP/2, and 570 MB for a full node did not call for it.

The ping was to come every 1.5 s. It comes every second, with 2.5 s of patience, so that a
speaker whose node has been cut off from the ledger hears of a kick in time: the node pings
on for at most a second, and the speaker then waits 2.5 s and up to 0.4 s of jitter.

## An offer that meets silence

An offer replaces a connection, so it went through one control node, once, and was given 5 s. Two random scenarios showed the price: a join took 3.3 s through a
node that was cut from the relay, and 6.4 s through one that was cut from the speakers. A shorter limit would fail the bad links that need seconds for one offer.

An offer now carries a key, and a relay answers a key that it knows as it did before. So after 600 ms of silence the next node is asked too, each at most once. A refusal is
not followed up, since a busy relay should not get three offers for one. Both files pass. The relay remembers only the keys of a speaker's present and pending
connections, so a very late copy of an older offer can still cost a newer one a retry. The browser's client does not do this yet.

## A join that races a swap

`degraded-badly.yaml` failed two runs of four, each by one join of 2.1 or 2.3 s. We had blamed the bad links. The records showed that control had swapped the room's relays for
balance, while the guest was connecting. They reached the relay that had been primary, and would not use it: a standby "may merely have won the race". And their offer to the new
primary was still sitting out the random wait that spreads a storm. Both clients now start at the relay that was primary when they came, and move on when the other is ready.
The next six runs passed.

## A primary that only the speakers cannot reach

Control hears such a relay, so it stays primary. In `random-1203.yaml` a join then took 3.1 s: up to 1.5 s before the offer to the standby, and 2 s more in case the
standby had only won a race. Now a primary that has answered the offer, and for 300 ms no check, ends the first wait. A round trip later, as the standby measures it, it ends the second.

We had sketched half a second for both. But a healthy join makes its second offer about three round trips after the first answer anyway, so 300 ms adds little haste, and no
request. And a fixed half second is less than a slow link's round trip. A primary whose answer or handshake is slow, as in a storm, is waited for as before.

Thirty thin rooms whose guests keep changing, half on links with 5% loss and half on the worst poor link, one run each:

| | before | after |
|---|---|---|
| no fault: joins that start at the standby | 0 of 431 | 0 of 429 |
| and a join's reach between good links, p50 and p99 | 977, 1,295 ms | 976, 1,220 ms |
| the primary is cut from the speakers | 3,188, 4,107 ms: failed | 1,370, 1,597 ms |
| Chromium, from the primary's answer to its start, with the longest wait drawn | 4,541 ms | 552 ms |

The file failed once more before the change, and passed twice after it.

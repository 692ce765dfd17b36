# Speech that a mute overtook in a stalled link was lost

**Found by** a review of the documents, which admitted it. The lab's new stalls then showed it: `stalls.yaml` broke `kept` 25 times in its first run.

**Cause.** A relay dropped all that came after it had heard of a mute. It also dropped what it still held undated from before.

**Fix** (`internal/relay/stragglers.go`). A seat remembers its on-air intervals. For 30 s after one ends, late packets are kept in memory, and go to the log, never to listeners, once both their bounds lie within an interval. The mixer then judges them as any other.
A store judges by arrival, and at first dropped those of a relay that was cut off or had lost the room. They are now marked, and it goes by their upper bound.

A packet's own timestamp is no evidence, since a browser's stand still while it sleeps. These are:

| evidence | when it is needed |
|---|---|
| A later packet or sender report of the track has arrived, so this one is older by their distance. | The backlog drains at the same relay. |
| The packets end just where the other relay's begin. | The speaker moved in the stall. That was 10% of the speech in the test. |
| The sender's clock, as the other relay's packets from the same client tie it to ours. | The client hung up before the backlog had drained. |

A jump of the timestamps would backdate muted speech by the first rule. So that counts only after a track has gained 200 ms on the clock in steps of at most 100 ms, and an encoder's gaps are never bridged.

**The first version leaked.** In one lab run of eight, a track had 0.7 s of muted speech. A report had borrowed the bounds of the packet before it, and the second rule believed those. We found that by reading, and then repeated it in virtual time.
A random test of stalls, moves and mutes then showed two more leaks, both with timestamps that stand still. A packet's time on the sender's clock is then stale, and so is a stamp from the other relay. So the third rule now takes upper bounds only from reports, and from arrivals.

A connection's stream now keeps its name through a silence. It used to get a new one after 4 s, which parted the late frames from their keyframe. The relay also keeps those earlier frames through the stall, in case it has to hand the late ones in.

**Cost.** Up to 10 MiB for a connection, for 30 s after a mute, and only if its packets are late or have no bounds. A muted sender that fakes a burst can add to the gap in its own track.

**The second attempt.** `stalls.yaml` still broke `kept` on four seeds of six. A copy with twice the stalling guests, and with kicks, was traced breach by breach:

| cause | fix |
|---|---|
| Signaling came back with the link, and the client hung up on a relay that was no longer named, in mid-backlog. | Both clients keep such a connection for 30 s. With 5 s, a relay that was cut off just then could not ask for its reports. |
| A backlog with an unmute in it was judged once, by the first round trip or by seats that were a moment old. | What is dropped then stays a straggler, and is judged again once the link has drained. |
| The Go client closed its connection after 12 s of silence, and sent the rest of a stall nowhere. The lab could not see that, since nothing was delivered. | It offers afresh beside that connection, and drops the offer if the old one is back first. |
| Only the other relay's packets could date a backlog that its speaker had left behind. | The relay asks for sender reports, behind an ICE check (`leftbehind.go`). |
| A paused relay counted an unmute from when it heard of it. | [It goes by the ledger's date](a-relay-missed-a-return.md). |
| Late video was handed in without its keyframe, if commits were overdue in the stall, or a mute had ended its stream. | The log stores the earlier frames again, and stragglers bring theirs (`references.go`). |

Dating a backlog by the sender's clock from before the stall was weighed, and rejected. A laptop that sleeps through a mute, and wakes to a short stall that is cut short, sends the very same packets at the same times.
One wrong guess was that a repair in the backlog broke the chain of lower bounds. A test written for it passed without the change, which was dropped.

The check had a fault of its own: it blamed a restarted relay for frames that were sent on a connection to its dead process. It now goes by when the connection was offered.

**It does not pass ten seeds.** With those fixes, four of ten fresh seeds passed, on four busy cores that ran three scenarios at once. The runs now deliver the backlogs of 20 s too, which the old client threw away.
One run also saved a single frame of audio from backstage, by its count the last before `on_stage`. That was not traced. A straggler's lower bound is the best of many, so it now has a margin of 80 ms.
One loss repeated with its seed. A relay that had lost the room took a backlog without bounds just before a mute, and no cutoff named that relay. It now sends such packets again as stragglers, and a mixer lets those replace the ones that it had no bounds for.
Later runs still lost single frames at the instant of a fault or a move, and up to a second of video after `unmute_video` at a relay that was cut off.
Five of some 25 runs broke `mix_complete` or `speaker_delay` by about a second of one good link's video, and none of seven runs of the old build did. The cause is unknown.

**An independent test** saw no such loss in 27 runs of `small-stalls.yaml`, three at a time on seven cores, or in seeds 505 to 507 of `stalls.yaml` beside them. None of those leaked, and seeds 505 and 506 broke `kept`.
It also ran 600 random returns from backstage in virtual time, with stalls, lagging senders and timestamps that stand still. The same audio got out with the second judgement as without it.
Without the margin five more cases leaked a frame or two, all from senders whose media lagged their answers by about 100 ms. That is now a test, though nothing shows that it is what the lab met.
The 50 cases that leaked either way had a delay inside the sender that no report showed, as in [the limits](../../docs/limits.md). In 45 it stood. In five it was a backlog sent at 4 to 6 ms a packet, and up to 0.83 s got out.
One of those was traced: its draining slowed to under 1.15 times its pace for 400 ms. A wrong guess was that a keyframe had held it up. Measuring the pace afresh after a setback changed nothing, and was dropped.

**Not covered.** A backlog that its sender cuts short is dated only up to its last report. The mixer keeps its margin of 300 ms before the revocation.

**Test.** `go test ./internal/relay -run 'LinkHolds|Backdated|StillAwaits|CutShort|KeepsItsName|FollowsALongStall|LaterVisit|NoOrderOf|LeftBehind|BusySenders'`, `go test ./internal/rtc/speaker -run 'Backlog|LongStall'`, `web/test/failover.js`, and `scenarios/stalls.yaml`.

## The third attempt

Each breach of 26 more runs was traced, most with a build that logged every packet's fate. Some runs had three times as many stalls of 20 s.

| cause | fix |
|---|---|
| A client replaced its connection just after a stall. The old one's on-air interval ended then, so its last three packets, or a later visit, were lost. | A connection that its own client has replaced goes by the seat's intervals, until another client or speaker has that. |
| A backlog came in two bursts. The second's first packet passed for the end of the draining, so the first burst was dated 1.35 s too late, within the mixer's margin before a revocation. | The wait begins anew after each silence. |
| The speaker hung up just behind a backlog with a return in it, so no round trip gave a lower bound. | The sender's clock from before the stall gives one. That was rejected above for upper bounds, but a clock that has stood still only makes a lower one looser. |
| The cell was killed 1.3 s after a backlog, while the relay still waited for the other's word on a room that had ended. | It waits for none in such a room. |
| A relay that was cut off, and did not know yet that it had lost the room, took a backlog just before a mute. | Being cut off counts as having lost it. |

Ten seeds of `stalls.yaml` ran before that last fix, and six passed. One failed by its cause. In two, the relay was killed within 1.3 s of the backlog. In one, a second of video after an `unmute_video` in a stall was missing, by inference up to the next keyframe, which nobody could ask for.
Among the runs with longer stalls, one lost a backlog whose speaker hung up in its midst, one a frame at the instant of a cut, and one 6 s of video that its relay had logged just before the room ended. That last was not traced beyond the relay.

None of these 26 runs leaked, and seed 505 ran three times. The frame from backstage fits the causes that [the random shows](a-delay-inside-a-sender-let-a-mute-out.md) found, but that run cannot be traced.
None lost a good link's video either, but for one `speaker_delay` that a fresh change had caused. So the five earlier cases stay unexplained. They ran three scenarios at once on four cores, and these ran one or two.

**Test.** `go test ./internal/relay -run 'OwnClientReplaces|TwoBursts|ThoughItsSpeakerHangsUp|BeforeARoomsEnd'`.

**Role.** Relay.

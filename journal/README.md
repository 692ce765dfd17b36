# The journal

One file for each decision: the problem, what we tried, the figures, and what we got wrong. [runs/](runs/README.md) has the
results of the scenarios, and [one table](where-the-time-goes.md) says where the main job's time goes.

## Bugs

[The index of bugs](bugs/README.md) lists them by role and status. Each has a file: how it showed, what caused it, the fix or the attempt, its cost, and the test. [audits/](audits/README.md) has the
tables of promises that held or broke, and [one page](not-reached.md) lists what was tried and not fixed, or not reached.

## The baseline

Commit **`7ce7194`** is the first that passed `steady.yaml`. It already had failover and repair, and sent
each datagram on its own.

| run alternately | the baseline | a1a48f6 |
|---|---|---|
| `steady.yaml` | passes; video p99 93 ms; servers take 3.4 to 3.5 cores | passes; 97 ms; 2.5 to 2.7 cores |
| `forward.yaml` | passes; 93 to 95 ms; 4.4 to 4.8 µs a packet | passes; 103 to 107 ms; 2.4 to 2.5 µs |

That is on a Xeon, where [the final code](runs/bench.md) costs about the same. On a Zen 3 the baseline fails `forward.yaml` at 8.3 to 8.6 µs, where 464c375 takes 2.9 to 3.1.
[runs/bench.md](runs/bench.md) has each run.

## The trade-offs

| | kept | against | the loser is in |
|---|---|---|---|
| 1 [Relay failover](warm-standby.md) | a warm standby: a gap of 0.8 s | a paced reconnect: 2.8 to 4.0 s | `d767ec4` |
| 2 [Mixer failover](mixer-takeover.md) | replay from the relay: no hold | fresh keyframes: a hold of 1.7 s. A hot mixer: 130 ms sooner for 30% more CPU | `62ab2ae` |
| 3 [Repair](repair.md) | parity up, resends down: p99 256 ms for 21% more bytes | resends alone: 338 ms for 22%. Parity both ways: 236 ms for 58% | `115fd28` |
| 4 [Sending](sending.md) | padded trains, a tick of 10 to 80 ms: 3.7 µs a packet or less | single datagrams: 7.7 µs. A tick of at most 50 ms: a tenth more CPU, for 20 ms less at p99 | `7ce7194`, `d97e446` |
| 5 [Commits](commits.md) | a key per room, until [the commit log](commit-log.md): 3.4 cores of etcd at 20,000 rooms | a record per pack: 2.8, but each edge pays for every room | `e2af7cc` |
| 6 [Admission](admission.md), provisionally | a benchmark and a brake: no state to go wrong, but about 520 rooms of `main.yaml` on an EPYC, and too many on a Xeon | a price corrected by measured CPU: 640 rooms, with no slack planned | `0b07b85` |
| 7 [Failover with no warm standby](cold-failover.md) | handshakes in turns: a hold of 0.8 s after 3 s of warning, and 2.0 s with none | resumption, which Chromium can do: 1.6 and 1.8 s, and no forward secrecy | `3e60dd2` |
| 8 [Repair for stock clients](stock-repair.md) | retransmissions led by transport-cc, and FEC for late frames: p99 342 ms for 29% more bytes | FEC for every frame: 326 ms for 61%. Answering NACKs alone: 412 ms for 41% | `92874fd`, `a0591f1` |
| 9 [The ledger at 20,000 rooms](cells-or-records.md) | cells of 4,000 rooms, with a key per room: 24% of the apply thread | one record and one compare for each pack: 9%, but it still grows with the rooms, and at 8,000 a third of the packs were sent again | `65e9957` |
| 10 [Codec libraries](codec-libraries.md) | FFmpeg's, with x264: 0.08 cores to decode 720p High | OpenH264 and libvpx: 0.2 cores, and not the frame asked for. The encoders tie | `adb7988` |
| 11 [Video for stock clients](holes.md) | forwarding past a hole: Chromium's p99 is 346 to 414 ms, at 720p for 2.0 Mbit/s up | whole frames with ULPFEC: 316 to 408 ms, for up to 3.7 Mbit/s, and five senders of twelve stuck at 360p | `0ce0b58` |
| 12 [Admission's slack](admission-by-measured-speed.md) | a share of the speed that each node measures with its rooms: it follows the build and the host | a fixed 62% of the benchmark: a fifth more rooms, and they were late under a starve | `aa99a31d` |
| 13 [Viewers' delay](viewer-delay.md) | a start offset in `main.m3u8`: hls.js 2.9 s behind | a hold-back of 1.6 s: stalls in pauses that nothing excuses. Three parts: a stall in `failover.yaml`, and a fifth more CPU | `95b8d00`, `b87cb70` |
| 14 [Lower renditions](lower-rungs.md) | always encoded: 0.035 cores | made from the saved 720p while watched: 0.10 cores at each edge, and 40 ms later | `201a13ad` |
| 15 [A room across regions](regions.md) | a pair of relays in each: 99.7% of video in time, for 4.6 to 5.1 cores of relays | the one pair that is best for all: 94%, for 3.3 to 3.7 | `f8dffae7` |

## Order and ownership

- [Users, roles and bans](users.md): roles are in the room and not in tokens, a ban is kicks, and metadata is stored once.
- [Members never resume](members-never-resume.md): a restarted etcd member always rejoins as a learner, so an old disk can do no harm.
- [Shares](shares.md): a relay or a mixer follows only its own rooms.
- [Wrong control disks](wrong-control-disks.md): a log wins a cold start only if it holds what a majority of the disks have seen.
- [Changing the members](changing-the-members.md): only listed members vote, and a cold start waits for the list in the winning log.
- [Stamps](stamps.md): a node obeys only a ledger that holds its own last write.
- [Only the stores witness](only-the-stores-witness.md) a change, so a cell starts without the folders of its other nodes.
- [A drain names a run](a-drain-names-a-run.md), and is done only when that run has confirmed it.
- [The loss of the leader](leader-loss.md) pauses commits for 0.3 s.
- [A majority returns](a-majority-returns.md): etcd stops at once, reunited voters elect, and every feed moves before any catches up.
- [Knocking](knocking.md) at a silent member finds its return within 250 ms.
- [The ledger's own links](the-ledgers-own-links.md): a cut that lasted twice as long for Raft, and a choked leader.
- [One answer](one-answer.md) for each seat change, by compare-and-swap, with no leader among the control nodes.
- [Mutes](mutes.md): the speaker, the host and the operator have one each.
- [One queue](one-queue.md) in the relay gives each packet one of three verdicts, and quarantines what stays unverified.
- [Proof of the seats](proof-of-seats.md) is what lets a relay drop off-air media, however late it hears of an unmute.
- [Two witnesses](two-witnesses.md) date a packet: the sender's clock counts only inside the relay's own evidence.
- [Promotion](promotion.md) moves a quarantined packet to its track once the air log proves it.
- [Backstage](backstage.md): one notion of on air for backstage, rehearsals and muted video.
- [Kubernetes](kubernetes.md): a node drains itself on SIGTERM only if it is told to, and the cell forgets disposable nodes.
- [Webhooks](webhook-ids.md) carry one event each, so that a retry keeps its id.
- [One service](one-service.md) of several cells: ids name their cell, requests are forwarded, and one idempotency key follows one plan.
- [Ids before requests](ids-before-requests.md): a signed id opens a room in one cell, and one home cell records bare keys.
- [Rolling upgrades](rolling-upgrades.md): the format rises when the last node is new, which shuts older builds out.
- [Polls between cells](polls-between-cells.md) go to five cells a round, so they do not grow with the service.
- [A hand-over](hand-over.md): a token that a former host has seen gives no role, and the hand-over binds the role to the secret of the client in the seat.
- [What callers may write](ledger-budget.md): one budget for the real size of each write, and a share of what rooms keep.
- [Whose seat it is](whose-seat.md): a seat belongs to the client that has connected, and not to the one that joined last.
- [The allowance of timed messages](message-allowance.md): limits of their own, and what 144,000 of them reach.
- [Callers](callers.md): limits, keys and places among the asks belong to one caller, even in an audience that shares a token.
- [Connections](connections.md): a full node evicts whoever has gone longest without progress, and refuses nobody.
- [Signaling](signaling.md) keeps no queues: the last events travel with the seats.
- [Absence](absence.md) counts only while every relay of a room keeps reporting it.
- [The status](status.md): each cell judges its own health, and no page goes by the browser's clock.
- [Invitations](invitations.md): the service remembers the names of guests who have no seat, and which seats are encoders'.
- [A blackout](blackout.md): where the time goes after all control nodes have lost power, and why a member's log is one file.
- [Harm](harm.md): rooms move for harm that lasts, a tenth at a time, and no faster than the other nodes can take them.
- [Health](health.md): heartbeats go straight to control, and a signal counts against a node only if it is low on the others.
- [A site](sites.md) is a preference and reserves nothing, so it does not serialize admission.
- [Rebalancing](rebalancing.md) names the next primary at once, and takes 15 s where it took minutes.
- [Fewer rules](fewer-rules.md): which of the timing rules could go, and what breaks without the rest. 252 named durations became 216, and not 190.
- [Plain words](plain-words.md): the coined words of older entries and what replaced them, the limit on lines, and why 404 named durations are left, and not 220.
- [API nodes](api-nodes.md) hold the signaling streams, and the members are only a fallback.
- [The backbone run](backbone.md) is the lab with stand-ins for all that carries media.
- [Control under pressure](control-under-pressure.md) starts a few requests in each round of the scheduler, and nobody gives up on a node that is only slow.
- [A starved ledger](a-starved-ledger.md) flushes its database seldom and gets only full packs; a window in the mixers was not needed.
- [Twelve thousand at once](twelve-thousand-at-once.md): a draining relay stays the standby, and speakers with none are still late.
- [A reconnection costs 4.5 ms](cost-of-a-reconnection.md) in relay, control and client together, against a roofline of 1.5, and so `cold.yaml` fills its machine.
- [A busy host](a-busy-host.md) stalls viewers when it fills the cores of control, stores and edges. An edge waits for stores that are only behind.
- [Admission](admission.md) goes by a benchmark that each node runs once, with a brake on lateness (trade-off 6). A node with rooms then goes by [its measured speed](admission-by-measured-speed.md) (trade-off 12), which is [what its rooms will cost when it is full](what-a-full-relay-costs.md).
- [An allowance for each room](allowance.md): twice its price, or a loan from what its node has not booked.
- [Fences](fences.md): only an exit refuses a commit, and openings race in eight lanes.
- [One room clock](one-room-clock.md) for the whole cell.

## Media

- [Costly input](costly-input.md) is charged for the work that it asks for, at the relay and at the mixer.
- [The codec's sandbox](codec-sandbox.md) is a seccomp allowlist, and without one there are no real rooms.
- [A relay that has lost a room](lost-rooms.md) falls silent after 2 s, and logs until its connections hang up or for 30 s more.
- [The packet log](packet-log.md) is the only replicated copy of unsaved media, has a write-ahead tail, and is kept on disk when a commit is overdue.
- [A late commit causes no copy](late-commits.md): the store shares the histories' pages, writes only what the tail does not cover, and replays each packet once.
- [Replays get a share of each loop's time](replay-share.md), in the order of their rooms' deadlines. A dead mixer gets nothing, and the heap is touched ahead.
- [A loop's step ends after 5 ms of ticks](short-steps.md), since rooms that are ticked together stay together. That gains 13 ms of the speakers' p99.
- [One rule for cutting](one-rule-for-cutting.md): a room lists its sources, and one pure function decides from their watermarks.
- [Saved tracks](saved-tracks.md): a mixer saves each packet that the mix has no receipt for, for 5% more bytes.
- [The quarantine](quarantine.md): mixers and stores keep apart what they cannot date, and a mixer reads the air log only on demand.
- [Addenda](addenda.md): a relay hands in to a store what no mixer will take.
- [Long paths](long-paths.md): the handshake tells a path from a queue, and a far speaker is mixed at once.
- [An exit's cutoff](an-exits-cutoff.md): a track has all that the room's relays took before they heard of the exit.
- [Refuting the limits](refuting-the-limits.md): which defects no server can mend, and which only seemed so.
- [An unmute fails closed](an-unmute-fails-closed.md): an offer states its encoding time, and what cannot be dated yet is held.
- [Capture times](capture-times.md): relays report bounds, and one estimator for each speaker places the frames.
- [Encoders](encoders.md) that we did not write: what GStreamer met, and what a send-only connection is spared.
- [A speaker's own devices](devices.md) are in the room's order, and audio never stops.
- [Phones](phones.md): the speaker runs on any WebRTC stack that the application passes in, and only then without the gate.
- [Keyframe requests](keyframe-requests.md) have a local limit, and each is three FIRs.
- [Simulcast](simulcast.md): a slot changes layer at a new keyframe, and a mixer by a replay from an old one.
- [A speaker's uplink](uplink.md) is measured by the relay, so video gives way to speech, and does not depend on the downlink.
- [Mouth to ear](mouth-to-ear.md): a browser's audio does not wait for its video, and the relay bounds the video's buffer.
- [A late picture](a-late-picture.md) looked like a speaker gap of 8 s.
- [One history](one-history.md) for each stream serves listeners, resends and replays.
- [A relay and its mixer together](relay-and-mixer-together.md) take nothing with them: the standby has a copy.
- [A relay that lacks CPU](falling-behind.md) gives up listeners' video, then incoming video, and keeps audio.
- [A relay's cost](relay-cost.md): its memory fell by a quarter, and nothing that we tried halves its CPU.
- [How much delay a busy loop spends](pace.md): retransmissions that wait for the tick, and the stock tick.
- [Receiving](receiving.md): what a packet costs before it is forwarded, and why a full loop stood idle.
- [What is left to save in sending](cost-of-sending.md): the kernel and AES-GCM, and exact prefetching.
- [Prefetching](prefetching.md) a batch's speakers takes an eighth off a relay.
- [Our own SRTP](own-srtp.md), and what it really gained.
- [One packet for each nonce](nonces.md): the cipher remembers each recent tag, and refuses another.
- [Aligning](aligning.md) free-running cameras to a fixed grid.
- [The mixer's CPU](mixer-cpu.md) is 1.35 times its fixed work. It keeps one copy of each packet, and lateness adds no work.
- [A mixer's headroom](mixer-headroom.md) is the resident memory that a takeover would need.
- [One deadline](one-deadline.md), when a room's viewers run dry, orders a mixer's cutting and packing.
- [A storm of takeovers](a-storm-of-takeovers.md): seven things between 2,000 rooms and their new mixer.
- [Layouts](layouts.md) are rendered once in the mixer and painted in the codec, and timed messages are committed with the parts.
- [The real engine](real-engine.md) runs its codec in a process for each room.
- [AAC looks ahead and never behind](aac-seams.md), so a failover leaves no seam and a kick no trace.
- [The prices of real rooms](real-prices.md) follow measurements of one to nine speakers, in landscape and portrait.
- [A real room's cost](room-cost.md): what brought it under a stock ffmpeg's, and why not to half.
- [Every keyframe stands alone](refreshing-h264.md), however its sender refreshes the picture.
- [The feed is BT.709](colour.md), and each picture is converted as its stream describes it.
- [What is not carried](problems.md) is noted where it is dropped, and travels with presence.
- [A room has no codec](a-rooms-codec.md): each sender is told what the others can decode.
- [Bandwidth](bandwidth.md) is measured while a queue stands, by our own estimator: pion's and LiveKit's take random loss for congestion.
- [Huge pages](huge-pages.md), since a packet's cost is mostly waiting for memory.
- [Timer slack](timer-slack.md) of 1 ms takes 4% off relays and mixers.
- [The tail of a change](the-tail-of-a-change.md) in a full cell is the ledger's compaction, and no setting that we tried brings it within 50 ms.
- [The cost of control](cost-of-control.md): a seat change is one entry in the log, where it was five, and half of the rest was waking threads.

## Saving and serving

- [An encoder's two tracks](two-tracks.md) each catch up on their own, and the sender reports keep their true age.
- [RTMP, out and in](rtmp.md) is the edges' work: restreams of committed parts, and an ordinary speaker for each encoder.
- [The cost of saving](cost-of-saving.md): one copy from the mixer, and past the page cache.
- [The parts in hand](parts-in-hand.md) are the only copy in a long outage, and were lost in two ways.
- [The fate of packs](fate-of-packs.md) is a watermark and a few exceptions in the ledger.
- [Format 6](format-6.md): a part is a bundle of tracks, new fields are additive, and the wire has its own version.
- [Deleting a recording](deleting-recordings.md) rewrites the packs that held it.
- [Full disks](full-disks.md): each node owns a reserve, and nothing that frees space waits for a mixer.
- [The catalog](catalog.md) takes ended rooms' heads out of the ledger.
- [The cost of history](cost-of-history.md): a timeline for lists, an index for erasing, and void packs that are forgotten.
- [Recovery](recovery.md) rebuilds the ledger from checkpoints and tombstones in the packs.
- [Whose packs a recovery takes](whose-packs-a-recovery-takes.md): one rule for disks and S3.
- [A recovery only appends](a-recovery-only-appends.md), and a writer from before it saves nothing.
- [Two stores](two-stores.md) cannot go on with one, and keep the first promise.
- [An edge polls](edge-polls.md) when a part is due, and watches only [rooms that are late](late-rooms-at-the-edge.md).
- [Zones](zones.md): which cells demand two, and when a restart may do without one.
- [An edge reads heads through the logs](edges-and-the-log.md) without letting a poll wait for the stores.
- [Another cell's feed](another-cells-feed.md) is fetched from that cell's edges, as a CDN would.
- [Outages](outages.md): the mixer keeps a backlog, the recording misses nothing, and viewers jump.
- [A commit log for each mixer](commit-log.md) takes the heads out of the ledger.
- [The watch page on a machine with no network](watch-page-offline.md): only the edges' answers count, and not the browser's word that it is offline.
- [A new viewer's first picture](first-picture.md) has one long wait, not three.
- [A lane past net/http](edge-lane.md) takes a third off an edge's CPU.
- [What a viewer costs](cost-of-a-viewer.md): connections that wake nobody, and have no goroutine.
- [Clips, thumbnails, and an hour that opens at once](usable-recordings.md) come from the feed's index and its bundles.
- [An indexed download](an-indexed-download.md) is made from sample tables in the feed's index pages.
- [An edge's own HTTP/2](edge-http2.md) writes a part in one system call, and lets a slow client give one up.
- [Private rooms](private-rooms.md) are marked in every head, and a CDN checks their tokens itself.
- [Counting viewers](counting-viewers.md) by the requests for one segment.
- [A room's own retention](a-rooms-own-retention.md) has a tree of its own in the catalog.
- [The Go module](the-go-module.md) wraps the client and the speaker that we use ourselves.
- [A room's two owners](edge-owners.md) are the only edges that read the ledger and the stores for it.
- [Players adapt](adapting.md) to their link and leave a dead edge; and why video.js stalled.
- [Our own player](our-own-player.md) gives every build a watch page that plays.
- [One source for the npm package and the pages](npm-package.md), with no build between them.

## Knowing that it works

- [Outside specifications](outside-specs.md): 26 mismatches with encoders, players, CDNs and object stores, and what became of each.
- [Sizing](sizing.md): the runs and the arithmetic behind the manual's counts of machines.
- [The tests of format 6](the-tests-of-format-6.md): which had become weaker, and what restoring them found.
- [The tests since the ladder](the-tests-of-the-ladder.md): the same for the ladder, the holes and the tail.
- [The tests of format 8](the-tests-of-format-8.md): the same for its fixes, and for the manual.
- [The tests after format 8](the-tests-after-format-8.md): the same again, with the faults that the manual had dropped.
- [Tests that fail by chance](failures-by-chance.md): a cut that leaked, what 1,826 runs found, and the thinnest margins.
- [Amplifying rare races](amplifying-races.md) with pauses and sleeps, and why each test has a tmpfs.
- [Chance in virtual time](chance-in-virtual-time.md): a cheap way to shuffle goroutines, what it found, and the thinnest margins that remain.
- [Races in the tests](races-in-the-tests.md): what reading them and delaying their goroutines found, and why hls.js holds at the death of its edge.
- [Sharing cores](sharing-cores.md): which tests need cores of their own, and what each step toward a suite of 20 minutes gained.
- [CI on eight cores](ci-on-eight-cores.md): how the whole suite fits a small machine, with no test taken out.
- [Lateness under steal](lateness-under-steal.md): what a test may accept when the host takes its cores.
- [Bounds on known bugs](bounds-on-known-bugs.md): what the tests that are expected to fail used to let pass, and the figures behind each bound.
- [Faults come from outside](faults-from-outside.md) the nodes.
- [Regions in the lab](regions-in-the-lab.md), and what one relay a room does across an ocean.
- [A relay in each region](regions.md), with UDP between them (trade-off 15).
- [A light viewer](a-light-viewer.md), so that 50,000 fit on one machine.
- [A cheaper lab](a-cheaper-lab.md): one socket for 400 speakers, each at an address of its own.
- [Judging in two steps](judging-in-two-steps.md) keeps a large run's record small.
- [Reading the promises](reading-the-promises.md), where the definitions leave a choice.
- [Judging the quarantine](judging-the-quarantine.md): the frames that `kept` excuses by time must be saved somewhere.
- [Mutants](mutants.md): seven planted bugs that the lab missed, and what it took to see each.
- [Corrections to the lab](corrections-to-the-lab.md): a second reading of each test that was changed.
- [The simulation](simulation.md), and what its faults and overloads found.
- [Odd and random scenarios](odd-scenarios.md).
- [A late mute](a-late-mute.md): a control node with a bad link sends its speakers away sooner.
- [The faults that the documents admitted](admitted-faults.md), [checks that demand more](checks-that-demand-more.md) and [the promises, tried](promises-tried.md) are reviews of the documents and the tests.
- [The independent audit](audit.md).
- [The soak](soak.md), and what a burst left behind.
- [Fuzzing](fuzzing.md).
- [A second reading](reading-through.md) of the tree.
- [One command on each machine](one-command-a-machine.md): a plan, silent kills on a shared address, and a verdict for each machine.
- [How far one machine goes](one-machine.md), [how far many do](many-machines.md), and [20,000 rooms as one service](twenty-thousand-rooms.md).

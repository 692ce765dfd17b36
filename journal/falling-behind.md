# What does a relay give up when it lacks CPU?

**The rule.** A loop sends listeners video only while no datagram has waited in its socket for over 40 ms. It serves its rooms oldest
first, so the newest lose their video first, after [those that cost much more than their price](bugs/hostile-room-costs-more.md). If its backlog grows even so, the kernel drops the incoming video of an eighth of the
speakers after another, until it stops growing. If its socket is a third full by then, [all video goes at once, and reading outranks sending](#when-the-socket-runs-out-of-room).
The code is `internal/relay/shed.go`.

| | at 108a10a | now |
|---|---|---|
| signals | a step's length, the loop's load, the gap between steps, whether the socket is empty | the age of the oldest unread datagram |
| lines | 88: `shed.go`, and the slip in `pace.go` | 91, and 91 more for the socket filter |
| states | two for shedding, two for the slip, `unread`, and a flag for each room | a level, its time and the last backlog, and a time for each room |
| named durations | 5: `longestRead`, `lateStep`, `restoreEvery`, `promptStep`, `maxSlip` | 2: `maxLateness`, `readmitEvery` |

It has fewer rules, and is not shorter. This file at 108a10a tells how the old mechanism came about.

## The problem

A host may take any share of a relay's core. The old relay let its ticks slip by up to 40 ms, and after a second of 100 ms steps
stopped the video of an eighth of its rooms at a time. With three quarters of its core taken, a quarter of the audio was lost,
and a third of the feeds' audio. There were three causes:

- **Listeners' video is only about half of the work.** Without it, 110 rooms still needed over a quarter of a core, and 60% of that was
  reading. Most datagrams are video and its FEC, and when the socket overflowed, the kernel dropped audio with the rest.
- **It acted after a second.** The socket holds about a quarter of one.
- **Trunks starved beside the loop.** A trunk's writer loses Go's processor at each system call, and got it back only when the
  loop yielded. In one profile it had 4% of the relay's CPU, and its backlog reached the limit of 8 MB.

## What we tried

One relay on one core of an 8-core virtual machine, 110 rooms (629 speakers, 0.55 to 0.6 of the core), 5% loss, and `starve` with a
share of 0.75 for 10 s. Each figure is one run, in percent of what was captured in those 10 s.

| | audio within 1 s | audio in the feed | video in the feed | longest gap in video |
|---|---|---|---|---|
| the old mechanism | 72.6, 74.1 | 67.0, 69.2 | 9, 11 | 15.1, 15.9 s |
| withhold listeners' video while late | 70.8 | 53.9 | 11 | 12.1 s |
| **and drop incoming video in the kernel, and wait for trunks** | **100.0, 100.0** | **99.9, 100.0** | 46, 55 | 12.9, 12.6 s |

**Withholding has no controller.** Before each room's tick the loop looks at the clock. A withheld room keeps its place in each stream, and
gets its video in the first step that has time, so a stall of the machine costs delay and no keyframe. After 1 s the place is given up. No
keyframe is requested until the room is served again.

**Dropping is a classic BPF filter on the socket**, which needs no privilege. It matches payload types that no connection uses for audio, and a
hash of the source address. We did not build dropping in user space: by the profile it would have saved under a third, because the read
itself is the largest cost, and the socket would still have overflowed.

**Nothing that is given up is asked for again.** A loop with a backlog sends no NACKs, since what seems lost is in its own socket. An earlier
relay did, and within four seconds asked for 73,000 packets a second instead of 1,600, which doubled what it had to read. Listeners
[do not guess at an overdue frame](sending.md#the-tick) for the same reason. While the filter is on, no video is NACKed. Retransmissions to a withheld
room wait for its tick. [Handshakes for standbys](../internal/relay/handshakes.go) wait until the loop has caught up.

**Speakers stay.** A step reads for 40 ms at most, so ticks go on. Without video a listener may get one datagram in a tick, and two lost in a
row looked like a dead relay. Feedback that would travel alone is now backed by a keepalive. With two starved relays and 1,050 speakers, the
subscriptions that moves caused fell from 20 and 16 a run to 2, 2, 6 and 0, counted from the least that any run had.

**Lateness in the heartbeat includes withheld video**, or a loop that is punctual only by shedding would look healthy. With one relay of two starved
(`scenarios/extra/starved-relay.yaml`), its rooms were moved and every promise held, in two runs of two.

## How much a core carries

With a quarter of the core taken, rooms of 5.7 speakers, and the share of video that was within 400 ms (99% is promised):

| rooms | speakers | the old mechanism | now |
|---|---|---|---|
| 135 | 776 | 99.87 | 99.88 |
| 155 | 891 | 90.5, 78.4, 83.9 | 99.2, 83.3, 96.3 |
| 170 | 974 | | 88.3, 64.2 |

The same rooms cost up to a quarter more from one run to the next, with what else the host is doing. We first took the run at 99.2 for
the limit, and admission was set by it. Two more runs corrected that, and it now stops at about 770 speakers a core. Past the limit audio holds up better than it did
(at 155 rooms 99.2 to 99.8% within 400 ms, against 94.6 to 97.6).

Audio alone has a limit too. With 867 speakers in large rooms and a fifth of a core, 69 and 83% of it arrived within 1 s.

## Every full run of `squeeze.yaml`

Other work shared the 32 cores in all of them, the relays' included. `content` held in each.

| the relay | speakers for each surviving core | a quarter taken: video within 1 s | three quarters: audio within 1 s, and in the feed | verdict |
|---|---|---|---|---|
| withholding only | 870 | 99.9 | 55.1, 43.0 | failed: a relay was late for 4 s at 101 s, with no fault on it |
| with the filter | 870 | 97.8 | 96.1, 83.9 | failed: the relays were late from 31 s to about 50 s |
| the same, admitted to 61% of a core | 860 | 100.0 | 98.0, 94.0 | failed: one was late at 100 s, and its rooms overfilled the other |
| the same | 930 | 22.4 | 69.6, 68.6 | failed: too full for the quarter |
| **now, admitted to 52%** | 745 | 100.0 | **100.0, 99.9** | **passed** |

We take the lateness without a fault for the other work, but did not prove it. That two runs met it at about 100 s may be chance; the last two did not.

`BenchmarkLoop`, old and new at once on each of three cores, was at first 0.1 to 1.0% slower. With one test moved out of the loop over
slots it is between 0.5% faster and 0.7% slower, in eight pairs.

## When the socket runs out of room

One eighth for each step was too slow at 90% stolen, where a step takes 140 ms and adds a fifth of the socket's 32 MiB.
[The kernel then dropped speech](bugs/an-overloaded-relay-lost-speech.md). In these runs the relay that survived another's death had all rooms on one core,
and lost a share of that core for 8 s. Admission took a different number of speakers each time, and other work shared the machine. Each row is one run.

| | stolen | speakers | datagrams that overflowed | speech saved nowhere |
|---|---|---|---|---|
| an eighth for each step | 90% | 507 | 27,791 | 153 s |
| all video at once, when the socket is 30% full | 90% | 462 | 5,322 | 72 s |
| and read on for up to 400 ms while it is that full | 90% | 396 | 0 | 0 |
| the same at a third, with no limit on reading | 90% | 492 | 0 | 0 |
| the same | 95% | 461 | 33,502 | 390 s |
| **the same, reading only up to the step's start, as it is now** | 90% | 600 | **0** | **0** |

One more run of the final code had 600 speakers, and was invalid by the lab's own lag of 25 ms. With 75% stolen for 8 s, 100.0% of the audio came within 1 s and was in the feed.
With 97% stolen for 6 s, the socket overflowed 0.4 s in. The relay counted that and reported the problem, and the lab's `kept` broke 153 times, on links with no stall.

**Dropping all video is not enough.** With none left, 12,000 to 13,000 datagrams a second still came. The loop read about 900 in 40 to 60 ms, and then sent for 60 to 100 ms.
The backlog grew to 2.4 s, and the socket overflowed 3 s into the fault. Reading alone took in about 18,000 a second, which is 5.5 µs of CPU for each, other goroutines included.

**So a crowded socket is read first,** up to what had come when the step began. If that takes over 500 ms, the loop handles it as a pause: it logs the
media and sends listeners none of it. That last tier needed no new state. The bound is for floods, which keep a socket full of datagrams that are
only tens of milliseconds old. Without it, a stranger could have kept a loop from sending at all.

**The fill alone does not turn the filter on.** A stall of 250 ms fills half of the socket, and a healthy loop empties it again in a few tens of milliseconds. So the backlog must also have
grown from one round of reading to the next, or the socket have overflowed. The filter goes back to its level as soon as the socket is empty, and NACKs then repair a short gap. Pauses of 250, 250 and 450 ms
turned no filter on and cost no datagram.

**Linux frees a socket's memory a quarter at a time,** unless the reader catches up. So an overflow outlasts a pause by the time that it takes to read 8 MiB. After a pause of 2 s that was
61 ms and 384 datagrams, against 41,113 in the pause. The filter now gives the first free quarter to audio.

**The kernel has one count for overflows and for the filter's drops** (`SO_MEMINFO`). The loop tells them apart by whether the socket is full just before a read, since only a read makes room.
Video that was shed while the socket was full counts as overflow: 127,889 against the true 33,502 in the run at 95%. An overflow that begins and ends within one `recvmmsg` is taken for shed video.

**A second socket for video was rejected.** `SO_REUSEPORT` with a classic BPF program would give audio a buffer and a count of its own, even in a pause. But the kernel picks the socket before it
splits a GSO batch. In a trial, a batch of two video packets and an audio packet went whole to the video's socket, where that audio would be shed or overflow. A socket filter runs on each segment.
And the second row shows that audio alone overflows a socket.

**Not tried:** copying datagrams to a queue in memory, unprocessed. The system call is about two fifths of reading, so that could reach about 95% for as long as the memory lasts. It would hold seconds of speech that no disk has, as the socket does.

## Wrong guesses

- **"Withholding video will be enough."** It was no better than the old mechanism, and worse for the feeds. The first relay had taught us the same:
  the trouble is on the way in.
- **"A backlog that grows means that reading is too slow."** It also grows after any step that has sent video. Counting those could raise the level
  on a loop that caught up at once, so only a backlog that follows another counts. Two runs each at 170 rooms could not show the difference: the filter
  came on in one of two both before and after.
- **"The slip is worth keeping."** Letting a late loop postpone whole ticks by 40 ms saves a seventh in the benchmark. At 165 rooms and a quarter taken, video
  within 400 ms was 89, 98 and 92% with it, and 96, 87 and 98% without. Postponing only while the filter is on gave 51 and 81% of the audio at a fifth of a
  core, against 69 and 83. Each was one more term in `stage.serve`, and was not committed. In one pair of runs with half of the core taken the old relay was
  the better: 4,700 video frames were late, against 35,200 of about 900,000.
- **"Take video back faster."** With 100 ms in place of 250 for each eighth, the longest gap was 11.8 s against 11.6.
- **"Wait for every trunk that has a backlog."** A dead subscriber has one for 3 s, which would have cost the loop a fifth of its time just after a failover.
  It now waits only for a writer whose write is recent, and [whose socket has room](receiving.md#a-full-loop-stood-idle).

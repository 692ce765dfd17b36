# Why do capture times rest on arrivals, and not on sender reports?

The mixer must put together what was captured within 80 ms on good links, and may never mix a frame more than 300 ms
from its capture on any link. No fault excuses either. Speakers' clocks are up to 90 s and 200 ppm wrong, and the field
has seen reports that lie by seconds.

## The options

**Reports first, arrivals when they lie** was the starting design. On paper it needs a judgement of when a report
lies, a second mapping to fall back on, and a smooth way between the two. The first report may also come 5 s after
the first packet. We did not build it.

**Arrivals first** is what we built (`internal/relay/timeline.go`). For each track we keep the least of arrival time
minus timestamp over the last one to two seconds, and take off half the least round trip. Reports are used for the one
thing that arrivals cannot show: that one of the sender's encoders is slower than the other. That correction is believed
only up to 150 ms, so no report can do more harm than that, and there is no second mode.

Three details came from thinking through the scenarios:

- **A stall and a late burst look alike at first.** When capture stalls and the timestamps run on, every packet is
  seconds late and we should step. When a link, or the relay itself, holds packets for seconds, they are just as late
  and we must not, or old frames would be mixed as new. So a window fills by time in which packets *flow*: a gap counts
  for at most 250 ms, and a burst for nothing. The price is up to two seconds out of the mix after a true stall.
- **A queue is not a clock.** Lateness that the round trip also shows is never taken up.
- **The quickest packet may still be slow.** On a link of 900 ms, the first is stamped 900 ms late. Only a round trip can
  show that, so we send a sender report every 40 ms after the handshake, and time its echo.

## What we got wrong

We first held a new stream back until *any* round trip was known, and then corrected what we held (d222b79). On separate
machines whose links saturated, 69,006 frames were mixed between 455 ms early and 645 ms late: half a round trip that was
taken in a queue says nothing about which way the queue was.

A round trip T bounds the uplink's delay to between 0 and T, and that is all that it proves. So a track is now *unsure* until
it has run beside a round trip of at most 400 ms, and never moves later without one. The mixer decodes unsure frames and leaves
them out, and corrects a track's first packets by its later ones, so nothing is held back. The price is that a speaker whose
round trip is always longer is heard by the other speakers but is never in the feed.

A sender that echoes nothing, like a browser alone in a room, has to be believed. Our first rule for that was 20 s without an echo,
which is also true of every idle standby connection; 65 frames got through that way after a relay's death.

Arrival times come from the kernel. When a loop read its own clock, its own queue counted as the link's.

## What it gives

`TestCaptureTimesSurvive` runs 18 troubles in virtual time, on a link of 40 ms with 20 ms of jitter, and checks every
packet against its true capture time. These are its limits, all met:

| trouble | error at most |
|---|---|
| a clock 90 s wrong or stepping; timestamps that wrap; no reports; reports 2 s ahead or senseless | 10 ms |
| an hour at 500 ppm, either way, or with only the sound drifting | 10 ms |
| a link that holds everything for 3 s | 10 ms |
| a 3 s capture stall; timestamps that step back | 10 ms, from 2 s after |
| an encoder that becomes 90 ms slower | 10 ms, from 3 s after |
| the first 2 s of a stream; a late track; ten minutes muted while drifting; timestamps that step forward | 20 ms |
| a standing queue of 700 ms | 70 ms |

## What it cannot know

Half the round trip is wrong by half of any asymmetry, which is at most 200 ms. The time that the quicker of a sender's two encoders takes is
invisible, so everything from that sender is stamped later by as much; abs-capture-time would not help, as it is on the
sender's clock too.

## One short round trip proves nothing

`scenarios/extra/flapping.yaml` has links with 1.2 s of jitter. One round trip in twenty is short there, and one was enough
to make a track sure while its own few packets had all been slow. Each row is one run.

| a track becomes sure | frames mixed over 300 ms from their capture | of checks |
|---|---|---|
| on one short round trip | 56 | 209,843 |
| when short ones outweigh long ones. Four unit tests failed: after a queue it took 2 s longer to be sure again. | 3 | 41,133 |
| after four short ones, each asked for as soon as the last has come | 8 | 29,803 |
| and a sender is taken for one that never echoes only after ten handshakes' time, not three | 0 | 20,677 |

The checks fall because such speakers are now mostly left out of the feed, which is the price. The same runs showed a speaker who
flaps being asked for four keyframes in 3 s, two by each relay. The standby now waits twice as long. The last run was invalid,
as the lab lagged on a busy machine; [the final runs](runs/README.md) have another.

## A round trip speaks only for what came with it

At 8,000 rooms on separate machines, 65 frames were mixed up to 606 ms late, and 1,429 pairs over 80 ms apart, nearly all just
after a move to a standby. We had let one short round trip vouch for the path for 1.5 s. A queue can build in less, and a speaker
who then began to talk had their first, late, packets taken as prompt. We had also guessed that half of a queue was on each leg,
which stamped other tracks early.

An echo proves one thing: it left the sender after our report left us. So did a sender report in the same datagram, and any
packet that arrives behind it. That gives each track an *earliest* offset, as arrivals give it a latest. Now a track is sure only
while its stamp is within 280 ms of the earliest (a picture: 180), and a stamp moves later only as far as the earliest has. For its first 4 s a
track had to do better, and be within about 25 ms of what an empty path would show. A lying report can't hurt: one that is ahead
proves nothing, and one that is behind contradicts the arrivals and is ignored.

`TestAQueueAfterAMoveMisplacesNothing` draws a queue of up to 1 s for each leg, in the first seconds after a move. Over the 2,250
draws with sender reports, and the first 10 s of each:

| | packets that were sure | of them, over 45 ms off | over 300 ms off | worst |
|---|---|---|---|---|
| before | 368,427 | 11,411 | 1,613 | -134 and +1,003 ms |
| after | 392,712 | 4 | 0 | -15 and +203 ms |

The four are of one track whose queues outlasted its 4 s. We let such a track in, lest a link with a standing queue stay out
of the feed for minutes, and loosened the test. That was a mistake: see [below](#time-proves-nothing).

**What we got wrong.** An echo that the sender has held for long is timed by their clock, so we stopped believing those held for
over 10 s. But after a move the only echo is that old, and when our one fresh report was lost, the speaker was out of the feed for
up to 2.4 s: a [rehearsal](runs/peak-rehearsal-failed.json) broke `mix_complete`. The relay now asks every 150 ms while it is in
doubt, from the speaker's first report on.

`flapping.yaml` then showed more, in runs that were all invalid, on two busy cores. In the first, a picture was 329 ms late: we had
given pictures 280 ms too, and forgot that the mixer may move a thin one by 115. In the next three, 23, 0 and 6 frames were late, by
up to 2 s. We closed three holes, without learning which it was: an echo may overtake older packets, so on an unsteady path only
reports now count; a sender whose echoes were all old was taken for one that never echoes; and a report was matched to its echo by
their time of arrival. Three more runs, at 80 rooms and not 120, had none in 470,000 checks, and at 9137ca0 the whole file is valid and passes.

**A starved machine.** With 110 rooms, the lab and every node on one core, the lab itself lags by 0.5 to 2.6 s. Three runs of each build:

| | over 300 ms from capture | over 80 ms apart |
|---|---|---|
| 8c348e0 | 335, 414, 1 | 2,139, 3,240, 2,505 |
| 48d4bc8, which also costs less CPU | 0, 0, 0 | 1,330, 829, 1,781 |

**What is still not proved.** If every round trip of a connection has met a queue, a good link looks like a poor one, and its stamps
may be off by half of that queue. No observer at one end can tell. So the 300 ms rest on a bound, and the 80 ms do not. A sender
of five pictures a second with no reports may never have one come soon enough after an echo. At first we let that pass, and weakened the
test; now their sound, once it is placed, vouches for what arrives behind it.

## Time proves nothing

The wide bound served two ends. It let in a track whose bound is loose only for want of a witness, like five pictures a second without reports. And it let in one behind a
standing queue. To wait for 4 s, or 250 ms without reports, told neither from a queue that was about to drain.

Now a track with a loose bound becomes sure only when something that met no queue arrives between two of its packets. That is an echo within
25 ms of the least round trip or, without reports, a prompt packet of the other track. The two packets can't both have been queued, unless one queue ended and another
began between them.

These are the test's draws, and 133 times as many, for 10 s each:

| 400,000 draws | packets that were sure | of them, over 45 ms off | worst | draws with a track still unsure at the end | wait for sound, p50 / p99 |
|---|---|---|---|---|---|
| with reports, before | 52,288,737 | 259 | +237 ms | 0 | 41 / 2,921 ms |
| with reports, after | 52,288,681 | 0 | +44 ms | 0 | 41 / 2,921 ms |
| without, before | 15,017,275 | 49,021 | +219 ms | 63 | 685 / 6,700 ms |
| without, by echoes and the other track | 15,477,504 | 0 | +40 ms | 79 | 378 / 6,742 ms |
| without, and steady frames | 16,537,233 | 0 | +40 ms | 0 | 335 / 3,825 ms |

The tracks that stayed unsure were why the test had been given 13 s. After a deep queue it takes four short round trips to believe that an echo has overtaken
nothing, and they come a second apart. Ten frames in a row that all come near their floor show the same sooner. Our first form of that took any echo, however
slow, and `TestACaptureTimeIsRightOrMarkedUnsure` caught a stamp 159 ms early. On links with 0.3 to 1.2 s of jitter, 900 draws have no sure packet beyond its bound, before or
after, and 6 to 21% fewer that are sure.

**A queue that never drains** can't be told from a route that has grown longer, nor its leg be found. Once every echo has met it for 10 s, it counts as
part of the link, which is then no good one, and the wide bound holds. The strict test does not rest on that figure: it passes with an hour too.

**Timestamps that jump** forward behind a queue look like the queue draining, so the track stayed sure and was stamped late by the jump. We had
thought that reports prevent that. They did not, since a bound was never lowered. Now a packet that beats the floor by over 200 ms voids the bound and the last report.
A smaller jump is still not seen, nor one within a queue's first 2 s, while the floor is that of the empty path.

On this code `odd-links.yaml` and `moves.yaml` passed twice, and `flapping.yaml` and 50 rooms of `failover.yaml` once. A first run of `moves.yaml` shared six cores with `odd-links.yaml`, and was invalid: the lab
lagged by 66 ms at p99. Several promises broke in it, `content` once, by sound that was stamped 113 ms early just after the ramp.

## A resend is no witness

In `random-218.yaml` the only relay was paused for 5 s, and four packets of sound were then mixed 3.7 s late. The speaker had fallen
silent meanwhile, so the relay asked for the packet after the newest, got it, and asked for the next. Each was the newest yet, came behind a
fresh echo, and was seconds late. After a second of those, the track looked like one whose capture had stalled, and was moved.

That is how we read the record. `TestResendsAreNotTakenForAStalledCapture` does the same, and had a packet stamped 3.0 s late. Now what comes in answer
to a request is stamped by the track's offset, and moves nothing.

## A round trip that is long from the start

`main.yaml` once failed on a busy host, with one speaker's sound mixed 153 ms early for most of a second. Half of the longest round trip that we use is 200 ms, and the uplink took 45. So that
connection's least round trip was 400 ms or more: its first echo had met a stall, and one echo was enough to be sure. We had written above that no observer can tell such a link from a long one.
That is true of one moment. But a stall ends, and a long path does not.

To see it at will we ran 250 thin rooms, and from the ramp on stopped the relays, or the lab's worker, for 100 to 330 ms at a time and nearly half of all the time. No such run could pass. We count the breaches of `content`, in about 300,000 checks.

| | the relays stop | the lab stops, on ten cores | the lab stops, on five, and is late by up to 1.3 s |
|---|---|---|---|
| as it was | 136, 95, 89, 27 | 700, 689 | 2,567, 1,458 |
| What a round trip has over 200 ms is a queue, until it has stood for 6 s. | | | 146, 222 |
| And the relay goes on probing for those 6 s, and our speaker echoes at once. | 0 | | 550, 4 |
| And an echo of up to 250 ms is prompt (kept). | 5, 9, 0, 0, 0, 0, 0, 0 | 0, 0 | |
| And arrivals are timed as below (kept). | 0, 0, 0, 0, 3 | | |

We first meant to leave a track out until its long round trip had stood. That would have cost every poor link its first second or two. To halve no more than 200 ms costs a poor link little, since its round trip is about that, and
it keeps a good one within 60 ms of early. With the worst poor link and no sender reports, the last unsure packet of 400 joins came after 368 ms at the median and 1.09 s at p99. The second row's rule made
that 454 ms and 2.13 s, and what we kept makes it 413 ms and 1.40 s.

The price is paid by a speaker whose round trip is always over 250 ms. The other speakers have them at once, but the feed only after 4.5 s.

**Our own stall was in the arrival times.** The kernel stamps each datagram, and we bound that by when the socket was last empty, in case the wall clock steps. We took that time *after* the read. A relay that
was stopped between the two dated everything that came meanwhile to the end of its stall. We found this by reading, when one run above mixed sound 178 ms late; the runs are too few to show that it was the cause. The bound is now taken before the read.

**What is left.** A queue of 125 to 170 ms that every packet of a new uplink meets looks like a poor link, and is stamped up to 115 ms late. A queue that lasts from a connection's start for over 6 s is still halved. And two errors that are each allowed may add up to more than 80 ms.

## One lucky echo, again

The first run of `flapping.yaml` after that, an invalid one on three cores, mixed a guest's first picture 328 ms late. Four valid runs passed. So we played that link in virtual time, with 1.2 s of jitter and our speaker's reports.
The hole was old: 11 of 60,000 connections had a sure picture beyond its bound before the change above, and 12 after. We had let a single short round trip count as a quick path if the connection was 1.5 s old, since "a slow one would have come by now".
On such a link it need not have, and the lucky echo had overtaken the first picture.

| on a connection of 1.5 s, a path is quick after | connections with a sure picture beyond its bound, of 200,000 |
|---|---|
| one short round trip and no long one | 51 |
| two | 11 |
| three | 6 |
| four, as at any age (kept) | 3 |

The exception was there for a browser, which echoes once a second and is slow with its sound's first report. Ten steady frames now do that job, with reports or without. At first they had to come within 25 ms of their floor, which kept a browser on a jittery link out for 2 s longer ([finding 20](audit.md)); 80 ms lets no more through above. The three that remain began with four lucky echoes in a row.

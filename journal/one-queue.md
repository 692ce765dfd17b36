# One queue and three verdicts in the relay

**The rule in force.** A packet is on air, off air or unverified, by `room.Judge`. One that is not on air when it arrives waits in its connection's one queue, and leaves to the air, to its track, to nobody or to the quarantine. Media in the quarantine is no bug, so we add no further kind of evidence to move it to a track. [The manual](../docs/design/relay.md#going-on-and-off-air) has the rules.

## The problem

The relay had two verdicts: on air, or destroyed. So each doubt about a capture time forced a choice between a leak and a loss, and each fix added one more kind of evidence to shrink the doubt. That left three buffers, each with its own dating: one for packets after an unmute, one for late packets, and one for a relay that was cut off. Eighteen known issues had that cause. In 2,002 random shows, 4.6% of the on-air audio that reached a relay was saved nowhere.

| weighed | why not |
|---|---|
| The sender marks each packet as on air or not | In a stall the sender has not heard of the mute. In a model, 5.9% of off-air audio was marked as on air. OBS, FFmpeg and pion would never mark. |
| Test one flag as each packet is handled, as other SFUs do | That leaked in 386 of 402 random shows, and lost 13.5% of on-air audio. |
| Keep the three buffers, and quarantine what they drop | It closes the same losses, but keeps three copies of the dating. |
| Log all off-air media, and let the stores judge | Whole mutes would be on disk. |

## What it gives

`go test ./internal/relay -run NoRandomShow -shows 2000` plays 4,010 shows, with five kinds of sender and far more stalls than real life. It demands every packet of audio and video from on air, with no margin.

| | lost | leaked | speech over 300 ms from an edge that is only in the quarantine |
|---|---|---|---|
| the first whole version | 3 shows | 2 shows | 1.1% |
| with the two fixes below | none | none | 1.3% |

On a good link a mute and its unmute put 120 ms of on-air sound in the relay's quarantine, and 460 ms of off-air sound from a sender that ignores the mute. Most of that is the 300 ms before the ledger's date of the unmute, by which clocks may differ.

## What we got wrong

- **Two bounds from the sender's clock were too late.** pion dates a report by the sending of its last packet, so a report that it writes behind a queue makes later packets seem newer. The queue now takes a recent slip of the reports off such a bound. And a browser's packets have a stale sender's time after a visit to the other relay, so only a packet that follows a new report dates anything across that silence. Four shows of 4,000 had either fault, and lost or leaked up to 0.6 s. Taking the earliest time that later reports imply, which we tried first, mended none of the four by itself.
- **The test of a lagging sender that moves at an unmute passed by chance.** Its reports came every 500 ms, and it judged only sound. With other stalls the picture leaked in most cases, and with rarer reports the sound did too. [That has its own fix](bugs/a-move-let-a-lagging-senders-mute-out.md#the-second-fix).
- **We hoped to delete the provisional date** of a packet that lacks only a sender report. Without it, 12% of the speech of a sender that stumbles after a move went from the track to the quarantine, so it stays, as one field.
- **A packet with narrow bounds left for the quarantine after 3 s,** although its sender had answered no check since, and the next answer would have put it on air. It now waits until the newest packet's bounds are narrow too.
- **A relay that resumed from a pause** dropped what had waited in its socket as off air, before it had heard of the unmute. It now counts as cut off for 3 s.
- **Waiting has its own risk.** `stalls.yaml` lost 3.7 s when a relay died a second after a backlog had come, and 6 s when a cell was killed just after a room's end. A backlog now leaves soon after the other relay has a prompt packet of its speaker's ([which first needed a mend](runs/the-stricter-lab.md#stallsyaml-on-fresh-seeds)), and at a room's end as it comes.
- **A time on air that a relay missed altogether** was all unverified at first. The ledger's dates give it sure edges, so most of it reaches the track.
- **At a room's end we let unverified packets out after 250 ms.** That quarantined the first packets of a muted speaker who moved to the standby just then, before a round trip had dated them. They now get a second.

## What it costs

- The code did not shrink. A first sketch was 570 lines shorter, but this is 1,930 lines where the three buffers took 1,503. The difference is the package's inputs and outputs, their comments, and the cases above that the sketch lacked.
- A backlog is still sometimes in the quarantine where `stalls.yaml` wants it in the track. One case is the last 0.4 s that a stall leaves at a relay, if the speaker comes back to that relay before the other's packets have dated them.
- Two connections that name no `client` no longer share a clock, since they may be two devices at one address. What such a speaker leaves behind in a stall goes to the quarantine, where it used to reach the track.
- Each packet from off air or from backstage is copied and kept for 3 s. We did not keep everyone's for 30 s, which would take gigabytes in a full cell. At first, a relay that heard of an unmute over 3 s late therefore lost speech. It now [waits for proof](proof-of-seats.md).
- Every connection that loses its seat is kept until it has caught up, or for 30 s. Even a good link holds a speaker's last words at a kick.
- A packet that is promptly on air is not copied. On a shared core, three alternating runs of `BenchmarkLoop` took 4.6 to 5.5 µs a packet before, and 4.1 to 5.0 µs after, which is within their noise.

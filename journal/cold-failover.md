# Failover with no warm standby: handshakes in turns, not resumption

**The rule.** Control names new relays quickly, and paces the connections to them. A placement carries the length of a *turn*,
which is the time that the relay needs for one speaker of every room that is connecting to it. A room's speakers offer in successive turns, in
the order of their seats. Displaced speakers get the relay's whole share of the cores, standbys at an empty relay two thirds of it, and
standbys at a loaded relay 9% or less. A loaded relay is also given its standbys no sooner and no faster than any other room that can wait: 2 s after the last move, and 15 a second for each core. The relay enforces the same order in a queue before the DTLS handshake. A feed with no relay goes on after 600 ms.

## The problem

In `cold.yaml` a relay with 12,000 speakers dies 3 s after the other two have restarted. At 108a10a announcements stopped for 9.7 s, and speakers made
88,000 requests. There were two paces, and both were wrong for it. Standbys were named at 440 connections a second, however idle the relays were, so 3 s
gave hardly a tenth of the rooms one. The other rooms then got a new primary at once, and all their speakers offered within 300 ms.

## The two sides

**Handshakes in turns** is the rule above.

**Resumption** is in commit `3e60dd2`. After its handshake a speaker fetches a ticket, in which the relay has sealed the SRTP secret and its
fingerprint under the cell's key. When that relay has been replaced, the speaker makes an ICE restart whose offer carries the ticket. The new relay
answers with the old fingerprint, and with SSRCs that hold the epoch of its post, which a seat may use once. So no nonce repeats. Standbys are made slowly.

**Stock Chromium can resume.** We expected that it could not. In that commit's `e2e/resume_test.go` it decoded the new relay's first frame 115, 216 and
320 ms after the ICE restart, its own video went on into the feed, and its DTLS state never changed. We did not try added candidates again, as they had never moved a connection.

Both ran on a virtual machine of 8 cores, with 300 rooms, one run each. The handshakes' pace was still being tuned, as the next section tells.

| | handshakes in turns | resumption |
|---|---|---|
| the relays restart 3 s before the death: viewers' hold | **800 ms** | 1,600 ms |
| longest gap between speakers, and between announcements | 3,423 and 1,235 ms | 3,045 and 1,195 ms |
| audio frames that fell in the excused time | 72,659 | 85,173 |
| verdict | passed | passed |
| they restart 0.1 s before it (`colder.yaml`): viewers' hold | 2,400 ms, with a stall of 215 | **1,800 ms** |
| longest gap between speakers, and between announcements | 3,500 and 2,472 ms | **3,185 and 1,433 ms** |
| cores of relays and lab, over the 5 s after the death | 4.1 | **3.0** |
| verdict | invalid: the lab was 21 ms late | passed |

With 400 rooms and 0.1 s, both runs were invalid: resumption missed 0.14% of the audio, and handshakes, at about half its pace, 2.6%.

**We kept the handshakes, although resumption wins when there is no warning at all.** It saves only DTLS. The offer still goes through control, because
only the relay knows the room's port, and the speakers still wait for control to notice the death. For that gain every call would lose forward secrecy,
since the cell's secret and a ticket open a recording of it. Every connection would cost one more request, the new relay would have no replay window and would have to guess each
stream's rollover counter (the experiment assumed 0), and it helps no client that does not edit its SDP. Handshakes are needed anyway, and a standby made in time needs no control at all.

## What a connection costs

From CPU profiles of 400 rooms, in ms. The two columns come from different machines and leave out the scheduler and the collector, so they are rough.

| | before | after | what changed |
|---|---|---|---|
| relay: DTLS | 0.6 | 0.45 | P-256 in place of X25519: both ends together fell from 0.99 to 0.88 ms in `BenchmarkHandshake` |
| relay: the offer | 0.5 | 0.3 | The SDP is no longer escaped as JSON. A control node has at most 32 offers at a relay, so no burst opens new TLS connections. |
| control | 0.8 | 0.55 | the same |
| the lab's speaker | 1.15 | 0.95 | P-256. It has since stopped parsing 17 of the answer's 18 sections. |

That is a quarter less, where we had hoped for half. Public-key arithmetic is now 55% of pion's handshake, so a DTLS stack of our own could save at most
0.2 ms at each end, and we did not write one.

**No round trip was saved.** If the relay were the DTLS client, media would start one RTT sooner. But the DTLS server picks the SRTP profile, and Chromium as the server
picked `AES128_CM_HMAC_SHA1_80` over GCM, which would take every packet of the call off the relay's fast path. The browser's client does now prepare its offer while it waits for its turn.

## What went wrong on the way

- **Faster was worse.** At 2,100 connections a second, 400 rooms filled the 8 cores, the lab ran 432 ms late, and a tenth of the frames were lost. At 740 the same file passed, with no hold at all. In the first
  of those runs the relays also had a priority that the lab's one worker lacked. The workers now always take the same.
- **A relay's fill was a poor measure of its leisure.** It follows `--node-rooms` and admission's estimates, and after a failover it let new standbys come at full pace, on top of the
  recovery. The pace now goes by how much less than the average a relay carries.
- **A promotion first started the turns again**, which wasted those of the speakers who were connected already. It now scales what is left of each wait.

## The relay's priority

The lab used to give relays nice -10 in large runs. A relay now takes it by itself where it may: its deadlines are tens of milliseconds, and those of the other roles are
near a second. We did not measure the storm without it. It has a cost: handshakes run at that priority too, so on a full machine only their pace protects the ledger.

## The runs

The full file ran on 32 virtual cores that builds and tests were using too.

| `cold.yaml` | lab's lag, ms | announcements apart, ms | stall, ms | requests | verdict |
|---|---|---|---|---|---|
| two early builds, while other work held about half of the cores | 10,000 and 144 | 56,202 and 21,615 | 40,434 and 18,905 | 257,000 and 40,000 | invalid: both fell behind in the ramp. The first, from before the new capture times, also broke `content`. |
| with precedence over that work, before the ledger's retries had budgets | 8 | 4,438 | 2,834 | 24,004 | **failed**: one viewer was held for 3,029 ms. All else held. |
| with those budgets, and with turns that keep their pace through the death | 9 | 2,130 | 605 | 24,003 | **passed**, but missed the targets of 1,500 ms and no stall |

In the valid run that failed, the mixers cut every part within 750 ms, and the speakers lost almost nothing. But the death's keyframes and the last handshakes filled the
machine, and the ledger completed no failover for 2.5 s. The run that passed had two changes, so we cannot say which helped. There was no time for a second or a third.

`small-cold.yaml` has 400 rooms on 8 virtual cores, whose speed varied by a third from run to run. On the way here it passed three times (announcements at most 1,221 to
1,261 ms apart, no stall), and was invalid five times, with the lab 37 to 76 ms late, announcements up to 2,373 ms apart and stalls of up to 911 ms. With 500 rooms it was invalid, at 21 ms.
`colder.yaml` failed once, by two speakers' audio, and was invalid once. A storm of 440 rooms passed twice.

The final code then passed `small-cold.yaml` three times of three on a quiet host, with announcements at most 1,112, 1,236 and 1,351 ms apart and no stall. It passed
`colder.yaml` once, at 1,494 ms, with a hold of 2 s and no stall, and a storm of 440 rooms once.

The full `storm.yaml` ran once, and **failed** at the mixer's death, with holds of up to 5.1 s. At the relay's death, which is this mechanism's part, it kept every promise, with a longest gap of
1,246 ms between speakers and no stall.

## The last half second

On 28 cores, `cold.yaml` then failed by three speakers, who were back 3.3 to 3.5 s after the death. The machine was not full. The pace alone made them late: the restarted relays took up to 0.9 s to come up, the
last rooms were named 0.75 s after the first, and six turns followed.

| change | speakers' longest gap, ms | announcements apart, ms | verdicts |
|---|---|---|---|
| none | 4,206 | 1,652 | **failed** |
| empty relays give two thirds of their cores, not 60%, and every promotion shortens the turns | 3,260, 3,239, 3,004 | 1,662, 1,913, 1,543 | 3 passed |
| a replay does not wait for a relay that is already silent | 3,240, 3,124, 3,856 | 1,170, 1,267, 1,477 | 2 passed, 1 **failed** by one speaker |
| a speaker with no relay cuts its turns to 450 ms at once, not to 900 | 3,429, 2,746, 2,931 | 2,621, 2,010, 1,906 | 3 passed, on a host that was a fifth slower |

The gap between announcements was a sum of timers. The mixer takes 300 ms to give the primary up, and asks the standby for everything. The standby then waited another 200 ms for the dead relay's share,
although it had not heard that relay for as long as the mixer had not.

In the last failure one relay came up a sweep before the other, so its first rooms got turns of 1.5 s, as if it would have to take them all. Control corrected that only at the promotion, 2.1 s after the death.
A speaker knows after 300 ms that it has no relay, so it now does the hurrying itself. That has a price on a machine that is full: the ledger competes with the faster handshakes.

## Size

| | at 108a10a | now |
|---|---|---|
| lines that pace connections, in control, the relay and the Go speaker | about 70 | about 315 |
| a connection's states at the relay | pending, handshaking, secure, proven | the same, and queued |
| named durations in the servers | 1 (`mourning`) | 2 (`connectCost`, `handshakeCost`) |
| rules for when a speaker offers | a random wait, and a fifth of it when stranded | its turn, which may be shortened |

This mechanism grew. Before, nothing but a limit of 1,024 pending connections stood between a storm and the relay.

# The relay's fixes under load

An independent test of 2d71d263 (*new*) against c94db2b7 (*old*).

## The question

Does a slow relay still bury itself in TLS handshakes, as in [a cell at its limits](a-cell-at-its-limits.md)? And do the changes to strays, to the dates of repairs, to shedding and to the sending of seats
lose or leak media under full load? `storm.yaml`, `main.yaml` and `steal.yaml` need 32 cores, so one virtual machine of that size runs them.

## The answer

**We found no regression, and no off-air media in a feed or a track or at a listener.** No run broke `saved`, `numbers`, `content` or the order of seat changes.
The handshakes no longer bury the relay. It still loses some speech when its socket overflows, with 40% of its core. Both builds put [up to 0.2 s of a kicked speaker's media in the quarantine](#a-kicked-speakers-first-02-s-at-the-standby-go-to-the-quarantine).

The host had other tenants, the nodes' disks were in memory, and all rooms were synthetic. Both builds ran under the new build's lab. Every run is listed.

## The slow relay, again

The load, the faults and the independent checker are those of [the first find](a-cell-at-its-limits.md#1-seat-changes-bury-a-slow-relay-in-tls-handshakes) of the earlier test, on 16 cores.
Two things differ from its figures. We count rooms without a quarantine too. And we charge each lost frame to the relay that it reached, where the checker charged a whole time on air to the relay of its first lost frame.

"Stolen" is the core-seconds that the host took of the whole machine in about 140 s. The profile is that of relay-1 from 37 s. The losses are frames of audio that reached a relay while it was not paused.

| build | seed | stolen | handshakes | the loop | lost at relay-1 | lost at the others |
|---|---|---|---|---|---|---|
| old, as the earlier test found | 92012 | | 61% | 3% | 60,809 | |
| old, as the earlier test found | 92014 | 23 | 63% | 2% | 41,296 | |
| old | 92014 | 13 | 20% | 26% | 1,590 | 1 |
| new, beside that run | 92014 | 13 | 3% | 42% | 733 | 0 |
| new | 92014 | 477 | 10% | 37% | 3,539 | 8,731 |
| new | 92012 | 109 | none seen | 53% | 1,810 | 360 |
| new | 93001 | 74 | none seen | 58% | 2,342 | 651 |
| old, with no requests during the faults | 92014 | 58 | none seen | 75% | 0 | 0 |
| new, with no requests during the faults | 92014 | 59 | none seen | 61% | 0 | 84 |

The new relay had at most 699 goroutines, and answered for its metrics throughout. **Our one run of the old build did not collapse either,** so the evidence for the fix is four runs without a collapse, and the smaller share of handshakes.

**Seat changes still cost a slow relay speech:** 15 to 71 s of it in a run, and none without them. In two runs all of that went within 1.5 s, and within about 3 s of when the other two relays woke. We did not trace it.
The losses at the others came just after their own pauses. The paused relays' sockets overflowed too, by 27,000 to 193,000 frames of audio, which is a known limit.

The earlier test's run P has admission on, one relay dead, and about 35% of a core for each of the others. We ran it to see whether the later shedding of video costs speech. It did not.

| seed | stolen | audio lost, new | audio lost, old | video lost, new | video lost, old |
|---|---|---|---|---|---|
| 92015 | 48 | 0 | 2,645 | 95,735 | 91,933 |
| 93015 | 108 | 425, and 1,653 in the pause | 16,354 | 110,527 | 95,500 |

The new build's seven records were checked against the promises:

| promise | verdict | evidence |
|---|---|---|
| An announced segment is never lost or changed, and numbers are contiguous | held | 166,602 parts, and 454,931 downloads. |
| Seats change in one order, and a key has one answer | held | 45,359 changes, and 20,328 repeated requests. |
| An off-air speaker is in no feed or track, and is unheard | held | 19,659 times off air. |
| The quarantine has nothing from far off air | held | 7,808 cases. |
| Speech that another speaker heard is saved | held | 6.1 million frames. |
| Video that another speaker saw is saved | **broken** | Once in 1.3 million frames. See the first lead. |
| All on-air media that reaches a relay is saved | **broken** | As above. The old build sheds about as much video. |
| Media is in its place in tracks | **broken** | 20 stretches in six runs, and 4 in three of the old build's four. The worst that we read was two packets that lay 7 s off. |
| Feeds hold for at most 3 s, and have the speech | **broken** | 7 holds and 6 gaps, all in the three runs with admission off and the most steal. Small lab runs had the other 16 cores then. |
| A key opens one room | not settled | One repeated opening got `key_reused`. That is right after a recording's deletion, but we did not check that it was one. |

## The lab's scenarios

Each entry is a seed, the most that the host stole of a server's cores in one second, and the number of breaches of each broken promise. A dagger marks a run that the lab called invalid.
The first four scenarios had 32, 32, 32 and 8 cores. The others had 4, but `spills` and seed 202 of `kicks`, `first-words` and `lossy-spurts` had 8.
Every breach of `seat_order` was of a time limit, and every one of `absent` was in the quarantine.

| scenario | new | old |
|---|---|---|
| `storm.yaml` | 93101†, 59%: `seat_order` 986, `hold` 164, `capacity` 831. 93102, 11%: none. 93103, 38%: `hold` 1, for 102 ms. | 93101, 6%: `absent` 1. |
| `main.yaml` | 93104, 13%: none. | |
| `steal.yaml` | 93105, 21%: none. | |
| `tunnels.yaml` | 301, 10%. 302, 10%. 303, 12%. None in each. | |
| `stalls.yaml` | 201, 24%. 202, 10%. 203, 26%. None in each. | |
| `slow-drains` | 201, 24%: `kept` 125. | 201, 24%: `kept` 129. |
| `quick-returns` | 201, 21%: `kept` 4. | 201, 18%: `kept` 28. |
| `first-words` | 201†, 8%: none. 202, 26%: none. | |
| `few-guests` | 201, 21%: none. | |
| `rebinds-alone` | 201, 10%: none. | |
| `sources` | 201, 17%: `kept` 2. | 201, 37%: `kept` 1. |
| `kicks` | 201†, 5%: `absent` 9, `seat_order` 1,771, and other time limits. 202†, 34%: `absent` 4. | 201†, 8%: `absent` 10, `seat_order` 949, and other time limits. 202†, 34%: `absent` 12. |
| `rebinds-muted` | 201, 42%: `absent` 2, `seat_order` 6, `speaker_delay` 26. 201, 11%: `absent` 3. 202, 34%: `absent` 4, `hold` 2. | 201, 16%: `absent` 7, `kept` 1, `speaker_delay` 4, `hold` 1. 202, 23%: `absent` 6, `speaker_delay` 3, `hold` 1. |
| the same without rebinds | 201, 28%: none. | |
| `rebinds-paused`: a new port every 6 s, and relays pause for up to 5 s | 201, 50%: `kept` 16, `speaker_delay` 9. 201†, 9%: none. | 201†, 3%: `kept` 2. |
| `rebinds-stalled`: a new port every 4 s, and a stall of 2 s every 7 s | 201†, 40%: `calm` 1. 202, 34%: none. | 201, 12%: `kept` 4, `calm` 1. |
| `lossy-spurts`: little talk, 15% loss in bursts, stalls, many mutes | 201†, 37%: none. 202, 46%: none. | 201, 10%: `kept` 1. |
| `paused-stalls`: stalls and mutes while relays pause | 201, 15%: `kept` 2. 201 to 204, 13 to 14%: none. 205, 14%: `kept` 2. 206, 14%: `speaker_delay` 1, `mix_complete` 1. | 201, 19%: none. 201 to 206, 13 to 33%: none. |
| seed 205 of it, four more times†, at 44 to 51% | `kept` 2 in one, and `speaker_delay` in two others. | `kept` 3, 1, 1 and 2, and `speaker_delay` in two. |
| `spills`: 200 rooms with many mutes, while relays and a mixer are cut from control or paused | 301, 19%: none. | 301, 20%: none. |

The scenarios from `slow-drains` to `kicks` are those of [the test of the gate](the-gate-under-stalls-and-pauses.md). Four cores were too few for `kicks`. The lab also lagged by 44 and 88 ms in the first runs of `rebinds-muted` and `rebinds-paused`.
The 16 breaches of `rebinds-paused` were speech that overflowed a socket at the end of the pause of 5 s, and for 0.3 s after it. No relay shed a datagram in the two valid storms, or in `steal.yaml`, by the metrics of those that lived.
The first storm missed its time limits as the host stole 38% of the servers' cores. The old build's run of that seed met a quiet host, so it is no fair comparison.

## A kicked speaker's first 0.2 s at the standby go to the quarantine

This breaks the quarantine's clause of `absent` on both builds, with no fault of a node. [The known issue](../bugs/a-first-packet-in-a-mute-is-quarantined.md) has one repaired packet of 20 ms.
Here it is the first 7 to 10 packets of audio, all delivered at the first try, and two or three pictures. They were captured 3 to 4 s after an acknowledged mute, and about 0.4 s after an acknowledged kick.

In all five cases that we followed, a muted stock client was kicked and moved to the standby for the first time. Its port changed 0.17 to 0.26 s later. The quarantine had nearly all that it had sent there from the old port.
It showed in all three runs of the new build and both of the old, and not without the rebinds. We guess that the new port loses the round trip that would have dated those packets, and did not trace the relay.

Add a second group that is the same but for `name: stock` and `client: stock`. Seed 201 shows it in room stock-17 at 7.6 s, and seed 202 in stock-15 at 22.9 s.

```yaml
name: rebinds-muted
seed: 201
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 20
    speakers: {3: 1}
    talking: 0.9
    link: {loss: 0.02, delay: 30ms, jitter: 20ms, rebind_every: 3s}
    seat_ops: {join: 3, kick: 2, mute: 15, unmute: 25, stage: 6}
```

The old build also quarantined six runs of muted video in this scenario. The new one had none.

## Leads

1. **Seven pictures that another speaker saw were in neither the feed nor the track,** in the new build's slow-relay run of seed 92012. They were captured 0.8 to 1.2 s after an `unmute_video` and 1.5 to 1.9 s before the room's end, on a link with 150 ms of delay. The starving had ended 2.7 s earlier. We did not look in the quarantine.
2. **A few on-air packets around a change of relay in a stall are still only in the quarantine,** on both builds. `quick-returns` has far fewer than before, but had four runs of up to 80 ms. `paused-stalls` had up to 140 ms, both as a speaker came to a relay and as they left one.
   At first only the new build showed that there. Four more runs of seed 205 on each build, all invalid, showed it only on the old one, also in the same room and moment.
3. **A relay can lose speech for 0.3 s after its pause,** where [the limit](../../docs/limits.md#a-packet-that-no-disk-has-yet-dies-with-the-processes-that-hold-it) says about 60 ms. We saw that in `rebinds-paused` under heavy steal, and the earlier test saw longer on the old build.
4. No run had a real browser or an encoder, so the dating of strays was tried only with the lab's speakers. We did not check that `spills` had enough waiting changes to use the shared connection.

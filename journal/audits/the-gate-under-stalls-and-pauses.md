# An independent test of the gate, of paused relays and of held mixers

An independent test read the changes from 66d3c436 (*old*) to 8ceb9bea (*new*), and ran both builds unchanged under `kitelab`.
**It found no leak to a listener, a feed or a track, no growth without bound, and no fault that only the new build has.** It found six ways to break `kept` or `absent`, which both builds share. In one of them a packet of speech is saved nowhere. In the others, media is in the quarantine that should not be.

Four to eight runs shared a virtual machine of 32 cores, with 2 to 8 cores each and their disks in memory. The host stole 6 to 74% of a run's cores in its worst second. The lab was that of the old build.
No checker of the test's own was used. The causes below come from the lab's raw record and from reading, and no relay was traced.

## The finds

Each was traced later, and has a file of its own: [the first](../bugs/a-backlog-that-stands-is-quarantined.md), [the second](../bugs/a-stall-looked-like-a-silence-after-a-repair.md), [the third and sixth](../bugs/a-first-packet-in-a-mute-is-quarantined.md), [the fourth](../bugs/media-ahead-of-its-ice-check-was-lost.md) and [the fifth](../bugs/first-words-at-a-cut-off-relay.md).

Each scenario below also has a second group, which is the same but for `name: stock` and `client: stock`.

### 1. Seconds of speech before a mute are only in the quarantine if a stall drains slowly

This breaks `kept`, and [the limit](../../docs/limits.md#going-on-air) that only "about its last half second" goes to the quarantine. No node has a fault.

```yaml
name: slow-drains
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 30
    speakers: {2: 1}
    talking: 1
    link: {loss: 0.01, delay: 20ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, kbps: 900, stall: {every: 9s, for: 3s}}}
      - {rooms: 0.5, link: {delay: 30ms, jitter: 10ms, kbps: 500, stall: {every: 12s, for: 2s}}}
    seat_ops: {mute: 10, unmute: 30}
```

| audio only in the quarantine | new, 103 | new, 104 | old, 103 | old, 104 |
|---|---|---|---|---|
| at 500 kbit/s, in all | 40.2 s | 65.7 s | 32.2 s | 62.1 s |
| at 500 kbit/s, the longest run | 3.5 s | 4.1 s | 2.9 s | 4.0 s |
| at 900 kbit/s, in all | 1.0 s | 0.04 s | 0.1 s | 0 |

In the three cases that we followed, the frames were captured before a mute and arrived after it, and an unmute came while the link still drained. One of those mutes lasted for 50 ms. We did not find which rule keeps the bounds wide.
Without `seat_ops`, `kept` held in a run that the lab's lag made invalid.

Each of the four runs also broke `absent` once, with a speaker "forwarded" over 1 s after a mute. In the two that we read, that was 1.8 and 1.9 s, and the listener was the guest on the stalling link. We take it for that link's queue, and did not prove it.

### 2. The first packets of a return within a stall are still only in the quarantine

This is what remains of [a fixed bug](../bugs/a-returns-first-packet-counted-as-a-repair.md), and it breaks `kept`. The breaches that we read were of one to five audio packets. The new build had 29 and 21 breaches, and the old one 25. Without `seat_ops` the new build passed.
The likely cause is that `retireGuess` needs two checks, and the next stall begins before the second is answered.

```yaml
name: quick-returns
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 40
    speakers: {2: 1}
    talking: 1
    link: {delay: 20ms, jitter: 10ms}
    odd_guests:
      - {rooms: 1, link: {delay: 30ms, jitter: 10ms, stall: {every: 4s, for: 2s}}}
    seat_ops: {mute: 10, unmute: 40}
```

### 3. A first packet of speech that is overtaken is unheard, and only in the quarantine

[The known issue](../bugs/a-first-packet-in-a-mute-is-quarantined.md) is about a muted speaker and a lost packet. The same befalls a speaker who has been on air for seconds, with no loss, if the second packet overtakes the first. That breaks `kept`, by 20 ms each time.
`step.lead` dates a repair that has no packet before it by the start of its connection, and so before any earlier mute. The new build had 6 and 13 breaches, and the old one 7. Without the jitter the new build passed.
The rare stall is there only because `kept` accepts the quarantine on other links.

```yaml
name: first-words
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 50
    speakers: {2: 1}
    talking: 0.1
    link: {delay: 30ms, jitter: 40ms, stall: {every: 10m, for: 100ms}}
    seat_ops: {join: 8, leave: 6, mute: 15, unmute: 120}
```

It takes no mute if relays fail. In `few-guests` nobody is muted, and the new build had 6 breaches in four runs, and the old one 11.
`new-guests` is the same with 30 rooms in each group and 10 ms of jitter. All its runs were invalid, and in the four cases that we followed the first packet had been overtaken.

```yaml
name: few-guests
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 10
    speakers: {2: 1}
    talking: 0.4
    link: {delay: 30ms, jitter: 40ms, stall: {every: 7s, for: 2s}}
    seat_ops: {join: 15, leave: 10}
faults:
  - {at: 5s, do: kill, node: "relay:0", for: 3s}
  - {at: 17s, do: kill, node: "relay:1", for: 3s}
  - {at: 29s, do: kill, node: "relay:2", for: 3s}
  - {at: 41s, do: kill, node: "relay:0", for: 3s}
  - {at: 53s, do: kill, node: "relay:1", for: 3s}
```

### 4. A packet that overtakes its check after a rebind is saved nowhere

This breaks `kept` with no fault, by one audio packet each time. In the three cases that we followed, it was the first packet from the new port, and a stock client sent it. The speaker then moved to the standby.
The likely cause is that jitter puts the packet ahead of the ICE check that admits its address, and that no NACK recovers it. The new build had 0, 4 and 1 breaches, and the old one 2. We did not run it without jitter.

```yaml
name: rebinds-alone
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 30
    speakers: {3: 1}
    talking: 0.7
    link: {loss: 0.01, delay: 30ms, jitter: 10ms, rebind_every: 3s}
```

### 5. Speech just after going on air is only in the quarantine if the relay loses the room then

This breaks `kept`, since other speakers had heard those frames. Each breach had up to 0.14 s, just after an unmute or `on_stage` that came as control moved the room from a relay that had been cut off. The new build broke it in two runs of three, and the old one in its one run.

```yaml
name: sources
seed: 1
ramp: 5s
duration: 65s
cluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 25
    speakers: {3: 1}
    talking: 0.8
    link: {loss: 0.01, delay: 30ms, jitter: 10ms}
    odd_guests:
      - {rooms: 0.5, link: {loss: 0.03, delay: 50ms, jitter: 20ms, outage: {every: 5s, for: 700ms}}}
    seat_ops: {join: 2, kick: 1, mute: 8, unmute: 20, stage: 6}
faults:
  - {at: 3s, do: cut, node: "relay:0", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:1"], for: 1500ms}
  - {at: 9s, do: cut, node: "relay:1", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:0"], for: 2500ms}
  - {at: 16s, do: cut, node: "relay:0", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:1"], for: 4s}
  - {at: 22s, do: cut, node: "relay:1", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:0"], for: 1200ms}
  - {at: 30s, do: cut, node: "relay:0", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:1"], for: 6400ms}
  - {at: 44s, do: cut, node: "relay:1", from: ["control:0", "mixer:0", "mixer:1", "store:0", "store:1", "store:2", "relay:0"], for: 3s}
  - {at: 38s, do: kill, node: "relay:0", for: 1s}
  - {at: 48s, do: kill, node: "relay:1", for: 1s}
  - {at: 54s, do: cut, node: ["relay:0", "relay:1"], from: ["control:0"], for: 3s}
```

### 6. An off-air speaker's first packet at the standby goes to the quarantine

This breaks the quarantine's clause of `absent`, and widens [the known issue](../bugs/a-first-packet-in-a-mute-is-quarantined.md). The speaker may have spoken long before. A kicked client moves to the standby, and its first packet there is lost and repaired. All four such breaches of `patchy` on seed 101 were of this kind.
The scenario below had 8 and 12 breaches on the new build, and 8 on the old. We did not separate those from the known form.

```yaml
name: kicks
seed: 1
ramp: 5s
duration: 60s
cluster: {control: 1, relay: 3, mixer: 2, store: 3, edge: 1}
rooms:
  - name: app
    client: app
    count: 50
    speakers: {3: 1}
    talking: 0.8
    link: {loss: 0.05, delay: 40ms, jitter: 20ms}
    seat_ops: {join: 12, kick: 10, mute: 10, unmute: 4}
```

## What the changes mended

- **Checks through a pause.** `rebinds` has a new port every 6 s, and pauses one to three relays for 0.7 to 5 s. The old build had 64 and 50 runs of frames that were saved nowhere. The new one had 1 and 2 single packets, as in the fourth find. So [that bug](../bugs/a-paused-loop-dropped-ice-checks.md) shows on real processes, and its fix works there.
- **Returns within stalls.** `kept` broke 6 times against 30 on one seed of `spurts`, and twice against 32 on two of `paused-stalls`.

## Memory

In the `held` runs all nodes shared one disk, which was full for 140 s. `kept`, `saved`, `content` and `absent` held in all six, also when all three relays were killed in turn. With ten rooms and no fault, both mixers stopped growing at about 330 MB.
In `held-faults` one feed skipped 9 s in which all its speakers were muted, as a replay is meant to.

`heaps` has 500 thin rooms that live for 25 s, and kills a mixer four times. A new mixer took up to 747 MB, and an old one 220 MB. After the cell's last restart they had up to 565 and 94 MB.
The likely cause is that `CountRooms` includes rooms that have just ended, so that short rooms raise the headroom.

## Every run

Each entry is a seed, and the number of breaches of each broken promise. A dagger marks a run that was invalid, for the lab's lag or the host's steal. `live` and `hold` must break in the `held` runs, since the lab does not know of the full disk.

| scenario | new | old |
|---|---|---|
| `slow-drains` | 103: `kept` 123, `absent` 1. 104: `kept` 145, `absent` 1. | 103: `kept` 120, `absent` 1. 104: `kept` 155, `absent` 1. |
| the same without mutes | 107†: none. | |
| `quick-returns` | 105: `kept` 29. 106: `kept` 21. | 105: `kept` 25. |
| the same without mutes | 107: none. | |
| `first-words` | 105: `kept` 6. 106: `kept` 13. | 105: `kept` 7. |
| the same without jitter | 107: none. | |
| `few-guests` | 113: `kept` 2. 114: `kept` 1. 115: `kept` 2. 116: `kept` 1, `calm` 1. | 113: `kept` 1. 114: `kept` 4, `calm` 1. 115: `kept` 2. 116: `kept` 4. |
| `new-guests` | 107†: `kept` 23, `calm` 7. 109†: `kept` 15. 110†: `kept` 9, `calm` 1. 111†: none. 112†: `kept` 3, `calm` 1. | 107†: `kept` 4, `calm` 2. 109†: `kept` 6, `calm` 4. 110†: `kept` 8, `calm` 2. 111†: `kept` 2, `calm` 2. 112†: none. |
| `rebinds-alone` | 103: none. 107: `kept` 4, `speaker_delay` 6. 108: `kept` 1, `speaker_delay` 2. | 103: `kept` 2, `speaker_delay` 1. |
| `rebinds` | 101: `kept` 1. 107†: `kept` 2, `hold` 4. | 101: `kept` 64, `mix_complete` 1, `speaker_delay` 4. 107: `kept` 50. |
| `sources` | 101: `kept` 1. 102: none. 103: `kept` 4. | 101: `kept` 2. |
| `kicks` | 105: `absent` 8. 106: `absent` 12. | 105: `absent` 8. |
| `spurts`: little talk, stalls of 0.6 to 6 s, many mutes | 101: `kept` 6, `absent` 1, `speaker_delay` 4. 102: `kept` 4, `speaker_delay` 2. | 101: `kept` 30, `absent` 1, `speaker_delay` 4. |
| `patchy`: lossy, narrow and long links, many mutes | 101: `absent` 4, `calm` 3, `mix_complete` 5. 103: `absent` 1, `calm` 2, `mix_complete` 4, `speaker_delay` 1. | 101: `absent` 1, `mix_complete` 5. |
| `paused-stalls`: stalls while relays pause | 103: `kept` 2. 104: none. | 103: `kept` 17. 104: `kept` 15. |
| `far-stalls`: two regions, with stalls, deaths and a cut | 103†: `kept` 4. 104: none. 105†: none. 106†: `kept` 1, `hold` 1, `seat_order` 2. | 103†: `kept` 1. 105†: `kept` 2, `hold` 2. |
| `deaths`: relays die while a standby or the mixers are paused, slow or dead | 101: none. 107†: `mix_complete` 1, `speaker_delay` 1. | |
| `lone`: the only relay is paused and cut off | 101: none. | |
| `long-outage`: two stores are down for 140 s, and relays die and drain | 101: none. | |
| `held` | 101†: `live` 10, `hold` 10. | |
| `held-faults`: a relay pauses, and a mixer dies | 101†: `live` 10, `hold` 11. | |
| `held-one-death` | 105: `live` 8, `hold` 10. | 105: `live` 8, `hold` 8. |
| `held-restarts` | 105: `live` 8, `hold` 22. | 105: `live` 8, `hold` 14. |
| `heaps` | 103: none. | 103: none. |
| `kitelab random` | 5101 to 5106: none. | |

Five more runs were stopped at the end of their time on the machine, with no verdict: `deaths` 102 and 103 and `new-guests` 108 on the new build, and `kicks` and `quick-returns` 106 on the old.

## Leads that were not followed

- The invalid runs of `new-guests` had 50 breaches of `kept` on the new build and 20 on the old. The valid runs of `few-guests` show the opposite, so we put that down to the lab's lag. A quiet machine should settle it.
- In `far-stalls` 106, six pictures from a stall were in the track and did not decode. The mixer and the room's first relay had died as they arrived.
- In `far-stalls` 103, the first 1.1 s of a new guest's speech was only in the quarantine. It had come out of a stall 2.1 s before its relay died, and no mute was near.
- We did not follow the breaches of `calm`, `mix_complete`, `speaker_delay` and `seat_order`.
- The lab's speakers change relay, and their timestamps are honest. So no run had a WHIP encoder whose stream outlasts its source, a queue inside a sender, or timestamps that jump. Those changes were only read.
- No run shows that a standby was behind in reading at its primary's death, and none gave a mixer a limit on its memory.

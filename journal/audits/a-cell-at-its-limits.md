# A cell at its limits

An independent test of c94db2b7.

## The question

Does a cell that is asked for more than it admits, with hundreds of rooms, many viewers and event streams and many ended rooms, still give right answers and keep what it confirmed while its nodes fail?
And do `cold.yaml`, `blackout.yaml`, `steal.yaml`, `squeeze.yaml`, `overload.yaml` and `main.yaml` with 1,200 rooms pass on this build? They need 32 cores, so one virtual machine of that size runs them.

## The answer

No announced segment was lost or changed, no muted or kicked speaker was in a feed or a track or was heard, and every room's seat changes fitted one order.
**Speech was lost at overloaded relays, with far more CPU left than the known issue admits.** One cause is traced: [seat changes bury a slow relay in TLS handshakes](#1-seat-changes-bury-a-slow-relay-in-tls-handshakes).
Of the lab's seven runs, three passed. None broke `saved`, `numbers`, `content`, `seat_order`, `absent` or `kept`.

The machine was a virtual AMD EPYC with 32 cores and 64 GB, whose host had other tenants. The nodes' disks were in memory. All rooms were synthetic. Every run is listed.

## The lab's scenarios

The command is `bin/kitelab run scenarios/NAME.yaml --seed N`. "Steal" is the most that the host took of a server's cores in one second. All runs were valid.

| scenario | seed | steal | verdict |
|---|---|---|---|
| `overload.yaml` | 91001 | 30% | Passed, with 189 rooms admitted. |
| `squeeze.yaml` | 91002 | 45% | **Failed** `speaker_delay` (2,222), `hold` (84) and `mix_complete` (1). With 239 rooms admitted, the relays shed video once they lost a quarter of their CPU. One relay's socket overflowed by 9,862 datagrams, which the lab did not hold against `kept`. |
| `squeeze.yaml` | 91007 | 2% | Passed, with 174 rooms admitted. It was run to see the scenario on a quiet host, and does not excuse the failure. |
| `blackout.yaml` | 91003 | 32% | Passed. Announcements stopped for 7.4 s. |
| `cold.yaml` | 91004 | 31% | **Failed** `hold` (8) and `speaker_delay` (2). The first examples are within a second before the relay's death, and are stalls of under 0.3 s. Feeds held for at most 1.9 s. |
| `steal.yaml` | 91005 | 37% | **Failed** `speaker_delay` (4). In the three examples that we read, a speaker's video was 94 to 95% in time. |
| `main.yaml --rooms 1200` | 91006 | 14% | **Failed** only `capacity`, since it admitted about 520 rooms and refused the rest. Every other promise held. |

## Runs with an independent record

Each cell had three nodes of each role, pinned to cores apart from the clients'. Two loads ran together, and neither uses the lab's checkers:

- **Shows** had WebRTC speakers on links with up to 15% loss, most of whom go on sending under a mute. They used every kind of seat change, and their feeds, tracks and quarantines were read back frame by frame. This is the load and checker of an earlier independent test, spread over many processes.
- **Short rooms** had no media. They raced hedged joins, leaves, mutes, kicks and ends, with late repeats and tiny deadlines. Each speaker followed a signaling stream, and up to 600 viewers watched a room. Their checker is new.

In all there were 7,849 shows, 16,384 short rooms, 550,081 requests and 144 faults. The last column of the table leaves out late answers and shed video, which the next table has.

| run | seed | admission | most rooms, about | scarce | faults | result |
|---|---|---|---|---|---|---|
| A | 92001 | on | 400 | | 17 of all kinds, three at a time | Find 2. |
| B | 92002 | off | 900 | all roles | 13, with outages | Feeds were 4.3 s behind, 30 s after the last fault. |
| C | 92003 | on | 330 | | 24, with three zones and stalling links | Find 2, and leads 4 and 5. |
| D | 92004 | off | 230 | three relays on one core | 18 | Find 1, and more speech lost at overflowing sockets. |
| E | 92005 | off | 430 | three mixers on one core | 21 | Leads 2 and 3. |
| F | 92006 | on | 290 | three control nodes on one core | 10 | Nothing wrong or lost. Changes took up to 39 s at p99. |
| G | 92007 | on | 300 | stores and edges | 6 outages | Our receiver ran out of files and failed to record some posts, so **the checks that use webhooks are void.** The rest held. |
| H | 92008 | on | 180 | mixers with a tenth of their CPU for 45 s | 2 | Feeds were live again by 15 s after the starving. |
| J | 92009 | off | 90, and 5,779 ended | | 5, with a restart of all nodes and an emptied store | Find 2. |
| K | 92010 | on | 170 | one relay left, with 45% of a core | 2 | No speech was lost. |
| L | 92011 | on | 170 | one relay left, with half a core, and paused for 1 s | 4 | Lead 1. |
| M1 | 92012 | off | 230 | one relay with 40% of a core | 4 | Find 1. |
| M2 | 92014 | off | 230 | the same | 4 | Find 1. |
| M3 | 92014 | off | 230 | the same, with no requests during the faults | 4 | The control for find 1. |
| N | 92013 | on | 230 | one relay with 35% of a core | 4 | That relay lost no speech. |
| P1 | 92015 | on | 140 | two relays with 35% of a core each | 3 | Lead 1. |
| P2 | 92015 | on | 140 | the same, with no requests during the faults | 3 | No speech was lost. |

D and E ran at once, and together they exhausted the machine's memory after about 140 s, so the kernel killed four of E's nodes. Their times from then on say little. Their answers and saved feeds were right all the same.

One more run, in two forms, sent timed messages to 14 rooms while all mixers were dead or cut off for 26 s, and ended most rooms meanwhile. Every message was in its feed once.

## The promises

| promise | verdict | evidence |
|---|---|---|
| An announced segment is never lost or changed | held | 2.0 million playlists, and 1.4 million downloads of shows' parts. 16,376 short rooms were read again at the end. |
| Numbers and timestamps are contiguous, and the feed never goes backward | held | 543,368 parts, and 31 million frames. |
| Seats change in one order, and a refused change changes nothing | held | 336,582 changes, 120,790 reads and 38,498 refusals. No host was refused for capacity. |
| A key has one answer | **broken** | Find 2, in 7 of 196,348 repeated requests. No change happened twice. |
| A key opens one room | held | 31,610 repeated openings. Two got `key_reused` after their recording's deletion, as documented. |
| A muted, kicked or backstage speaker is in no feed or track, and is unheard | held | 57,818 times off air. |
| Speech that another speaker heard is saved | held | 18 million frames of audio, and 4.7 million of video. |
| All on-air speech that reaches a relay is saved | **broken** | Find 1 and lead 1. Paused relays' sockets overflowed too, which is a known limit. |
| All on-air video that reaches a relay is saved | **broken** | In 11 runs, all with starved or overloaded relays. That fits [shed video](../../docs/limits.md#video-that-a-relay-sheds-is-in-no-track). |
| Overload never feeds itself | **broken** | Find 1. |
| Media is in its place in the feed and in tracks | **broken** | Leads 3 to 5. |
| The quarantine has nothing from far off air | **broken** | 39 stretches in D and E, nearly all as memory ran out. |
| Signals come in order, and tell of the end or the kick | held | 1.4 million events, and 133,923 followers. |
| Lists are never stale, and paging misses no recording | held | 1.3 million cases. |
| Webhooks tell all, in order | held | In every run but G. |
| Deleted, private and banned viewers' files are refused | held | 44,923 requests. |
| A refusal for capacity has `Retry-After`, and comes within 1 s | **broken** in time | 19 of 8,591 took longer, with overloaded control nodes. All 60,207 had the header. |
| A request ends by its deadline | **broken** | 2,088 of 1.3 million tries were about a second late or more, nearly all at overloaded or starved control nodes. |
| Feeds hold for at most 3 s, changes take at most 5 s, and all is back within 30 s | **broken** | Only with admission off, or with three control nodes on one core. |
| No node crashes, and no room is left over | held | Apart from the kernel's kills in E. |
| Speakers' delay, keyframe requests, and admission's reserve | not checked | Only the lab judged these. |
| Real codecs, RTMP, several cells, regions, S3, full disks, power loss, and 50,000 viewers | not checked | Only the lab's `blackout.yaml` cut the power. |

## The finds

### 1. Seat changes bury a slow relay in TLS handshakes

A relay with about 40% of a core lost 78,783, 60,809 and 41,296 frames of audio in runs D, M1 and M2. That is 14 minutes of speech or more, within about 10 s. It was not paused at the time.
[The known issue](../../docs/known-issues.md#a-relay-that-cannot-even-read-its-audio-loses-speech) has such a loss begin when over 90% of the core is taken.

**To repeat it:**

1. Give each of three relays a core, and turn admission off. Open 230 standard rooms of about three speakers, in which clients make some tens of seat changes a second in all, and hedge them after 400 ms.
2. At 22 s, start a busy loop at nice -12 on the core of relay-1. At 25 s, pause relay-0 for 9 s. At 32 s, pause relay-2 for about 6 s, with a few short breaks.
3. From 37 s, take 8 s of relay-1's CPU profile. Afterwards, look for each on-air frame that was delivered to it.

| run | requests during the faults | TLS handshakes | `takeSeats` | the forwarding loop | audio frames lost at relay-1 |
|---|---|---|---|---|---|
| M1 | yes | 61% | 10% | 3% | 60,809 |
| M2 | yes | 63% | 11% | 2% | 41,296 |
| M3 | no | none seen | none seen | 50% | 0 |

In M1 the relay had 2,016 goroutines, and its metrics went unanswered for 30 s. The handshakes still took 64% of it 10 s later, although control had moved its rooms away in between.

**The cause.** `Node.put` in internal/node/seats.go sends each change's seats by `Mesh.HTTP`. That is HTTP/1.1 with no bound on its connections, so every try of every waiting change has a connection of its own.
After 1.5 s the timeout closes that connection, and `notice.send` dials again within 50 ms. The relay does a whole handshake for each, on goroutines that compete with its loop. So once it is 1.5 s late, it stays late.
We read that from the profiles, the stacks and the code, and did not try a fix. A multiplexed connection, or a bound for each peer, should end it. The other users of `Mesh.HTTP` may do the same.

With admission on, run N had the same pauses and did not collapse. So we have shown this only in a cell that may have held more than it admits.

### 2. A kicked guest's repeat gets another answer after the room's end

Kick a guest, and have them send a `join` or a `leave`, which gets `not_invited`. End the room, and repeat the request under its key within a minute. It now gets `ended`.
The API promises each key the same answer, even if that is a refusal. It showed seven times in three runs, and not in any repeat from before the end. Neither answer changes anything.

`update.change` in internal/control/batcher.go records no refusal of a caller whom the seats do not know, since that refusal "stands for good". But the room's end then takes precedence.

## Leads

1. **Speech is lost in cells that admission filled.** In P1 one relay was dead, and the other two had about 35% of a core each. One of them was paused for 2 s, and the other, never paused, lost 1,008 frames of audio within 0.3 s. Its socket overflowed. P2 lost none.
   In L a pause of 1 s overflowed the only relay's socket after 0.45 s, and the loss went on until 1.4 s after the pause. [The limit](../../docs/limits.md#a-packet-that-no-disk-has-yet-dies-with-the-processes-that-hold-it) says about 60 ms. Each was seen once.
2. **Overloaded mixers starve some rooms, and pass rooms back and forth.** In E a room that lasted 4 s got its last two parts 110 and 150 s after its end, although the design gives each late room a part every 2.4 s.
   Another room was evacuated from mixer-0 to mixer-1, back, and there again within 22 s. Relays did the same in D. The design says that a node which lost rooms for harm takes none for two minutes, but `mayRelieve` seems to apply that only to slight harm.
3. **Three feeds in E began 17 to 21 s after `go_live`.** In the one that we read, the speech of that time is in the track. A relay was killed before those rooms were mixed, which may explain it.
4. **Media lay out of place in tracks** in 128 stretches of nine runs. Most were short, or came as memory ran out. In L, single packets that were sent just as their relay was paused lay 15.6 s late. In D, pictures lay up to 11 s late.
5. **A host who left and joined again on a longer link was mixed early for 33 s** in C: the sound by 0.12 s, and the pictures by 0.31 s. That resembles the known issue of a second device.
   In the same run, a room without a quarantine lost 0.3 s of speech from behind a stall of 8 s.
6. **A room with no media that ends while its mixer is away has a short recording,** by up to 11 s, in 22 rooms. Nothing was said in that time, and rooms with speakers kept it all in the run with timed messages.
7. **An empty cell admitted up to a quarter fewer rooms after its run than before,** in C and N. Its relays may simply have measured their speed.

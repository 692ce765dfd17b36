# A relay dropped video when its host stole CPU in bursts

It is fixed for a loop whose socket has room, and open for a full one.

**Found by** [two valid runs of `main.yaml`](../runs/against-0.8.0.md), each of which lost a picture. Their relays had dropped 17 and 40 lots of video, while the host stole up to 57 and 18%.

**Cause.** There are two ways. Three growths of one backlog began to drop video, however short it was and however empty the socket, and any backlog at all then kept the filter on. And one growth drops all eight lots if the socket is a third full.
The counts of 17 and 40 fit the second way. A full loop fills a third of its socket in 170 ms.

**Fix.** The level passes its free steps, and stays up, only while the backlog has lasted for 400 ms or takes a sixth of the socket. A full loop reaches that sixth in 85 ms, so it behaves much as before.

**What was tried.** A model of a loop with 470 speakers ran for 60 s with random bursts of steal. Each cell has the datagrams of video that were shed, of 1,320,000, and then those of audio that were lost, of 780,000.
In the last three columns only a backlog of over 500 ms, or a crowded socket, moves the level. A slow core has 0.6 of the speed.

| stolen, and the longest burst | as it was | crowded at a third | at a half | at 0.6 |
|---|---|---|---|---|
| 20%, 200 ms | 1,320, 0 | 1,320, 0 | 0, 0 | 0, 0 |
| 40%, 100 ms | 6,776, 0 | 6,776, 0 | 0, 0 | 0, 0 |
| 40%, 300 ms | 21,846, 882 | 21,846, 882 | 14,894, 947 | 14,036, 947 |
| 57%, 50 ms | 748,469, 0 | 25,118, 0 | 5,782, 0 | 788, 0 |
| 57%, 200 ms, a slow core | 985,666, 0 | 474,985, 1,318 | 357,831, 3,252 | 355,782, 3,854 |
| 57%, 300 ms, a slow core | 904,843, 0 | 465,082, 11,316 | 433,346, 11,733 | 343,753, 19,468 |

Each saves video and loses speech, since a socket that takes video outlasts a shorter stall. With a twentieth of a core, the threshold of a half lost 23% of the audio, against 15%. Speech comes first, so none was kept.
Not tried: a socket of four times the size, which would spare both. It needs runs on real processes, since it moves every threshold of [falling behind](../falling-behind.md).

**Cost.** A small loop that really lacks CPU begins to drop video up to 0.4 s later. This was not measured on real processes.

**Tests.** `TestShortBacklogsInASocketWithRoomCostNoVideo`. `TestAFullLoopShedsNoVideoOnAHostThatStealsAFifth` is expected to fail.

**Role.** Relay.

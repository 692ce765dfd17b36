# An independent test of the clients and connectors

The test ran the programs of c94db2b7, unchanged, as separate processes, and used them only through the packages, the API, RTMP, WHIP and HTTP.
Its cells were small, and shared two overloaded cores. So it judged data, and no times under a second.

It has six finds. Each showed in every run, and went away when its trigger was left out. None loses an announced part, and none lets muted media out.

## The finds

### 1. A Go speaker that writes no audio is deaf at the standby

A speaker is promised to survive its relay, and speakers to talk on while control is down.

- **To repeat it,** join with `Listen` and write nothing, as a bot that transcribes would, beside a second speaker who talks. Then drop the UDP between the listener and the primary, and nothing else. Or kill the control nodes, and then the primary.
- **What happens.** The listener had 50 packets of speech a second before the fault, and none in the 10 s after it. It did not stop, so `Err` had nothing to say. Both faults showed that in two runs of two. In a longer show it was deaf for 9.3 s, until control was back.
- **Without the trigger,** a listener that also writes audio lost 7 packets in the cut, and 15 in the outage.
- **The cause.** A standby sends media only on a connection that brings it RTP (`conn.listens`, internal/relay/conn.go). The JavaScript speaker sends silence for that reason. The Go speaker sends only what it is given (`forward`, internal/rtc/speaker/encoder.go), and its documentation asks for no audio. A plain death of the primary hides this, since control then promotes the standby.

### 2. A Go speaker that takes a seat over loses its video if the earlier client's camera was off

What reaches a relay on air is promised to be saved, and dropped media to be listed as a problem. This takes no fault.

- **To repeat it,** join under some `client`, and send `video_off` and `mic_off`. Then call `speaker.Join` with the same token and a new `Name`, and write sound and pictures for 12 s, in a room with whole tracks.
- **What happens.** None of 178 pictures was in the feed, the track or the quarantine. No problem was listed, and no write failed. The seat still had `mic_off`, no video and the old name. Two runs of two had no picture.
- **Without the trigger,** the feed had 165 of 179 pictures, and the track had video. The name was the old one there too.
- **The cause.** `join` in speaker/speaker.go does nothing more once it is told `seated`. The RTMP ingest, WHIP and the JavaScript speaker all reset the devices when they take a seat over.

### 3. Behind our nginx.conf, JavaScript calls fail for as long as one control node hangs

Each call is promised to try other nodes, and a change to succeed within 5 s of a failover.

- **To repeat it,** put three control nodes behind deploy/nginx.conf, pause one, and wait 8 s. Then make four or five overlapping `setMetadata` calls a second from Node, with the proxy as the only URL.
- **What happens.** 19 of 150 and 11 of 100 calls threw `unavailable`, spread over the whole run, and a third of all calls took over 3 s. nginx logged no timeout.
- **Without the trigger,** with the nodes' own URLs, no call of 250 failed or took 3 s.
- **The cause.** The client hangs up after 3 s (`PATIENCE_MS`, web/static/client/client.js), and nginx waits 10 s. So nginx never counts a failure, and never sets the node aside. With one URL the client also does not hedge, and makes only two tries. Any balancer with no health checks should do the same.

### 4. The Go player hangs at the first lost part of a recovered recording

The changelog says that our player goes on past a recording's gaps.

- **To repeat it,** record 23 s on five stores. Kill three of them, wipe the control nodes, and run `kiteline recover --force`. Then read the recording with package `player`.
- **What happens.** The replay marked 7 of 23 segments as gaps in one run, and 4 in another. The player gave 15 and 16 parts, and then nothing in the rest of 30 s. It cannot seek, so the saved parts after a gap are out of its reach.
- **Without the trigger,** with the stores back before the recovery, it gave all 48 parts and then `io.EOF`.
- **The cause.** An edge answers 503 for a lost part, which `edges.get` (player/edges.go) repeats until its context ends. Only the JavaScript player asks `replay.m3u8` for the gaps.

### 5. Go's upload of an image starves itself on a slow uplink

An image may take 30 s to upload.

- **To repeat it,** shape the traffic to three control nodes to 2.5 Mbit/s in all, and give `UploadImage` a PNG of 6 MB.
- **What happens.** It failed after 30 s with "no control node answered", in two runs of two.
- **Without the trigger,** one plain POST over the same link got 201 after 21 s.
- **The cause.** The call asks another node every 10 s (`uploadPatience`, internal/wire/api/layout.go), even while its first try is progressing. Three copies then share the link.

### 6. A burst of timed messages takes a segment over its BANDWIDTH

Each segment is promised to stay within its playlist's `BANDWIDTH`.

- **To repeat it,** send 24 messages of 1,000 bytes one after another, which the limits allow, to a room whose rung has 360 kbit/s and a noisy picture.
- **What happens.** One segment of the audio rendition had 247 kbit, where 158 are declared. That of the video had 594, where 475 are.
- **Without the trigger,** at five such messages a second, the largest had 118 and 467.
- **The cause,** as far as it was read: all unsaved messages go into the next part, and the declared rate has room for only about five.

## What held

| what | how it was tried |
|---|---|
| The JavaScript `Room` | It agreed with the server's state through 2,746 random changes of seats, roles, mutes, bans and layouts. |
| `follow` in Node 20 | It left a paused node and missed no event, also under forced garbage collection. |
| The JavaScript player | Five players in Chromium fired each of 60 messages once and in order, live and in replay, and never stepped back. Three had `maxHeight` changed to 0 and back, one of them while paused. |
| Timed messages | Those from just before an end were in the feed, in 12 rooms. So were 91 through the faults of the next row, including those sent while no mixer ran and the room then ended. |
| The Go player, `Follow` and two restreams | They ran through an edge's SIGTERM, its pause, the death of all control nodes, the pause of two stores and the death of both mixers. Parts and events came once and in order. No restream stepped back, the SIGTERM lost no picture, and no log had the key. |
| Restreams | Five began in a rehearsal, and four of their destinations hung up, or stopped reading for 8 or 14 s. Every frame was the feed's own. Only a hang-up cost any, up to the next keyframe. |
| RTMP ingest | Whole tracks had every picture and beep with timestamps that cross 2^24, 2^31 and 2^32 ms, changes of sample rate and size, and 12 s without one track. So they did after stalls of 3 and 8 s at 5.6 Mbit/s, and over 48 quick reconnections at two edges. |
| Takeovers and hand-overs of encoders | A replaced encoder's end freed no seat. A hand-over ended the stream under a key for a guest, and not the host's own. |
| The Go speaker | Opus of 10, 60 and 120 ms was mixed. Through deaths and pauses of relays, a listener's video decoded without an error and never stepped back. |
| FFmpeg over WHIP, through nginx | Its track had all 902 pictures after a pause of its relay for 7 s, restarts of the other two, a cold start and a mixer's death. |
| Downloads | The MP4 and two clips had the same bytes at an edge that had served the live file and at one that had not. |
| Viewers' tokens | No answer's lifetime outlasted its token, and seven Go players at two edges were counted as seven. |
| Webhooks | A hanging post delayed no other room, a 410 was not repeated within a minute, and each room's events were first accepted in order. |

## Leads

- **A stream key comes back to life.** A host's key for a guest was refused after a hand-over, and admitted again once the room was handed back. docs/guides/rtmp.md allows that, but docs/guides/users.md says that such keys end.
- **Only the node that got a `Retry-After` obeys it.** Other control nodes stood in, and posted the same events twice, 3 s before the receiver's 35 s were over.
- An RTMP encoder that takes a seat over keeps the earlier client's name, and not that of its key.
- A Go deletion is hedged after 400 ms, and only the first try answers `deleted`. On slow stores `kiteline room delete` might therefore say that there was no recording. Sixteen deletions, half of them beside a paused store, did not show that.
- By the code, a proxy's 404 for one part of an ended recording makes the Go player return `io.EOF`, so its copy would be short with no error.
- deploy/nginx.conf gives `tracks` and `images` a longer timeout, but not `quarantine`. The I-frame replay marks no gaps. Both were only read.
- On these overloaded cores, encoders that reconnected every few seconds got the problem `late`, though the feed had all their beeps.

**Not tried:** the studio, the JavaScript speaker, Firefox, GStreamer, pion, RTMPS, Varnish, several cells, API nodes and a full webhook outbox.

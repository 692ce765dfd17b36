# An independent test of the fixes of the stores and the clients

The test read the changes to the product up to 0071ef87, and tried to break them on real programs, as separate processes. Its builds merged some of those changes before they landed. Where a case failed, it also ran the programs from before the changes.
Its cells were small, and shared two cores of a machine whose load average was 60 to 135. So it judged data, and no times under a second.

It found two bugs that a fix had caused, and one that a fix left. None loses an announced part. No muted media reached a listener, the feed or a track.

## The finds

### 1. An upload never left a control node that is behind a slow link

e6592436 caused this, and d610b822 fixed it.

- **To repeat it,** limit the link to one control node of three to 0.5 Mbit/s, and upload an image of 2.8 MB with Go's `UploadImage` several times.
- **What happened.** Both uploads that began at that node failed after 30 s. Before e6592436 both succeeded, in 10 s. After d610b822 they took 11 and 20 s.
- **The cause.** Any read of the body counted as progress, however slow, and held the second try back.

### 2. Muted speech from a new address is saved in the quarantine

1e29f88f caused this. A relay is to drop what was captured off air, and the quarantine is to hold only what lies near a change.

- **To repeat it,** have a speaker whose audio timestamps stand still on the unused connection, as a browser's do, move to the standby. Mute them. After 1.5 s, have them return to the primary from a new port, with their next ICE check 1.5 s later.
- **What happens.** All that they send before that check is in the quarantine, though it was captured 1.5 to 3 s after the mute was acknowledged. That befell 18 returns of 18 in two runs, with 1.5 s each. With a check after 30 to 350 ms, as much as came before it was saved.
- **Without the trigger,** nothing was quarantined. Before 1e29f88f, nine such returns left six packets there.
- **The cause.** The relay keeps those datagrams until the check, and then hands them on as retransmissions that arrive at that moment (`receiveRTP`, internal/relay/conn.go). A repair's lower bound comes from the packet before it, which is from before the move. The time at which each datagram really came is kept, but does not date it.

The speaker was a test client that imitates a browser. No browser was tried.

### 3. An upload that needs nearly all of its 30 s still starves itself

An image of 6 MB on an uplink of 2 Mbit/s arrives by one POST in 27 s. `UploadImage` failed after 30 s, in two runs of two. At 2.5 Mbit/s it succeeds.
`patienceLeft` (internal/wire/api/progress.go) starts a second try after 20 s even if the first is on pace, and the two then share the link.

## What held

Each case ran once.

| what was tried | result |
|---|---|
| Six speakers changed their port 16 times each, around mutes and unmutes | Nothing leaked, and nothing was lost. |
| A muted speaker's lost tail was resent, and a muted speaker's timestamps jumped ahead | Nothing leaked. |
| FFmpeg over WHIP was muted twice | The feed and the track had what they had before the changes, within 0.4 s at each edge. |
| FFmpeg over RTMP was muted twice, with sound at 48 kHz and at 8 kHz | Neither feed nor track had muted speech. At 8 kHz the sound was in the feed, 3 s after each unmute. |
| A cell of 8443550d was upgraded node by node under a show, control nodes last | All 161 segments were unchanged, and all 7,940 packets of speech were saved. The status was well after each step. |
| Six shapes of Chromium's offer went to `offers` and to WHIP | `offers` took all. WHIP refused the three with further `sendrecv` sections, as the guide says. |
| The Go player opened an ended, a deleted, an unknown and an invalid room, two absent renditions and a bad token | It ended as it did before. |
| A download of 1.3 MB was left unread for 40 s | It then came whole. |
| The watch page was opened under a public URL with a path | It played. |

These earlier finds no longer show: the silent Go listener at the standby, the Go speaker that takes a seat over, the Go player at a gap, the upload at 2.5 Mbit/s, the interrupted restore, the backup with a damaged stamp, and the status beside a member whose disk hangs.

## Leads

- **A wrong URL now keeps the Go player waiting.** Given a feed's path at a control node, it returned "404 page not found" at once, and now had not returned after 6 s. That is the price of sitting through a proxy's 404.
- **A second track that shares no stream is still accepted by `offers`.** Chromium's offer with an empty pair of transceivers before its tracks got 200. A microphone and a tab's sound usually come in separate streams. Whether the second is then lost in silence was not checked.
- **A stack that gives all its senders one stream id** would have its `sendrecv` slots refused. No such stack was tried: aiortc could not be installed, and the test's GStreamer pipeline made no offer.
- In the run with changing ports, two packets of one speaker lay 0.34 s early in the feed and the track, just after a move. That was not traced, nor compared with the earlier programs.
- The JavaScript client now asks a lone URL up to four times at once while it is silent, which adds load to a cell that is only slow.

## Not tested

Firefox, pion, the player's new pacing, a browser's own player, the status on S3 and through API nodes, an upgrade with control nodes first, and a recovery beside an old copy of a disk.
A first try at the upgrade was given up when the overloaded cell lost its ledger, with only its relays upgraded.
The earlier case of an RTMP encoder that runs 5% fast could not be set up under this load, with the new programs or the old.

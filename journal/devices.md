# A speaker's own microphone, camera and screen

**The rule.** The client stops or swaps the media itself, at once. It then tells the room with a change of its own seat (`internal/room/devices.go`). The mixer and the other
clients go by the seat to hide a tile, and by 3 s without a frame if nothing was said. Audio never stops: a speaker with no microphone sends silence. The relay knows nothing of any of this.

## The problem

Video that stops is held for 3 s, since it may only be late, or moving between relays. For a camera that was turned off, that is a frozen face, in the feed and for every listener.
The only switch was the mute, which takes both audio and video.

## The options

Only the last was built.

| option | against it |
|---|---|
| Absence alone, with a shorter hold | A move between relays takes 0.4 to 0.7 s, and a still screen sends one frame a second or none. Tiles would flicker, and nobody could be shown that a microphone is off. |
| Black frames, by `track.enabled = false` | The camera stays open, and the feed spends a tile on black. |
| A header extension or an RTCP message, through the relay | A page cannot write either, and a successor mixer would need it replayed. |
| **A change in the room's order** | It needs control. But it survives a move and a mixer's death with no new mechanism, and a later guest gets it with the seats. |

While control is down the media still stops, and the 3 s hold applies. A listener shows a camera that comes back after 1.5 s of its frames, whatever the seat says.
These changes end no spell on air, so they refuse no commit.

**Why silence.** A standby relay sends only to speakers from whom it gets RTP. A speaker with nothing to send could not have moved.

## What the browsers taught us

- Our client offered H.264 only if its parameters were in Chromium's order, and Debian's Firefox has no H.264 at all. It now offers VP8 too.
- Firefox checks an idle connection every 4 to 6 s, and we took a standby for dead after 6.
- Firefox pairs a loopback candidate only with `media.peerconnection.ice.loopback`, so `make run` is out of its reach by default. The client says so after 5 s, and gives the seat back after 11.
- With two Chromiums and a Firefox on loopback, two relay deaths left gaps in video of 417 to 526 ms for Chromium, and of 651 and 700 ms for Firefox. One of the Chromiums had no devices at all.
- A canvas that is shared as a screen, and not redrawn, sends no frames from Chromium, and its tile vanished after 3 s. A screen is now held for as long as its speaker's audio comes.
  A mixer that takes over has no frame of such a screen until it next changes.

## A test that took a click for a kicked speaker

`TestThreeBrowsersHostAShowAndAFourthWatches` twice heard Bob's 700 Hz in a segment after his kick, on a busy machine. Neither segment was kept, so the cause is inferred.
In five more runs, Bob's note measured 13,200 to 15,500 before the kick, and at most 68 after it, against a threshold of 100. That 68 came with 131 at 500 Hz and 56 at 800 Hz,
which is the skirt of a click in Ann's 300 Hz. A gap of one packet in her note alone gives 142. The threshold is still 100, but a note must now also be louder than
the frequencies 100 Hz to each side. `TestAClickIsNotTakenForANote` shows that one packet of Bob's is still heard.

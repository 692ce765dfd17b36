# What the mix leaves out is saved

**The rule.** A mixer keeps a copy of each packet until a part settles it. A receipt from the mix settles it, and so does being off air, padding, or a
simulcast layer's duplicate. Everything else is saved in that part's bundle. A source's offset never passes a packet that is not settled.

## The problem

The live mix was the only recording. It must go on within 3 s and never change, so whatever missed it was destroyed. Three known issues were cases
of this: a browser that wakes, one with a dead downlink, and one that holds its video back. The plainest case was not listed. With a Chromium's uplink
cut to a quarter behind a queue of 1 s, the link dropped 0.1 s of speech and the feed lacked 8.62 s. With tracks, 0.02 s is in neither. In two more runs the feed lacked 8.1 and 8.42 s, and the track had all of it.

## Who knows what was left out

| option | why, or why not |
|---|---|
| A call at each place where the aligner drops something | Lateness is only one of them. There are also doubt about the capture time, two frames for one feed frame, audio cut by a correction, holes, stale video, the first 100 ms on air, limits of rate, full inboxes and skipped time. The next one would lose data in silence. Not built. |
| Receipts go to the relay, which uploads the rest | A commit for each room with a poor link every few seconds. Kept only for [late sources](addenda.md). |
| Always save every track | 2.5 times the feed for six standard speakers, by their rates. It is a room's option. |
| **A second copy in the mixer, and receipts** | Chosen. The default is to save, so a mistake costs a duplicate. The aligner gained two lines that give receipts. |

## Figures

`main.yaml` at 30 rooms, without its `cpus`, all on four cores of a machine that eight other jobs were using. Bytes are those in one store's packs.

| seed | build | all bytes / the mix's | tracks / the mix | bundled parts | a head, bytes | servers' cores | mixers' cores |
|---|---|---|---|---|---|---|---|
| 7 | 3298f5c | 1.016 | | | 506 | 2.35 | 0.29 |
| 7 | 1bfb3c1 | 1.067 | 4.9% | 8.0% | 569 | 2.35 | 0.30 |
| 8 | 3298f5c | 1.017 | | | 514 | 2.54 | 0.30 |
| 8 | 1bfb3c1 | 1.062 | 4.3% | 6.8% | 546 | 2.42 | 0.30 |

So tracks add 4.4 to 5.0% to the stored bytes, against a target of 15%. None of the four runs passed: three were invalid for the lab's own lag, and three, of both builds,
broke time limits while the ledger or the stores stalled for seconds. `kept` and `absent` held in both new ones. The difference in CPU is lost in that noise, and 1bfb3c1 has other changes too.
A profile of an earlier, calm run gives the change alone: settling took 4.2% of the mixers' CPU, and receiving, for both copies, 1.3%. That is about 0.5% of all the servers'.
The mixers' memory was 297 to 379 MB in all, against 236 to 290.

| scenario in `scenarios/extra` | tracks / the mix | frames that `kept` checked, with none broken |
|---|---|---|
| small-steady | 12.9% | 8,460 |
| small-lossy | 5.1% | 29,506 |
| small-stock | 6.3% | 14,707 |
| small-failover | 6.9% | 27,094 |
| odd-links | 11.2% | 117,857 |

small-steady has clean links, and dozens of joins and unmutes a minute. The mix leaves out the first 100 ms of each, which holds a keyframe. That run of small-stock failed `speaker_delay` for one
poor listener, at 49.2% of the video against 50%, with unit tests on the same cores. All five passed whole on a later build, with the packet log, and with the cores to themselves.

## What else it took

- **A successor must know what is settled.** An offset trails the mix, so a successor is sent frames that were mixed, and would save each with its keyframe, for every speaker
  of every room that it takes over. A head now has a number for each seat's audio and video: how many packets up to the cursor are settled.
  Without it, each of the three takeovers in `TestAPunctualSpeakerHasNothingSavedEvenAtATakeover` saves a track. With it, none does.
- **A bundle's table says nothing of its pack.** The first form had whole references. But the publisher and recovery know a part that was packed twice by its checksum, which would have differed.
- **A receipt can be revoked.** The real encoder may refuse or fail on a picture after its part is composed. To wait for it would hold every real room's offset back by a part, and make its relays
  write their logs to disk. So the next part saves those frames. They are lost only if the mixer also dies in between.
- **Concealed audio gives no receipt.** It has the number of the lost packet, which may still come.

## The files

| | |
|---|---|
| Fragmented MP4, by the library that we have | It has neither VP8 nor µ-law. |
| WebM | It has neither H.264 nor µ-law. |
| **Matroska, by ebml-go** | All four, in one pass, with sizes that change in the stream. |

A file's gaps are filled with silence, because a tool that decodes to samples closes gaps, and one that starts at the first packet loses the offset. A speaker's codecs are in separate files,
since a player follows one stream of each kind.

A list could read every part's table, which is up to 57,600 for 8 hours. A summary in the head would grow with every guest, in the ledger. Instead every 64th part carries a summary of its mixer's parts,
and a reader leaps over what one covers: 196 reads for 8 hours with two takeovers. A download of 72 MB held 1.7 MB.

## Wrong guesses

- The lab found three H.264 frames in 30 rooms that had their slice and lacked their first SEI. A rule to leave out any frame that might have begun with a lost packet was written, and dropped. It
  cannot tell those from whole frames after a hole, and their pictures are complete.
- "Leftovers are a few percent" holds for synthetic rooms only. The studio's camera sends 30 frames a second and the feed takes 15, so each delta chain is saved whole. Admission now books that, by the client's bitrates. It was not measured.

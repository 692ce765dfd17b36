# Losses of power in a takeover

An independent check of [the deferred writes](../late-commits.md) of the packet log, by someone who did not write them.

**What was asked.** Does all that reached a relay outlive the death of the room's mixer, and then a loss of power of each relay in turn, at any moment of the takeover?

**How.** `TestWhatReachedARelayOutlivesALossOfPowerOfTheMixerAndBothRelaysInTurn` runs both relays in virtual time, on a disk that keeps only what was synced: a file's bytes up to its last sync, and the file only if its folder was synced since.
It draws the commits' lag (0.5 to 3 s), the time to the first loss (0 to 13 s), the time to the second (0 to 11 s), which relay goes first, a successor's one commit, a mute, a sync rate that no video meets, and a further loss of power up to 12 s after the restart.
It demands audio from 250 ms before a relay's death, and video too unless that exceeds the sync rate. Such video is demanded as the lab's `kept` does. The video must reach back to the keyframe before the head's end.

**Result.** Nothing was lost in 900 cases (`-power-losses 900`). `make test` runs 24.

| planted bug | cases of 24 that fail |
|---|---|
| The tail is taken to cover a block for ever. | 1 |
| The tail's folder is not synced. | 12 |
| Rested video is not synced once it is overdue. | 5 |
| A block that is only context is never written. | 0 |

**Not covered.** Syncs here take no time and never fail, so video never rests because the disk is slow. The package's own tests have failed syncs. There is no simulcast, and no mixer's verdict.

**Changed tests.** Those commits changed a helper's signature in two tests, and a stream's name in a third. `fetch_test.go` now lets a restarted store work once before it measures the disk, since the last seconds are at first only in the tail. Its demands are as before. The end-to-end tests also wait for a relay's log to leave its memory before they read a recording, which adds a condition and takes none away. The test subscriber now follows ticks as the real client does.

# An end just after a relay's death loses the half second before it

**Found by** a chance failure of `TestWhatIsSaidWithNoMixerOutlivesTheRelay`.

**How it showed.** The feed lacked the last 520 ms before the only relay's death, where the test allows 500. In 256 more runs on quiet cores, 15 lacked 450 to 550 ms, and the host's track lacked that video too. At a358c6e7 it was 3 of 96.
On busy cores it never showed, in 126 runs. We first suspected a stall of the test's own speakers, but the logs' times ruled that out.

**Cause.** The backlog is mixed at once, so on a quick machine the test ended the room half a second after the death. The feed then closed at the last segment's boundary before the death.
By reading, an end is placed by the relays' last heartbeat, less 300 ms, and nothing shows that the dead process got its later packets before the end.

**Fix.** Most of the loss was [the room's last second](a-rooms-last-second-was-in-no-track.md), which the tracks now have. The rest was what the dead process had taken within 300 ms of the end's position, since the cutoff named only its successor.
A revocation within 400 ms of a primary's dismissal now names that primary too, in the place of the standby, which a failover leaves vacant. That covers a kick or a mute as well.
To prove the order by the successor's registration would have needed a new field in each revocation.

**Cost.** Such a revocation is acknowledged only once its cutoff has passed, about 0.5 s later. One just before the dismissal always was.

**Test.** The test had joined two cases. It now lets the show go on for 2 s, with the same 500 ms, and 192 runs lacked at most 123 ms.
The old case is `TestWhatIsSaidOutlivesTheRelayThoughTheRoomEndsAtOnce`, which was allowed to fail by up to a second. It now demands that the feed lack at most that second, and the feed and the track together at most 500 ms. `TestARevocationJustAfterARelaysRestartKeepsAllThatItsLastProcessTook` shows the cutoff.
An independent reading found the two as strict about what is promised.
It noted that `TestTheLastSecondOutlivesTheOnlyMixerAndRelay` shares the new wait. That one has no backlog, and already waited for four new segments.

**Role.** Control.

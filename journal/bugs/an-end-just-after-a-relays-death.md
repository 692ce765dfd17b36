# An end just after a relay's death loses the half second before it

**Found by** a chance failure of `TestWhatIsSaidWithNoMixerOutlivesTheRelay`. It is open.

**How it showed.** The feed lacked the last 520 ms before the only relay's death, where the test allows 500. In 256 more runs on quiet cores, 15 lacked 450 to 550 ms, and the host's track lacked that video too. At a358c6e7 it was 3 of 96.
On busy cores it never showed, in 126 runs. We first suspected a stall of the test's own speakers, but the logs' times ruled that out.

**Cause.** The backlog is mixed at once, so on a quick machine the test ended the room half a second after the death. The feed then closed at the last segment's boundary before the death.
By reading, an end is placed by the relays' last heartbeat, less 300 ms, and nothing shows that the dead process got its later packets before the end.

**Fix.** None has been tried. All that a process logged precedes its successor's registration, which the ledger could show to precede the end.

**Test.** The test had joined two cases. It now lets the show go on for 2 s, with the same 500 ms, and 192 runs lacked at most 123 ms.
The old case is `TestWhatIsSaidOutlivesTheRelayThoughTheRoomEndsAtOnce`, which may fail by up to a second. An independent reading found the two as strict about what is promised.
It noted that `TestTheLastSecondOutlivesTheOnlyMixerAndRelay` shares the new wait. That one has no backlog, and already waited for four new segments.

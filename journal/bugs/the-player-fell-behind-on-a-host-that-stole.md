# Our player fell over 4 s behind, with no stall, on a host that stole its cores

**Found by** a whole run of CI, in which the host stole up to 69% of the test's cores.

**How it showed.** Both viewers of `TestTheWatchPagePlaysTwoMinutesOnOneMegabitAndThroughAFallFromFive` were up to 4.6 and 4.7 s behind. Neither stalled, and no timer of the test was 100 ms late.
We first read that as a delay that neither won back. But each had played 109.9 s in 110, so it was a passing peak.

**Reproduced** with a real-time spinner on each of three cores, in bursts of under 90 ms. Freezes of whole processes had not shown it. We logged the delay, the feed's own lag, the buffer and the speed twice a second.

**Two causes.**

- Chromium's playback follows its audio output, which loses each period in which it is not served. With 70% stolen, a video that was set to 1.05 times played at about 0.55, and fired no event. The delay grew by 0.5 s each second, with 2 s in the buffer.
- The player kept its cushion behind the feed's live end, wherever that was. So when the mixer was late, it slowed down on purpose. It played at 0.85 times while it was 4.2 s behind and had 2.1 s buffered.

**Fix.** [pace.js](../../web/static/client/player/pace.js) measures the speed that the video achieves, and makes up for the loss while it is behind. On a narrow link it gives up to 0.8 s of its cushion to stay 3.4 s behind capture.
A fast link has no cushion to spare, and is as before.

| half of three cores stolen for 5 s, three times in a run | most behind, on 1 Mbit/s and after the fall |
|---|---|
| before | 8.1 and 8.3 s |
| after | 4.5 and 4.6 s, and 3.6 and 3.7 s |
| after, with 60% stolen four times | 4.9 and 5.4 s |

Other programs kept the machine full in all four runs, and three cores are fewer than the test asks for. In the last, the feed itself was up to 3.5 s late, which no player can hide. That remains [a known issue](../lateness-under-steal.md), and the test accepts it up to the steal that it measures around each late spell.
Under the runner's `-steal 0.7` on three cores, the viewers were then at most 4.9 s behind and stalled once, in spells that each took 2 to 4 s of the cores.

**Not taken.**

- The latest live end of the last seconds, in place of the service's clock. It needs no request, but a feed that jumps after an outage would have kept the player short of buffer.
- A higher speed whenever the player is far behind. Viewers would hear that after every failover, and 1.5 times at a share of 0.55 still loses time.
- Fewer frames from a mixer that is late. That would hold the delay, but the recording would keep the loss.

**Cost.** A player on a narrow link now asks for `clock.json` twice a minute, as the watch page always did.

**Test.** web/test/pace.js, in virtual time.

**Role.** Clients.

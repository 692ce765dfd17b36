# How far behind do viewers play?

**The rule, trade-off 13.** Parts stay at half a second, and the hold-back at 2.2 s. `main.m3u8` has an `EXT-X-START` that aims each player at 2.5 s behind
the present, and never nearer to the playlist's end than three parts. [Our own player](adapting.md) keeps 1.3 s, and slows down when a part is late.

## The problem

hls.js played 3.0 to 3.7 s behind, and the target is 3.0. That is 0.6 s until a part is announced, the hold-back, 0.2 to 0.3 s for the player to begin, and up to 0.5 s
by which the playlist's end was old when it came. The hold-back is also all that hides a pause, and the brief accepts 4 s of delay but no freeze.

## The designs

| | commit | `failover.yaml`: stall; longest gap between announcements; most behind | millicores a room: control, stores, edges |
|---|---|---|---|
| a hold-back of 1.6 s | `95b8d00` | 0; 1,395 ms; 3.0 s | as now: 0.8, 1.5, 1.85 |
| three parts to a segment, and a hold-back of 1.3 s | `b87cb70` | **56 ms**, at the edge's death; 1,290 ms; 2.6 s | 1.0, 1.7, 2.2 |

Each ran once, with 40 rooms and all 2,000 viewers, on four cores. Both runs were valid. A first run of 1.6 s with all 150 rooms on six cores was invalid, as the lab lagged by 225 ms, and it broke
five promises. The costs are from 200 rooms of one speaker with 1,110 viewers, in two runs as now and one with three parts. In `failover.yaml` three parts cost the edges 27% more, and control nothing.

**Shorter parts lose.** They gain about 0.5 s. But they stalled, they take a fifth more of the cores that limit the main job, and every stored feed has two parts, so each reader would need to know both.

**The shorter hold-back passes that scenario, and still loses.** The edge's tests play the lab's viewers through pauses that nothing excuses, such as a slow store's:

| viewers have trouble | at 2.2 s | at 1.6 s |
|---|---|---|
| in a pause | not up to 2.0 s, the longest tried | from 1.7 s |
| in a pause, beside a dead edge | not up to 1.6 s, likewise | from 1.3 s |
| with slow fetches | not up to 980 ms | from 650 ms |

**A third design takes out only what protects nobody.** A viewer who comes late in a part's life is half a second further behind than one who comes early, and the promises
must hold for the early one. A start offset that follows the playlist's age puts all at one place. We first put it in `index.m3u8`, at 2.6 s and then at 2.65 and 2.7. The same three tests
failed each time, though we had expected them to pass: the lab's viewer begins at once, so it ends up nearer to live than any viewer was before.

A browser takes 0.3 s to begin, and so lands at about 2.85 s, where the lab's viewers with the least buffer are (2.75). So the offset is in `main.m3u8` alone. That is also the playlist
that is fetched only once, so no playlist changes its start between reloads in a healthy feed.

**What that costs.** The lab does not use `main.m3u8`, so its runs vouch for `index.m3u8` only. A player that begins faster than hls.js, or whose next playlist has gained a part, has less buffer:
at worst that of the first design, whose run above stands for it. To have the most buffer, play `index.m3u8`.

## The runs

A real room, and Chromium 25 ms each way from the edge, with 50 Mbit/s. Each figure is one start of the player, in seconds behind capture.

| | starts |
|---|---|
| hls.js, with no offset | 3.01 to 3.66, in ten |
| hls.js, with it | 2.58 to 2.99 in nine, and 3.23 in a new browser's first |
| the same, while the machine was very busy | 2.41 to 3.04 in nine, and 4.20 in a new browser's first |
| Shaka, with no offset; with it | 2.40 to 2.89, in four; 1.97 to 2.43, in eight |
| the watch page | 1.9. Through three deaths of the mixer and one of the edge, at most 2.4, with no stall |

**The watch page's first picture**, from the start of navigation in a new browser, over TLS. The page preloads its scripts, and the edge has it preload both playlists.

| from the edge, each way | starts | median | slowest |
|---|---|---|---|
| 25 ms | 20 | 0.60 s | 0.76 s |
| 50 ms | 12 | 0.88 s | 0.98 s |
| the same two, while the machine was very busy | 10 each | 0.94 and 1.18 s | 1.11 and 1.61 s |
| the same two, before the playlists were preloaded | 10 each | 0.65 and 0.94 s | 0.90 and 1.02 s |

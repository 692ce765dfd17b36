# Why did the watch page freeze when its edge died? The browser said that it was offline

**The rule.** The watch page judges the network only by the edges' answers. It had to override `navigator.onLine` for hls.js, which [our own player](our-own-player.md) has since replaced.
When no edge answers it says so and goes on trying, and a replay resumes where it was.

## The problem

`TestThreeBrowsersHostAShowAndAFourthWatches` kills the viewer's edge. On one virtual machine the page then stayed frozen for the test's whole minute, in six runs of seven.
One of the six was at b9da481. The cell's logs showed nothing wrong. Those runs were in a network namespace of their own, to keep their ports apart.

We recorded hls.js's log, each request, and the video's buffer. Both of two such runs failed, and hls.js wrote the same line in each. This is the first, shortened, with times in seconds:

```
25.32  GET index.m3u8?_HLS_msn=31&_HLS_part=0, from edge-0
25.63  A network error (status 0) occurred while loading level
25.63  Waiting for connection (offline)
25.63  levelLoadError, not fatal
27.58  Playback stalling at 30.95, buffered 3.00 to 31.00
```

No request followed. When a request fails while `navigator.onLine` is false, hls.js 1.7.5 skips its retry policy and waits for that to become true. The error is not fatal,
so the page did not start again either. Chromium reports false whenever loopback is the only interface, although the other edge was on loopback and healthy.
So `make run` on a laptop with no network had the same defect.

## The options

Only the last was built.

- **Give the test a network.** The laptop would still freeze.
- **Restart loading on each error that hls.js marks as offline.** That needs a second retry policy, with its own pace, beside the one that the page already has.
- **Hide the flag from hls.js.** One line, and every failure takes the same path.

That has a cost. A viewer who really is offline used to wait silently, and now takes the path for unreachable edges, which drops the player and its buffer.
That path restarted a replay from its beginning, which was a defect for any outage of the edges. It now keeps the position.

## The result

`TestTheWatchPageOutlivesItsEdgesOnAMachineWithNoNetwork` makes the browser report that it is offline, so it shows the defect on any machine.
It fails without the one line, where the page freezes, and without the kept position, where a replay that had reached 5.1 s resumed at 0.

The first test, unchanged and in the same kind of namespace, then passed seven runs of seven. Up to four other cells shared its 8 cores, at a load average of up to 51.
Earlier attempts never reached the fault, because other cells had filled the disk and rooms were refused.

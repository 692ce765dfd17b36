# The changes to two tests that failed by chance

Four tests failed whole runs of the suite, and each hid a bug in the product. Two of the tests changed too. An independent check compared them with 8443550d.
One test had lost a bound, which is back. The other is stricter than it was.

## `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay`

[Its replay now begins](../bugs/a-busy-page-lost-the-last-timed-message.md) at the host's last frame, if that is over a second before the last message. Its waits, its busy 2.5 s and its conditions are the same.

**That had dropped a bound.** The old test failed if the host's tile left the feed more than a second before the last message. With the change, a tile that left at any time would have passed.
The test now fails if the tile leaves more than 1.5 s and one frame before that message. That is what [the lab](../../docs/reference/scenarios.md) excuses at a room's end, so the old second was more than the product promises.
The bound also keeps the last message within the page's busy time.

A client that reads only the browser's active cues passed the old test and the new, once each. So neither is a sure guard of a busy page's messages. `web/test/timeline.js` is that guard.

## `TestASlotsFirstGOPSurvivesReordering`

[Its link was replaced.](../bugs/a-tests-link-lost-and-queued-packets.md) The delay of 100 ms, the first packet's 15 ms, the seed, the three keyframes and the ban on PLIs are the same.

| | 8443550d | now |
|---|---|---|
| Frames are counted | as they enter the link, and after the browser's figures are read | as they leave it, and before |
| Frames that may be missing | 8, of which 3 are in flight at 30 frames a second | 5 |
| Other loss and delay | what the link's socket and timers added by chance | none |

With `parameterLead` set to 0, the new test failed 3 runs of 3, with PLIs in every slot. The loss that the old link added was not the test's subject, but it had shown
[a real bug](../bugs/an-opening-was-resent-before-the-path-was-measured.md) that the new link hides. That bug has a test of its own.

## The relay's wait for its loop

The study that traced the fourth failure proposed two changes: `enforceSeats` waits for a loop that rests, and the flag `reading` goes. [The relay already had both,](../bugs/a-revocation-was-acknowledged-before-its-loop-woke.md) and more.
It also waits for the loop of a room that it has just lost, and the loop reads its clock only after it has counted its mail. The proposal still returned the relay's own error when a loop had stopped. That is needless now, since a loop that has stopped never answers.
`TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording` is judged as it was.

# A backlog sometimes never drained over a narrow link

**Found by** a developer of the mixer, as `TestABacklogDrainsOverANarrowLinkToS3` failed now and then.

**How it showed.** With 10 Mbit/s to S3, a feed was 34 to 54 s behind 70 s after an outage of 15 s. The mixer logged that its packs were void.

**Cause.** As we read it, eight large packs shared the link, and one was overtaken by so long that the stores voided it and those that waited behind it. All were sent again, eight at a time, and met the same end.

**Fix.** After a void a mixer writes one pack at a time, so none is overtaken. It allows one more for each write that takes under a second, or each four that take longer.

**Cost.** Most outages of the stores end with a void, and the next seven packs then start with fewer writes at once. Not measured.

**Test.** `TestAfterAVoidNoPackOvertakesAnother` in the publisher, and the test above.

## It still happened

The test later ended once with a feed "10 s short", which was feared to be a loss. That figure is how far the feed is behind. Void packs are packed again from memory, and in 48 more runs every feed caught up, in 3 to 42 s.
The slowest had five voids: slow writes went on raising the limit until one was overtaken again.

Two rules now hold for a minute after a void. No write starts beside one that has been overtaken and is over 1 s old. And a write of over 1 s whose pack had space left brings the limit back to one, since a second pack at once would carry nothing that this could not.
At 10 Mbit/s the first rule made no difference that 24 runs could show, and it was dropped for a while. At 7 Mbit/s, with all builds at once on four busy cores:

| | runs that caught up in 70 s | how far the others were behind |
|---|---|---|
| neither rule | 0 of 12, and 1 of 6 | 21 to 50 s, and 6 to 49 s |
| the first | 3 of 12, and 2 of 6 | 13 to 42 s, and 5 to 34 s |
| both | 6 of 6, in 39 to 58 s | |

The second rule was not run alone. Its cost, by reasoning: if every write takes seconds, parts wait for one more write during that minute.
The tests are `TestAfterAVoidNoWriteStartsBesideOneThatWasOvertaken` and `TestAfterAVoidSlowWritesOfSmallPacksStayOneAtATime`.

**Role.** Mixer.

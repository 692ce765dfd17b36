# A backlog sometimes never drained over a narrow link

**Found by** a developer of the mixer, as `TestABacklogDrainsOverANarrowLinkToS3` failed now and then.

**How it showed.** With 10 Mbit/s to S3, a feed was 34 to 54 s behind 70 s after an outage of 15 s. The mixer logged that its packs were void.

**Cause.** As we read it, eight large packs shared the link, and one was overtaken by so long that the stores voided it and those that waited behind it. All were sent again, eight at a time, and met the same end.

**Fix.** After a void a mixer writes one pack at a time, so none is overtaken. It allows one more for each write that takes under a second, or each four that take longer.

**Cost.** Most outages of the stores end with a void, and the next seven packs then start with fewer writes at once. Not measured.

**Test.** `TestAfterAVoidNoPackOvertakesAnother` in the publisher, and the test above.

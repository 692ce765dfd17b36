# A burst of timed messages takes a segment over its BANDWIDTH

**Found by** [an independent test of the clients and connectors](../audits/clients-and-connectors.md).

**How it showed.** An application sent 24 messages of 1,000 bytes at once, which its limits allow. A segment of audio had 247 kbit where 158 are declared, and one of video had 594 where 475 are. Five messages a second fitted.

**Cause.** Every rendition carries all the messages that are due, of which a part can have 32. `BANDWIDTH` is fixed when the feed opens, and leaves them no room of their own.

**Not fixed.** These were weighed, and none was built.

| option | what is against it |
|---|---|
| Spread a burst over the next parts. | Each message is promised at its own frame, or in the next part. A burst would be seconds late, and would fill the room's 32 places meanwhile. |
| Declare room for 32 messages in each part. | That is 600 kbit/s more for every rendition of every room, so players on narrow links would give up video that fits. |
| Take the bytes from the video. | The rendition with only audio has none to take them from. |
| Refuse a burst as `rate_limited`. | It would break applications that keep to the documented limits. |

**Test.** `TestASegmentWithABurstOfMessagesStaysWithinItsPeak` in internal/media/real, which is expected to fail. With 32 messages the segment has 310 kbit.

**Role.** Mixer.

# Late simulcast was not exported

**Found by** an independent test of the media path. After a stall and a move, the last 300 ms that the old relay got were in no layer.

**Cause.** A stream that another had replaced, or that had no whole frame yet, was sent to no subscriber. The watermark passed its packets all the same.

**Fix.** Such a stream is passed over only while nothing new comes in it. A subscriber that follows none of its layers starts with all that is unsaved, with or without a keyframe.

**Cost.** A counter for each stream and subscriber.

**Test.** `go test ./internal/relay -run OldRelayLate`.

**Role.** Relay.

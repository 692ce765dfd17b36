# Two causes of lost video were not listed

**Found by** an independent test with other servers' common complaints.

**How it showed.** Datagrams of over 1,500 bytes were dropped, and the room's problem blamed keyframes. Video with no marker bit was in the feed and the track, but no listener got it, and no problem was listed.

**Cause.** The size is checked before a datagram is given to its connection. A relay ends a frame only at a marker, and took the rest for frames that were still arriving.

**Fix.** Each is now the problem `unsupported`, with what to change.

**Not chosen.** Carrying either. A listener's path would not take the larger packets. A relay could set the marker only once the next frame has begun, which delays each picture by one, and RFC 6184 has senders set it.

**Test.** `TestVideoThatCannotBeCarriedIsReportedWithItsCause` in internal/relay.

**Role.** Relay.

# An RTT that a stall had swollen condemned speech after an unmute

**Found by** an independent test of the media path, whose case still lost up to 29 packets after [the first fix](a-slow-round-trip-condemned-held-speech.md).

**Cause.** A packet was dropped at once if its arrival less the RTT was before the unmute. After a stall the last RTT is seconds long, so that dropped speech from seconds after the unmute, before the hold could have it.

**Fix.** A packet that has no bounds, or whose last check waited in a stall, is dropped at once only if even its upper bound precedes the unmute. Otherwise it is held, and it can release others but not discard them. The hold is read again every 50 ms, and not only at each answer.

At first only ICE checks counted as swollen. The lab then lost 3.4 s of a stock client at a standby. Such a client answers no reports there before it moves, so its least RTT was the stall's too.

**Cost.** More muted packets wait in memory, within the same 5 MiB.

**Test.** `go test ./internal/relay -run ThatWaitedInAStall`.

**Role.** Relay.

# Numbers that had run on passed for duplicates

**Found by** an independent test of the media path. A client had one numbering for both connections, and came back to the standby after 34,000 packets. None of its video was forwarded or saved.

**Cause.** A jump of over half the range looks like a step back, to the sender's SRTP as to ours.

**Fix.** After a silence of over 1 s, a packet whose timestamp is nearer to the present than to the last packet's is new, and is numbered in the next cycle. SRTP no longer guesses a negative rollover counter.
"Any later timestamp" would not do: B-frames break that rule, and so does a wrap after 6.6 hours.

**Cost.** Two comparisons for each packet.

**Test.** `go test ./internal/relay -run NumbersRanOn`.

**Role.** Relay.

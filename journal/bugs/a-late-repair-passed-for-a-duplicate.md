# A late repair passed for a duplicate

**Found by** an independent test of the media path. Behind a queue of 1.3 s, 70 retransmitted packets of sound and 41 pictures reached the relay and were saved nowhere.

**Cause.** One list said both what to NACK and what was new, and it forgot a gap after 1 s or 128 gaps. A track's index dropped what was beyond its reach too, on both relays.

**Fix.** A relay's receivers remember the numbers that they have not seen for 30 s, as up to 4,096 runs. A packet beyond the index goes to the log, and to no listener.
A longer patience would have sent NACKs into a link that is already full.

**Cost.** 24 bytes for each gap. A replay between relays may log an old packet twice, which mixers ignore.

**Test.** `go test ./internal/relay -run HoweverLate`.

**Role.** Relay.

# A passing read error lost an outage's speech

**Found by** a review of the design, and shown by an independent test: 4 s of read errors lost 12 s of 24, and no counter rose.

**Cause.** A replay went on without the block, and the offset that followed released it.

**Fix.** The block keeps the offset that it had then. So it stays owed, and is handed in once it can be read. To hold the replay instead would stop the live feed for as long as the disk fails.

**Cost.** That speech is in the tracks, and not in the feed. At first the mark was only in memory, and a restart lost the block. So did a file that could not be read at a start. An empty file beside the segment now says so, and the next process hands in that whole segment, which may put mixed speech in the tracks too.

**Test.** `go test ./internal/relay/packetlog -run 'CouldNot(Be)?Read'`.

**Role.** Relay.

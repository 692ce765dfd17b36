# Only a log line showed that a relay's disk took no speech

**Found by** an independent test of the operator's tools.

**How it showed.** With 900 MB free, `kiteline node list` showed no disk, and no alert fired. After 15 s without mixers and a restart of both relays, that speech was lost.

**Cause.** A relay's heartbeats said nothing of its disk, and its log writes segments only in an outage.

**Fix.** Every 5 s a relay measures its disk, and writes, syncs and removes one byte. It reports the disk as full if its log could not use it, if that fails, or if it takes 20 s. The list and the alerts then show it like any other.
It stays ready: it still serves its speakers, and `kiteline up` would otherwise never start on such a disk.

**Cost.** One sync in 5 s.

**Test.** `TestADiskThatWouldTakeNoSpeechShowsBeforeAnyOutage`.

**Role.** Operation.

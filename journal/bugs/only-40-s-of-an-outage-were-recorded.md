# Of an outage, only the first 40 s were recorded

**Found by** the audit.

**How it showed.** Two stores were paused for 55 s. The speakers talked on, and the recording skipped about 15 s.

**Cause.** The publisher held every uncommitted part in memory, and the aligner all of their input. To bound both, a room stopped cutting at 80 parts. The spool was only a second copy.

**Fix.** A room stops only when 80 of its parts are neither committed nor on the spool's disk. Beyond the first 80, the publisher lets go of a copied part's bytes, and keeps its description.
Seat checks and exits work on descriptions, so they refuse a spilled part as before. The bytes are loaded, by their checksum and from any spool, as the commit draws near.
A successor gets the bytes of the first 80 and the descriptions of the rest, so a takeover does not wait for a long backlog to cross the network. A record's description has its own checksum, so a restart need not read the data.

Other places had relied on the 40 s:

- The aligner kept all uncommitted input. It now keeps 47 s, and a room that must go back further jumps to what it has.
- The seats forgot an exit once another came 80 s later, which refused all parts from before both. They now keep the last 20, however old.
- A mixer that got SIGTERM left after 40 s. It now stays while its backlog grows.
- A spool with a full disk kept everything in memory, also for other mixers. It now refuses them after 40 s, and writes what it holds once there is space.
- A spool could have filled a disk that it shares with a store, which could then never have saved the backlog. It leaves as much as it takes.

A refusal that goes back more than 47 s is [composed again from the relays' archive](a-late-exit-left-a-gap.md).
Keeping the speakers' packets on disk as well would close it, at several times the disk and a second encoding of the whole cut. We have not built that.

**Cost.** An outage takes disk on each node that holds a copy, for as long as it lasts: 10 MB a minute for a standard room on each, and 0.5 KB of memory for each part. A feed is live again only when its backlog is saved, at up to 40 times real time (calculated).
SIGTERM can take as long as an outage. A feed holds while the only nodes that have a spilled part are away. The seats of a room with many exits stay up to 2.4 KB larger. The spool's records changed with format 4.

**Test.** `TestARecordingOutlastsAnOutageOfAnyLength` and `TestALongBacklogOutlivesItsMixerAndItsRoom` in `e2e`, `spill_test.go` in the publisher, and `TestARoomCutsOnWhileItsPartsAreSpooled` in the mixer.

**Role.** Mixer.

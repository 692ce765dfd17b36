// Package format numbers what Kiteline stores, and what its nodes send to each other.
//
// The two have separate numbers, because disks must open in every later build, while
// the wire has to suit only the build before, for the length of an upgrade.
//
// These rules keep every build able to run beside the one before it:
//
//   - Add, and never change or reuse. An older build skips a new field of a JSON record, a new tagged field of a head,
//     or a new kind of track, and drops the field when it rewrites the record. If that does no harm, neither number rises.
//   - If it would lose data or give a wrong answer, raise Version, once for each release, and give the new thing a constant below.
//     Store it only once the ledger has that format. In control, finishUpgrade gives the refusal until then.
//   - A changed message needs a new route, or a higher OwnWire. Serve the old one too, until the next release.
//
// `make upgrade` checks that under load.
package format

import "fmt"

// Version is the format of the disks and the ledger that this binary writes, and the newest that it reads. It refuses
// a higher one, because it could misread that, and then delete or overwrite data that it does not understand.
// A test asks whether it must rise, at each change of a format.
//
//	1  Builds before disks named their cell. Their disks and ledgers are adopted as they are.
//	2  Disks name their cell and format. Packs carry committed heads and records of deletion.
//	3  Revocations with positions, stored answers, proposals in packs, and a checksum in each member's database.
//	4  The time of a room's end in its head, fences in packs, and relays' archives.
//	5  The stores' roster and their record of elapsed time. In S3, the records of void packs.
//	6  A part is a bundle of tracks. Heads have tagged fields, with the length of a part and each source's offset.
//	   Placements list their sources.
//	7  The layout of format 6, with fields that every node must enforce: ladders, layouts, users, backstage and private rooms.
//	8  A store's overflow file. Fields that say who made a key, a token or a restream, and which disk a store has.
//	9  A room's quarantine: its streams in packet logs, and its tracks in bundles and addenda.
//	10 Quorums of two zones. Interim records in a relay's tail.
//	   A commit log for each mixer: its keys, the tenures in heads, and directories in packs.
//
// Each node marks its own disk with the format of the ledger.
const Version = 10

// These are the formats from which a cell may use what an older node would misread.
const (
	// InterimRecords is for a relay's records of the packets that await their verdicts, which an older relay would forward.
	InterimRecords = 10
	// ZoneQuorums is for a store's note that it has audited its packs under the cell's zones. An older node may still
	// acknowledge a pack or a change that is in one zone, and would take a superblock with that note for a damaged one.
	ZoneQuorums = 10
	// APINodes is for control nodes that leave planning and presence to the members, which an older member would not do for them.
	APINodes = 10
	// CommitLogs is for mixers that commit to logs. An older control node would acknowledge a revocation without asking the mixer,
	// and an older edge would refuse a head that names a log.
	CommitLogs = 10
)

// Rolling is the format of the last release, whose cells this binary joins while they run. The ledger keeps that format until every
// node has been upgraded. The nodes of an older cell must all stop, and the first control node to start raises the format at once.
const Rolling = 9

// Check returns an error if version, the format of what, is too new for this binary.
func Check(what string, version int) error {
	if version <= Version {
		return nil
	}
	return fmt.Errorf("%s has format %d, and this binary knows formats up to %d; run a newer kiteline on this node", what, version, Version)
}

// A Wire says which versions of the messages between nodes a build works with.
type Wire struct {
	Version int // its own
	Oldest  int // the oldest of a peer
}

// OwnWire is this binary's. A build that raises Version keeps the one before as Oldest, so that a cell is
// upgraded one node at a time. Builds before 6 refuse every newer peer, so they cannot be among those.
var OwnWire = Wire{Version: 6, Oldest: 6}

// Admit returns an error unless a node with the wire w can work with the named peer. The newer
// of the two knows whether they can, so both ends come to the same answer.
func (w Wire) Admit(name string, peer Wire) error {
	switch {
	case peer.Version < w.Oldest:
		return fmt.Errorf("the peer %s speaks wire %d, and this binary needs at least %d; run a newer kiteline on that node",
			name, peer.Version, w.Oldest)
	case w.Version < peer.Oldest:
		return fmt.Errorf("the peer %s needs at least wire %d, and this binary speaks %d; run a newer kiteline on this node",
			name, peer.Oldest, w.Version)
	}
	return nil
}

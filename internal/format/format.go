// Package format numbers what Kiteline stores, and what its nodes send to each other.
//
// The two have separate numbers, because disks must open in every later build, while
// the wire has to suit only the build before, for the length of an upgrade.
//
// Neither number rises for an additive change: a new field of a JSON record, a new
// tagged field of a head or a bundle, or a new kind of track. An older build skips those.
package format

import "fmt"

// Version is the format of the disks and the ledger that this binary writes, and the newest that it reads. It refuses
// a higher one, because it could misread that, and then delete or overwrite data that it does not understand.
// Raise it with any stored change that an older binary would misread. A test asks, at each change of a format.
//
//	1  Builds before disks named their cell. Their disks and ledgers are adopted as they are.
//	2  Disks name their cell and format. Packs carry committed heads and records of deletion.
//	3  Revocations with positions, stored answers, proposals in packs, and a checksum in each member's database.
//	4  The time of a room's end in its head, fences in packs, and relays' archives.
//	5  The stores' roster and their record of elapsed time. In S3, the records of void packs.
//	6  A part is a bundle of tracks. Heads have tagged fields, with the length of a part and each source's offset.
//	   Placements list their sources.
//
// The first control node to start marks an older ledger with this format, and each node then marks its own disk.
const Version = 6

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

// Package format numbers everything that Kiteline stores, or sends between nodes.
//
// One number covers the disks, the ledger and the mesh. A binary refuses any of
// them that carries a higher number than its own, because it could misread what it
// finds there, and then delete or overwrite data that it does not understand.
package format

import "fmt"

// Version is the format that this binary writes, and the newest that it can read.
// Raise it with any change that an older binary would misread. A test asks, at each change of a format.
//
//	1  Builds before disks were stamped. Their disks and ledgers are adopted as they are.
//	2  Stamps and marks. Packs carry committed heads and records of deletion. Heartbeats
//	   are datagrams, and trunks carry the bounds of each capture time.
//	3  The first control node to start marks an older ledger with this format, and each
//	   node then marks its own disk. What format 2 stored is read as it is. New are:
//	   - the spool in a mixer's folder, and its route between mixers.
//	   - a room's exits with their positions, in its seats and in heartbeats.
//	   - the third protocol of trunks, and the events of a speaker's own switches.
//	   - a checksum in each member's database, placeholders among Raft's voters, the key
//	     `voters`, and the file `pledge` of members and stores.
//	   - a ledger key for each answer to a change, and a tally for each room.
//	   - the time of a room's end and who was there, in its seats, which hold up to 1,000 invitations.
//	   - the list of the rooms that a recovery has ended, for the webhook.
//	   - the ledger's notes of deletions that have begun, a node's request to drain, and the mark on a new secret.
//	   - the ledger's doubt, vouchers and objections, its record of where the packs are, and stamps of control nodes in S3.
//	   - a salt for room ids for each lineage, which stamps also hold, with the number of stores.
//	   - the rooms that a relay shelters in its heartbeat, the speaker in each packet of a slot, tokens in signaling,
//	     the client of an offer, and the numbers of a relay's heartbeats.
//	   - in packs, the head that each commit proposes.
//	   - the registrars in each cell's record, and a mark in their catalogs for each idempotency key of an opening.
//	   - the cell's name and its service's other cells in stamps, and whether it has joined them in its directory.
//	4  What formats 2 and 3 stored is read as it is. New are:
//	   - the time of a drain, in a node's record, and that of a room's end, in its head.
//	   - the eras of registrars, the keys that each holds, and the marks that it has copied to its catalog.
//	   - the ledger's key `in-service`, and the operator's word in an exchange of directories.
//	   - in the spool, a checksum of each description, a route for spilled parts, and copies in the edges' folders.
//	   - in packs, each proposal's cursors and fence; a store's address in its voucher, and the mark of a finished commit.
//	   - the route by which seats are sent to relays and mixers, a revision in heartbeats, and the seat's spell in an offer.
//	   - a filter of the keys that a room's viewers have used, and accounts for each side, with totals. Only the viewers' answers are dropped.
//	   - a relay's ICE checks to its speakers, the client of a change, and an encoder's takeover, in the seats and in offers.
//	   - the fourth protocol of trunks: a mixer's progress, replays in steps, and the standby's copy of the video.
//	   - the ledger's list of the stores' stand-ins.
//	   - the time at which a seat's video was turned off, in the seats and their exits.
//	   - the ledger's list of the bucket's hosts, and the probes by which a node adds its own.
//	   - the session in an answer's digest, the ids of untold rooms beside tombstones, and a count of moves in each cell's record.
//	   - in stamps, the addresses of removed cells, and in packs, the namings of the marks that were copied.
//	   - the version of a cell's own record, in stamps and in a recalled directory, and the time of its last change of state.
//	   - the archives in a relay's folder. A mixer calls safe only what is committed.
//	   - a relay's stranded rooms in its heartbeat, the route on which it says who is connected in a seat, and its claims.
//	   - on trunks, a mark on audio that may be fresher than its stamp.
//	   - in S3, the records of absent packs, and the ledger's lists of the shelves that lack some and of the writers that are not audited.
//	   - whether a control node has a webhook, in its record.
//	   - the route by which a control node is asked for a probe of its bucket.
//	   - the name of a folder's lock, in its stamp.
//	   - in a store's stamp, the name and address of another.
//	   - the route by which a store is asked for some of its shelves.
//	5  What formats 2 to 4 stored is read as it is. New are:
//	   - the ledger's record of the time that the stores have seen pass.
//	   - in the name of an idempotency key's mark, how many removals of cells its plan has outlasted, and those that a cell knows of, in a handover.
//	   - the lineage in a forwarded opening, and whether a registrar's plan is older than its directory.
//	   - in the seats and their exits, a speaker's word that their video has stopped while it is off.
//	   - in S3, the records of void packs, and stamps of stores.
//	   - on trunks, a relay's word that a gap in its replay is a time in which nobody sent, and a mark on an encoder's packets.
//	   - the epoch by which a recovery marks a head as complete, and its lineage beside that head.
//	   - the roster of the stores, in stamps.
const Version = 5

// OldestPeer is the oldest format of a node that this binary works with. The older nodes
// refuse a newer one in any case, so all nodes stop to cross a format.
const OldestPeer = 5

// Check returns an error if version, the format of what, is too new for this binary.
func Check(what string, version int) error {
	if version <= Version {
		return nil
	}
	return fmt.Errorf("%s has format %d, and this binary knows formats up to %d; run a newer kiteline on this node", what, version, Version)
}

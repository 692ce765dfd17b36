package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"strings"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// IdentityKey holds the ledger's [Identity].
const IdentityKey = "identity"

// Identity says whose a ledger is. It is zero for a ledger that no control node has used yet.
type Identity struct {
	// Format is the [format.Version] of the ledger's contents.
	Format int `json:"format"`
	// Cell is drawn at random when the cell first starts. It outlives every secret.
	Cell string `json:"cell"`
	// RecoveryGeneration starts at 1, and rises each time that the ledger is rebuilt from the stores.
	RecoveryGeneration uint64 `json:"lineage"`
}

// NewIdentity returns the identity of a new cell.
func NewIdentity() Identity {
	const cellLength = 12 // 60 bits, in base32
	return Identity{Format: format.Version, Cell: rand.Text()[:cellLength], RecoveryGeneration: 1}
}

// ReadIdentity returns the ledger's identity.
func ReadIdentity(ctx context.Context, kv KV) (Identity, error) {
	e, err := read(ctx, kv, IdentityKey)
	if err != nil {
		return Identity{}, err
	}
	return Decode[Identity](e)
}

// PutIdentity is the step that replaces the ledger's identity. Every running node then restarts, but see [FinishUpgrade].
func PutIdentity(id Identity) Op { return PutJSON(IdentityKey, id) }

// A Superblock is what a node remembers of the ledger that it has obeyed. A node that
// has never joined a cell has no Identity and no HighWaterMark, and matches any ledger that it can read.
type Superblock struct {
	Identity
	Role Role `json:"role"`
	// HoldsLog says that the disk may hold a copy of the ledger: it is a control node's,
	// in a cell that embeds etcd, and that node has not been found to be an API node with no log.
	HoldsLog      bool          `json:"holds_log,omitempty"`
	HighWaterMark HighWaterMark `json:"mark"`
	// Witnessed is another node's high-water mark, of the same timeline, for which a store answers until it next writes its own.
	Witnessed HighWaterMark `json:"witnessed,omitzero"`
	// Name and Storage are from the node's flags. Storage says where the packs are: [OnDisks], or in a bucket. A relay has none.
	Name    string `json:"name,omitempty"`
	Storage string `json:"storage,omitempty"`
	// Salts, Service, and the number and the roster of the cell's stores, are what a recovery must know of a ledger that is lost.
	Service Service `json:"service,omitempty"`
	Salts   Salts   `json:"salts,omitempty"`
	Stores  int     `json:"stores,omitempty"`
	Roster  Roster  `json:"roster,omitempty"`
	// Peer is, in a store's superblock, another store of the cell. In a bucket's it is any store that was up.
	Peer StorePeer `json:"peer,omitzero"`
	// Audited is the zoning under which a store has found, or copied, every pack that belongs on it. See [format.ZoneQuorums].
	Audited Zoning `json:"audited,omitempty"`
	// Renewed is when a store last got a new HighWaterMark. It shows a recovery which disks are older than the rest.
	// Like Audited, it is written only from [format.ZoneQuorums] on.
	Renewed clock.Time `json:"renewed,omitempty"`
	// Zone is from the node's flags. It is only in the copy that a node gives to its peers.
	Zone string `json:"zone,omitempty"`
	// Seal shows which secret the node had. It is only in a bucket's shared superblock, where no handshake shows that.
	Seal string `json:"seal,omitempty"`
}

// Rev returns the latest revision that a ledger must have to match the superblock.
func (s Superblock) Rev() int64 { return max(s.HighWaterMark.Rev, s.Witnessed.Rev) }

// A Roster has a short hash of each store's name. It is empty in an older superblock, and in one that has no space for it.
type Roster string

func rosterEntry(name string) string {
	return fmt.Sprintf("%04x ", uint16(crc32.ChecksumIEEE([]byte(name))))
}

// RosterOf returns the roster of a cell's stores.
func RosterOf(stores []Node) (r Roster) {
	for _, s := range stores {
		r += Roster(rosterEntry(s.Name))
	}
	return r
}

// Excludes reports whether the cell surely had no store of that name.
func (r Roster) Excludes(name string) bool {
	return r != "" && !strings.Contains(string(r), rosterEntry(name))
}

// A StorePeer is what a recovery needs to list a store that does not answer.
type StorePeer struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}

// Check returns the ledger's identity. The error is a [*Mismatch] if the node that
// has this superblock must not obey the ledger.
func (s Superblock) Check(ctx context.Context, kv KV) (Identity, error) {
	found, err := s.inspect(ctx, kv)
	return found.identity, err
}

// An inspection is what [Superblock.Check] found in a ledger.
type inspection struct {
	rev        int64
	identity   Identity
	unverified *Unverified
	storage    string
	salts      Salts
	timeline   Entry
	// unchanged holds for as long as the verdict does.
	unchanged []Compare
}

func (s Superblock) inspect(ctx context.Context, kv KV) (found inspection, err error) {
	gets := []Op{Get(IdentityKey), Get(unverifiedKey), Get(storageKey), Get(roomIDSaltKey), Get(timelineKey)}
	if s.HighWaterMark.Key != "" {
		gets = append(gets, Get(s.HighWaterMark.Key), Get(s.HighWaterMark.EndKey()), Get(cmp.Or(s.Witnessed.Key, s.HighWaterMark.Key)))
	}
	res, err := kv.Do(ctx, Txn{Then: gets})
	if err != nil {
		return inspection{}, fmt.Errorf("read the ledger's identity: %w", err)
	}
	entry := res.Ops[0].Entry()
	found.rev = res.Rev
	if found.identity, err = Decode[Identity](entry); err != nil {
		return inspection{}, err
	}
	if found.unverified, err = Decode[*Unverified](res.Ops[1].Entry()); err != nil {
		return inspection{}, err
	}
	found.storage, found.salts = string(res.Ops[2].Entry().Value), SaltsOf(res.Ops[3].Entry().Value)
	found.timeline = res.Ops[4].Entry()
	if found.unchanged = []Compare{Absent(IdentityKey)}; entry.Rev != 0 {
		found.unchanged[0] = ValueIs(IdentityKey, Equal, entry.Value)
	}
	switch {
	case found.identity.Format > format.Version:
	case s.HighWaterMark.Key == "", s.recoveredInto(found.identity):
		return found, nil
	case s.HighWaterMark.HeldBy(res.Ops[5].Entry(), res.Ops[6].Entry()) && s.Witnessed.HeldBy(res.Ops[7].Entry(), res.Ops[6].Entry()):
		held := s.HighWaterMark.held()
		if end := res.Ops[6].Entry(); end.Rev != 0 {
			held = ValueIs(end.Key, Equal, end.Value)
		}
		found.unchanged = append(found.unchanged, held)
		return found, nil
	}
	return found, &Mismatch{Superblock: s, Ledger: found.identity}
}

// recoveredInto reports whether a ledger was rebuilt by the operator after the node
// last saw it. That excuses a missing high-water mark, except on a disk that holds a log: the log
// may have what the rebuilt ledger lacks, so only the operator may discard it.
func (s Superblock) recoveredInto(ledger Identity) bool {
	return !s.HoldsLog && s.Cell == ledger.Cell && s.RecoveryGeneration < ledger.RecoveryGeneration
}

// NoteHoldsLog sets [Superblock.HoldsLog] in the superblock that the client gives, and by which it verifies a ledger.
func (c *Client) NoteHoldsLog(holds bool) {
	c.fence.mu.Lock()
	defer c.fence.mu.Unlock()
	c.fence.superblock.HoldsLog = holds
}

// A Mismatch is the reason why a node does not obey a ledger.
type Mismatch struct {
	Superblock Superblock
	Ledger     Identity
}

// Error says what is wrong, and what the operator can do about it.
func (m *Mismatch) Error() string {
	const (
		lost = "if they are lost, run `kiteline recover`"
		// A node cannot tell by its own superblock whether the ledger or its disk is the wrong one.
		alone = "; but if the ledger is the right one, the disk is the wrong one, " +
			"so set it aside, and restart its node on its own disk or on an empty folder"
	)
	switch own, ledger := m.Superblock, m.Ledger; {
	case ledger.Format > format.Version:
		return format.Check("the ledger", ledger.Format).Error()
	case ledger.Cell == "":
		return fmt.Sprintf("the ledger is empty, but the disk belongs to cell %s; restart the control nodes on their real disks, or, %s",
			own.Cell, lost)
	case ledger.Cell != own.Cell:
		return fmt.Sprintf("the ledger is of cell %s, but the disk belongs to cell %s; "+
			"check --dir and --join, and that the control nodes have their real disks, or, %s",
			ledger.Cell, own.Cell, lost+alone)
	case ledger.RecoveryGeneration > own.RecoveryGeneration:
		return fmt.Sprintf("the ledger of cell %s was rebuilt by `kiteline recover` after this disk last saw it; "+
			"restart this node on an empty folder", own.Cell)
	default:
		return fmt.Sprintf("the ledger of cell %s has gone backward: it lacks revision %d, "+
			"which the disk has seen; restart the control nodes on their newest disks, or, %s",
			own.Cell, own.Rev(), lost+alone)
	}
}

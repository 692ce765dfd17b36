package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestWhichLedgersASuperblockMatches(t *testing.T) {
	ours := ledger.Identity{Format: format.Version, Cell: "ours", RecoveryGeneration: 2}
	with := func(change func(*ledger.Identity)) ledger.Identity { id := ours; change(&id); return id }
	theirs := with(func(id *ledger.Identity) { id.Cell = "theirs" })
	recovered := with(func(id *ledger.Identity) { id.RecoveryGeneration++ })
	unrecovered := with(func(id *ledger.Identity) { id.RecoveryGeneration-- })
	newer := with(func(id *ledger.Identity) { id.Format++ })

	// A high-water mark that the ledger holds is at revision 2, so one at revision 3 is ahead of it.
	store := func(rev int64) ledger.Superblock {
		return ledger.Superblock{Identity: ours, Role: ledger.Store, HighWaterMark: ledger.HighWaterMark{Key: "marks/a", Rev: rev}}
	}
	member := func(rev int64) ledger.Superblock { s := store(rev); s.HoldsLog = true; return s }
	for name, tc := range map[string]struct {
		superblock ledger.Superblock
		ledger     ledger.Identity
		refusal    string
	}{
		"a new disk":                          {ledger.Superblock{}, theirs, ""},
		"a disk that is current":              {store(2), ours, ""},
		"a disk that came back old":           {store(1), ours, ""},
		"a ledger that came back old":         {store(3), ours, "has gone backward"},
		"another cell":                        {store(3), theirs, "the ledger is of cell theirs"},
		"an empty ledger":                     {store(3), ledger.Identity{}, "the ledger is empty"},
		"a recovered ledger":                  {store(3), recovered, ""},
		"a ledger from before a recovery":     {store(3), unrecovered, "has gone backward"},
		"a member that took part in recovery": {member(2), recovered, ""},
		"a member whose log may have more":    {member(3), recovered, "on an empty folder"},
		"a newer format":                      {store(2), newer, "run a newer kiteline"},
		"a newer format, and a new disk":      {ledger.Superblock{}, newer, "run a newer kiteline"},
	} {
		kv := memory.New()
		write(t, kv, ledger.Put("marks/a", nil), ledger.PutIdentity(tc.ledger))
		_, err := tc.superblock.Check(t.Context(), kv)
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%s: want %q, got %v", name, tc.refusal, err)
		}
	}
}

func bind(t *testing.T, node *ledger.Client) {
	t.Helper()
	eventually(t, "the node is bound", func() bool { return node.Bind(t.Context()) == nil })
}

// To a bound client, a ledger that has lost its high-water mark looks like one that was restored
// from a backup and has long since passed its old revisions.
func TestABoundClientNeitherReadsNorWritesALedgerThatLacksItsMark(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Superblock.Role = ledger.Control
	node := dial(t, cfg)
	bind(t, node)
	if rev := write(t, node, ledger.Put("k/a", nil)); node.Superblock().HighWaterMark.Rev != rev {
		t.Errorf("a write at revision %d leaves the high-water mark at %+v", rev, node.Superblock().HighWaterMark)
	}

	mark := node.Superblock().HighWaterMark.Key
	write(t, operator, ledger.Delete(mark))
	var watched atomic.Bool
	go node.Watch(t.Context(), "k/", func(ledger.Update) { watched.Store(true) })
	for _, txn := range []ledger.Txn{
		{Then: []ledger.Op{ledger.Get("k/a")}},
		{If: []ledger.Compare{ledger.Absent("k/a")}, Else: []ledger.Op{ledger.Put("k/b", nil)}},
	} {
		_, err := node.Do(t.Context(), txn)
		if _, ok := errors.AsType[*ledger.Mismatch](err); !ok {
			t.Errorf("%+v gives %v", txn, err)
		}
	}
	res, err := operator.Do(t.Context(), ledger.Txn{If: []ledger.Compare{ledger.Absent("k/b"), ledger.Absent(mark)}})
	if must(t, err); !res.OK || watched.Load() {
		t.Errorf("the node has written (%v) or watched (%v)", !res.OK, watched.Load())
	}

	write(t, operator, ledger.Put(mark, nil))
	eventually(t, "the node follows its own ledger again", watched.Load)

	recovered := node.Superblock().Identity
	recovered.RecoveryGeneration++
	write(t, operator, ledger.PutIdentity(recovered))
	if _, err := node.RenewSuperblock(t.Context()); err == nil {
		t.Error("the node has written to a ledger with a new identity")
	}
	<-node.Replaced()
}

func TestAControlNodeMarksAnOlderLedgerWithItsFormat(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, old := dial(t, cfg), ledger.Identity{Format: format.Rolling - 1, Cell: "ours", RecoveryGeneration: 2}
	cfg.Superblock = ledger.Superblock{Identity: old, Role: ledger.Store}
	cfg.Superblock.HighWaterMark = ledger.HighWaterMark{
		Key: "marks/a", Rev: write(t, operator, ledger.Put("marks/a", nil), ledger.PutIdentity(old)),
	}
	store := dial(t, cfg)
	if err := store.Bind(t.Context()); err == nil || !strings.Contains(err.Error(), "stop all nodes") {
		t.Errorf("on a ledger that older control nodes may be writing, a store gets %v", err)
	}
	cfg.Superblock.Role = ledger.Control
	want := ledger.Identity{Format: format.Version, Cell: old.Cell, RecoveryGeneration: old.RecoveryGeneration}
	for _, node := range []*ledger.Client{dial(t, cfg), store} {
		bind(t, node)
		if got, err := ledger.ReadIdentity(t.Context(), node); err != nil || got != want || node.Superblock().Identity != want {
			t.Errorf("the ledger has %+v (%v) and the superblock %+v, want %+v", got, err, node.Superblock().Identity, want)
		}
	}
}

// A ledger that has just been recovered has had no registration, and has the salts of its rooms.
func TestAnUpgradeKeepsTheSaltsOfALedgerThatNoNodeHasJoined(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, salt := dial(t, cfg), bytes.Repeat([]byte{7}, 32)
	write(t, operator, ledger.PutIdentity(ledger.Identity{Format: format.Rolling - 1, Cell: "ours", RecoveryGeneration: 2}))
	if _, err := ledger.RoomIDSalts(t.Context(), operator, salt); err != nil {
		t.Fatal(err)
	}
	cfg.Superblock.Role = ledger.Control
	control := dial(t, cfg)
	bind(t, control)
	if salts := control.Superblock().Salts.Each(); !slices.ContainsFunc(salts, func(s []byte) bool { return bytes.Equal(s, salt) }) {
		t.Errorf("the ledger's salts are %x, without %x", salts, salt)
	}
}

func TestASuperblockKeepsASaltThatARecoveredLedgerLacks(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, ours, lost := dial(t, cfg), bytes.Repeat([]byte{7}, 32), bytes.Repeat([]byte{8}, 32)
	write(t, operator, ledger.PutIdentity(ledger.Identity{Format: format.Version, Cell: "ours", RecoveryGeneration: 3}))
	_, err := ledger.RoomIDSalts(t.Context(), operator, ours)
	must(t, err)
	cfg.Superblock = ledger.Superblock{
		Identity: ledger.Identity{Format: format.Version, Cell: "ours", RecoveryGeneration: 2}, Role: ledger.Store, Salts: ledger.SaltsOf(lost),
	}
	store := dial(t, cfg)
	bind(t, store)
	if got := store.Superblock().Salts; got != ledger.SaltsOf(slices.Concat(ours, lost)) {
		t.Errorf("the superblock has the salts %x", got.Each())
	}
}

func countKeys(t *testing.T, kv ledger.KV, prefix string) int {
	t.Helper()
	res, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetPrefix(prefix)}})
	must(t, err)
	return len(res.Ops[0].Entries)
}

func TestRebootsAndNewFoldersAddNoKeys(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	start := func(name string, superblock ledger.Superblock) ledger.Superblock {
		cfg.Node, cfg.Superblock = name, superblock
		node := dial(t, cfg)
		defer node.Close()
		bind(t, node)
		return node.Superblock()
	}
	kept := ledger.Superblock{Role: ledger.Control}
	for i := range 20 {
		kept = start("control", kept)
		start("control", ledger.Superblock{Role: ledger.Control})
		start(fmt.Sprint("edge-", i), ledger.Superblock{Role: ledger.Edge})
	}
	if marks := countKeys(t, operator, ledger.HighWaterMarksPrefix); marks != 2 {
		t.Errorf("40 starts of a control node, and 20 edges, have left %d high-water marks", marks)
	}
}

func TestEachEndedTimelineIsOneKeyThatHoldsItsMarksExactly(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	var nodes []*ledger.Client
	for _, role := range []ledger.Role{ledger.Control, ledger.Store, ledger.Mixer} {
		cfg.Node, cfg.Superblock.Role = string(role), role
		nodes = append(nodes, dial(t, cfg))
		bind(t, nodes[len(nodes)-1])
	}
	const verifications = 2
	var saved []ledger.Superblock
	for range verifications {
		for _, node := range nodes {
			saved = append(saved, node.Superblock())
		}
		_, err := operator.Do(t.Context(), ledger.MarkUnverified())
		must(t, err)
		for _, node := range nodes {
			eventually(t, "a running node follows", func() bool { _, err := node.RenewSuperblock(t.Context()); return err == nil })
		}
	}
	marks, ends := countKeys(t, operator, ledger.HighWaterMarksPrefix), countKeys(t, operator, "timeline-ends/")
	if marks != 3 || ends != verifications {
		t.Errorf("three nodes and %d verifications have left %d high-water marks and %d ends", verifications, marks, ends)
	}
	for _, superblock := range saved {
		if _, err := superblock.Check(t.Context(), operator); err != nil {
			t.Errorf("an old disk of the %s is told: %v", superblock.Role, err)
		}
		superblock.HighWaterMark.Rev++ // The mixer wrote last.
		if _, err := superblock.Check(t.Context(), operator); superblock.Role == ledger.Mixer && !ledger.Refused(err) {
			t.Errorf("a disk that has seen one write more is told: %v", err)
		}
	}
}

// The ledger is a copy that lacks a node's last writes, and the node is started on a folder as old as that.
func TestAnOldFolderRenewsNoMarkInARestoredLedger(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Node, cfg.Superblock.Role = "control", ledger.Control
	first := dial(t, cfg)
	bind(t, first)
	cfg.Superblock = first.Superblock()
	first.Close()
	latest := cfg.Superblock
	latest.HighWaterMark.Rev++

	_, err := operator.Do(t.Context(), ledger.MarkUnverified())
	must(t, err)
	bind(t, dial(t, cfg))
	if _, err := latest.Check(t.Context(), operator); !ledger.Refused(err) {
		t.Errorf("the node's latest folder says of the copy: %v", err)
	}
}

// A ledger that has lost a control node's last write still holds the older high-water mark of a store that has witnessed that write.
func TestAStoreRefusesALedgerThatLacksTheMarkItHasWitnessed(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Superblock.Role = ledger.Control
	control := dial(t, cfg)
	bind(t, control)
	cfg.Superblock.Role = ledger.Store
	store := dial(t, cfg)
	bind(t, store)
	witness := func() bool {
		write(t, control, ledger.Put("k/kick", nil))
		return store.Witness(control.Superblock().Identity, control.Superblock().HighWaterMark)
	}
	eventually(t, "the store witnesses", func() bool { _, err := store.RenewSuperblock(t.Context()); return err == nil && witness() })
	if store.Witness(ledger.NewIdentity(), control.Superblock().HighWaterMark) ||
		store.Witness(control.Superblock().Identity, ledger.HighWaterMark{Key: "marks/other/a", Rev: 1}) {
		t.Error("the store witnesses a high-water mark of another cell or timeline")
	}
	if superblock, err := store.RenewSuperblock(t.Context()); err != nil || superblock.Witnessed != (ledger.HighWaterMark{}) ||
		superblock.HighWaterMark.Rev < control.Superblock().HighWaterMark.Rev {
		t.Errorf("after its own write the store has the superblock %+v, %v", superblock, err)
	}

	witnessed, saved := witness(), store.Superblock()
	write(t, operator, ledger.Delete(control.Superblock().HighWaterMark.Key))
	_, afterRestart := saved.Check(t.Context(), operator)
	_, running := store.RenewSuperblock(t.Context())
	if !witnessed || !ledger.Refused(afterRestart) || !ledger.Refused(running) {
		t.Errorf("witnessed: %v; the saved superblock says %v, and the running store %v", witnessed, afterRestart, running)
	}
	if store.Witness(control.Superblock().Identity, control.Superblock().HighWaterMark) {
		t.Error("the store witnesses though it has checked a ledger since its last write, and may have verified that")
	}
}

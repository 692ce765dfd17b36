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

func TestWhichLedgersAStampMatches(t *testing.T) {
	ours := ledger.Identity{Format: format.Version, Cell: "ours", Lineage: 2}
	with := func(change func(*ledger.Identity)) ledger.Identity { id := ours; change(&id); return id }
	theirs := with(func(id *ledger.Identity) { id.Cell = "theirs" })
	recovered := with(func(id *ledger.Identity) { id.Lineage++ })
	unrecovered := with(func(id *ledger.Identity) { id.Lineage-- })
	newer := with(func(id *ledger.Identity) { id.Format++ })

	// A mark that the ledger holds is at revision 2, so one at revision 3 is ahead of it.
	store := func(rev int64) ledger.Stamp {
		return ledger.Stamp{Identity: ours, Role: ledger.Store, Mark: ledger.Mark{Key: "marks/a", Rev: rev}}
	}
	member := func(rev int64) ledger.Stamp { s := store(rev); s.HoldsLog = true; return s }
	for name, tc := range map[string]struct {
		stamp   ledger.Stamp
		ledger  ledger.Identity
		refusal string
	}{
		"a new disk":                          {ledger.Stamp{}, theirs, ""},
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
		"a newer format, and a new disk":      {ledger.Stamp{}, newer, "run a newer kiteline"},
	} {
		kv := memory.New()
		write(t, kv, ledger.Put("marks/a", nil), ledger.PutIdentity(tc.ledger))
		_, err := tc.stamp.Check(t.Context(), kv)
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%s: want %q, got %v", name, tc.refusal, err)
		}
	}
}

func bind(t *testing.T, node *ledger.Client) {
	t.Helper()
	eventually(t, "the node is bound", func() bool { return node.Bind(t.Context()) == nil })
}

// To a bound client, a ledger that has lost its mark looks like one that was restored
// from a backup and has long since passed its old revisions.
func TestABoundClientNeitherReadsNorWritesALedgerThatLacksItsMark(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Stamp.Role = ledger.Control
	node := dial(t, cfg)
	bind(t, node)
	if rev := write(t, node, ledger.Put("k/a", nil)); node.Stamp().Mark.Rev != rev {
		t.Errorf("a write at revision %d leaves the mark at %+v", rev, node.Stamp().Mark)
	}

	mark := node.Stamp().Mark.Key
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

	recovered := node.Stamp().Identity
	recovered.Lineage++
	write(t, operator, ledger.PutIdentity(recovered))
	if _, err := node.RenewStamp(t.Context()); err == nil {
		t.Error("the node has written to a ledger with a new identity")
	}
	<-node.Replaced()
}

func TestAControlNodeMarksAnOlderLedgerWithItsFormat(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, old := dial(t, cfg), ledger.Identity{Format: format.Version - 1, Cell: "ours", Lineage: 2}
	cfg.Stamp = ledger.Stamp{Identity: old, Role: ledger.Store}
	cfg.Stamp.Mark = ledger.Mark{Key: "marks/a", Rev: write(t, operator, ledger.Put("marks/a", nil), ledger.PutIdentity(old))}
	store := dial(t, cfg)
	if store.Bind(t.Context()) == nil {
		t.Error("a store obeys a ledger that older control nodes may be writing")
	}
	cfg.Stamp.Role = ledger.Control
	want := ledger.Identity{Format: format.Version, Cell: old.Cell, Lineage: old.Lineage}
	for _, node := range []*ledger.Client{dial(t, cfg), store} {
		bind(t, node)
		if got, err := ledger.ReadIdentity(t.Context(), node); err != nil || got != want || node.Stamp().Identity != want {
			t.Errorf("the ledger has %+v (%v) and the stamp %+v, want %+v", got, err, node.Stamp().Identity, want)
		}
	}
}

// A ledger that has just been recovered has had no registration, and has the salts of its rooms.
func TestAnUpgradeKeepsTheSaltsOfALedgerThatNoNodeHasJoined(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, salt := dial(t, cfg), bytes.Repeat([]byte{7}, 32)
	write(t, operator, ledger.PutIdentity(ledger.Identity{Format: format.Version - 1, Cell: "ours", Lineage: 2}))
	if _, err := ledger.RoomIDSalts(t.Context(), operator, salt); err != nil {
		t.Fatal(err)
	}
	cfg.Stamp.Role = ledger.Control
	control := dial(t, cfg)
	bind(t, control)
	if salts := control.Stamp().Salts.Each(); !slices.ContainsFunc(salts, func(s []byte) bool { return bytes.Equal(s, salt) }) {
		t.Errorf("the ledger's salts are %x, without %x", salts, salt)
	}
}

func TestAStampKeepsASaltThatARecoveredLedgerLacks(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator, ours, lost := dial(t, cfg), bytes.Repeat([]byte{7}, 32), bytes.Repeat([]byte{8}, 32)
	write(t, operator, ledger.PutIdentity(ledger.Identity{Format: format.Version, Cell: "ours", Lineage: 3}))
	_, err := ledger.RoomIDSalts(t.Context(), operator, ours)
	must(t, err)
	cfg.Stamp = ledger.Stamp{Identity: ledger.Identity{Format: format.Version, Cell: "ours", Lineage: 2}, Role: ledger.Store, Salts: ledger.SaltsOf(lost)}
	store := dial(t, cfg)
	bind(t, store)
	if got := store.Stamp().Salts; got != ledger.SaltsOf(slices.Concat(ours, lost)) {
		t.Errorf("the stamp has the salts %x", got.Each())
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
	start := func(name string, stamp ledger.Stamp) ledger.Stamp {
		cfg.Node, cfg.Stamp = name, stamp
		node := dial(t, cfg)
		defer node.Close()
		bind(t, node)
		return node.Stamp()
	}
	kept := ledger.Stamp{Role: ledger.Control}
	for i := range 20 {
		kept = start("control", kept)
		start("control", ledger.Stamp{Role: ledger.Control})
		start(fmt.Sprint("edge-", i), ledger.Stamp{Role: ledger.Edge})
	}
	if marks := countKeys(t, operator, ledger.MarksPrefix); marks != 2 {
		t.Errorf("40 starts of a control node, and 20 edges, have left %d marks", marks)
	}
}

func TestEachEndedTimelineIsOneKeyThatHoldsItsMarksExactly(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	var nodes []*ledger.Client
	for _, role := range []ledger.Role{ledger.Control, ledger.Store, ledger.Mixer} {
		cfg.Node, cfg.Stamp.Role = string(role), role
		nodes = append(nodes, dial(t, cfg))
		bind(t, nodes[len(nodes)-1])
	}
	const doubts = 2
	var saved []ledger.Stamp
	for range doubts {
		for _, node := range nodes {
			saved = append(saved, node.Stamp())
		}
		_, err := operator.Do(t.Context(), ledger.RaiseDoubt())
		must(t, err)
		for _, node := range nodes {
			eventually(t, "a running node follows", func() bool { _, err := node.RenewStamp(t.Context()); return err == nil })
		}
	}
	if marks, ends := countKeys(t, operator, ledger.MarksPrefix), countKeys(t, operator, "timeline-ends/"); marks != 3 || ends != doubts {
		t.Errorf("three nodes and %d doubts have left %d marks and %d ends", doubts, marks, ends)
	}
	for _, stamp := range saved {
		if _, err := stamp.Check(t.Context(), operator); err != nil {
			t.Errorf("an old disk of the %s is told: %v", stamp.Role, err)
		}
		stamp.Mark.Rev++ // The mixer wrote last.
		if _, err := stamp.Check(t.Context(), operator); stamp.Role == ledger.Mixer && !ledger.Refused(err) {
			t.Errorf("a disk that has seen one write more is told: %v", err)
		}
	}
}

// The ledger is a copy that lacks a node's last writes, and the node is started on a folder as old as that.
func TestAnOldFolderRenewsNoMarkInARestoredLedger(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Node, cfg.Stamp.Role = "control", ledger.Control
	first := dial(t, cfg)
	bind(t, first)
	cfg.Stamp = first.Stamp()
	first.Close()
	latest := cfg.Stamp
	latest.Mark.Rev++

	_, err := operator.Do(t.Context(), ledger.RaiseDoubt())
	must(t, err)
	bind(t, dial(t, cfg))
	if _, err := latest.Check(t.Context(), operator); !ledger.Refused(err) {
		t.Errorf("the node's latest folder says of the copy: %v", err)
	}
}

// A ledger that has lost a control node's last write still holds the older mark of a store that has witnessed that write.
func TestAStoreRefusesALedgerThatLacksTheMarkItHasWitnessed(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	cfg.Stamp.Role = ledger.Control
	control := dial(t, cfg)
	bind(t, control)
	cfg.Stamp.Role = ledger.Store
	store := dial(t, cfg)
	bind(t, store)
	witness := func() bool {
		write(t, control, ledger.Put("k/kick", nil))
		return store.Witness(control.Stamp().Identity, control.Stamp().Mark)
	}
	eventually(t, "the store witnesses", func() bool { _, err := store.RenewStamp(t.Context()); return err == nil && witness() })
	if store.Witness(ledger.NewIdentity(), control.Stamp().Mark) || store.Witness(control.Stamp().Identity, ledger.Mark{Key: "marks/other/a", Rev: 1}) {
		t.Error("the store witnesses a mark of another cell or timeline")
	}
	if stamp, err := store.RenewStamp(t.Context()); err != nil || stamp.Witnessed != (ledger.Mark{}) || stamp.Mark.Rev < control.Stamp().Mark.Rev {
		t.Errorf("after its own write the store has the stamp %+v, %v", stamp, err)
	}

	witnessed, saved := witness(), store.Stamp()
	write(t, operator, ledger.Delete(control.Stamp().Mark.Key))
	_, afterRestart := saved.Check(t.Context(), operator)
	_, running := store.RenewStamp(t.Context())
	if !witnessed || !ledger.Refused(afterRestart) || !ledger.Refused(running) {
		t.Errorf("witnessed: %v; the saved stamp says %v, and the running store %v", witnessed, afterRestart, running)
	}
	if store.Witness(control.Stamp().Identity, control.Stamp().Mark) {
		t.Error("the store witnesses though it has checked a ledger since its last write, and may have vouched for that")
	}
}

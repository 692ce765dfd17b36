package federation

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func alone(id, name string, named int64) ledger.Directory {
	return ledger.Directory{Self: id}.With(ledger.Cell{ID: id, Name: name, State: ledger.CellActive, Named: named})
}

// meet is one exchange that a begins.
func meet(a, b *ledger.Directory) (refusal error) {
	*b, refusal = accept(*b, *a)
	if _, listed := b.ByID(a.Self); listed {
		*a, _ = accept(*a, *b)
	}
	return refusal
}

func set(d *ledger.Directory, id string, state ledger.CellState) {
	c, _ := d.ByID(id)
	c.State, c.Version = state, c.Version+1
	*d = d.With(c)
}

func TestASecondCellOfOneNameIsRefusedOrLosesIt(t *testing.T) {
	a, b, first, second := alone("A", "a", 1), alone("B", "b", 1), alone("1", "c", 3), alone("2", "c", 4)
	_ = meet(&b, &a)
	_ = meet(&first, &a)
	if older := alone("0", "c", 2); meet(&older, &a) == nil || len(older.Cells) != 1 || len(a.Cells) != 3 {
		t.Errorf("a cell took a member's name: %+v", a)
	}
	// b is behind a partition, and knows of no c.
	_ = meet(&second, &b)
	_ = meet(&a, &b)
	_ = meet(&second, &b)
	if holder, _ := b.Named("c"); holder.ID != "1" || second.IsMember("2") || len(second.Members()) != 1 {
		t.Errorf("after the partition, %s holds the name, and the other sees %+v", holder.ID, second.Members())
	}
}

func TestARemovedCellRemovesNobody(t *testing.T) {
	a, b := alone("A", "a", 1), alone("B", "b", 1)
	c := alone("C", "c", 1)
	_, _, _ = meet(&b, &a), meet(&c, &a), meet(&b, &a)
	set(&a, "B", ledger.CellRemoved)
	set(&b, "C", ledger.CellRemoved)
	set(&b, "B", ledger.CellDraining)
	if meet(&b, &a) == nil || !a.IsMember("C") || b.Own().State != ledger.CellRemoved {
		t.Errorf("a has %+v, and b has %+v", a.Cells, b.Cells)
	}
}

// Cells join, change their states and remove each other while any two may or may not meet.
func TestDirectoriesConvergeAfterAnyPartition(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		cells := []*ledger.Directory{new(alone("0", "n0", 0))}
		for step := range 60 {
			d, other := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			switch dice := random.IntN(20); {
			case !d.IsMember(d.Self):
			case dice < 3:
				if joiner := new(alone(fmt.Sprint(step+1), fmt.Sprint("n", random.IntN(12)), int64(step+1))); meet(joiner, d) == nil {
					cells = append(cells, joiner)
				}
			case dice < 8:
				set(d, d.Self, []ledger.CellState{ledger.CellActive, ledger.CellDraining}[dice%2])
			case dice == 8 && d != other && d.IsMember(other.Self):
				set(d, other.Self, ledger.CellRemoved)
			case d != other && d.IsMember(other.Self):
				_ = meet(d, other)
			}
		}
		polls := func(d, other *ledger.Directory) bool {
			return d != other && d.IsMember(d.Self) && d.IsMember(other.Self)
		}
		for range cells {
			for _, d := range cells {
				for _, other := range cells {
					if polls(d, other) {
						_ = meet(d, other)
					}
				}
			}
		}
		for _, d := range cells {
			for _, other := range cells {
				if polls(d, other) && !reflect.DeepEqual(d.Cells, other.Cells) {
					t.Fatalf("seed %d: cell %s has\n%+v\nand its member %s has\n%+v", seed, d.Self, d.Cells, other.Self, other.Cells)
				}
			}
		}
	}
}

// copyIsBelieved has a copy of a cell offer its addresses to another cell.
func copyIsBelieved(t *testing.T, originalDown bool) bool {
	s := newTestService(t, 2)
	s.cells["c1"].down = originalDown
	s.connect()
	here := s.cells["c0"]
	here.config.Mirror = ledger.NewMirror()
	_, err := ledger.UpdateDirectory(t.Context(), here.config.Ledger,
		func(ledger.Directory) (ledger.Directory, error) { return here.Directory(), nil })
	if err != nil {
		t.Fatal(err)
	}
	copied := s.cells["c1"].Directory()
	own := copied.Own()
	own.Control, own.Version = []ledger.Endpoint{{Addr: "copy"}}, own.Version+1
	reply, _ := here.serveExchange(t.Context(), exchangeRequest{Directory: copied.With(own), From: "copy"})
	c, _ := reply.Directory.ByID("c1")
	return hasControl(c, "copy")
}

func TestACopyOfACellDoesNotDisplaceIt(t *testing.T) {
	if copyIsBelieved(t, false) {
		t.Error("the directory has the copy's addresses")
	}
}

func TestACopyOfAnUnreachableCellDoesNotDisplaceIt(t *testing.T) {
	if copyIsBelieved(t, true) {
		t.Error("the directory has the copy's addresses")
	}
}

// movedTo returns d after its cell has got another address.
func movedTo(d ledger.Directory, addr string) ledger.Directory {
	own := d.Own()
	own.Control, own.Version = []ledger.Endpoint{{Addr: addr}}, own.Version+1
	return d.With(own)
}

func TestANewCellDoesNotCarryACopysAddressesIntoTheService(t *testing.T) {
	for _, joinsFirst := range []bool{false, true} {
		a, b, joiner := movedTo(alone("A", "a", 1), "a"), movedTo(alone("B", "b", 2), "b"), movedTo(alone("N", "n", 3), "n")
		_ = meet(&b, &a)
		copied := movedTo(b, "copy")
		if joinsFirst { // It has both as --peer, and reads the copy's answer first.
			a, _ = accept(a, joiner)
		}
		joiner = joiner.Merge(copied.Cells...) // as from a copy that does not check itself
		refusal := meet(&joiner, &a)
		if c, _ := a.ByID("B"); hasControl(c, "copy") || !joinsFirst && refusal == nil {
			t.Errorf("the service has cell b at %v, and answers the new cell with %v", c.Control, refusal)
		}
	}
}

func TestAMoveThatTheOperatorHasVouchedForSpreads(t *testing.T) {
	a, b, c := movedTo(alone("A", "a", 1), "a"), movedTo(alone("B", "b", 2), "b"), movedTo(alone("C", "c", 3), "c")
	_, _ = meet(&b, &a), meet(&c, &a)
	b = withMove(movedTo(b, "new"))
	_, _ = meet(&a, &b), meet(&c, &a)
	if moved, _ := c.ByID("B"); !hasControl(moved, "new") {
		t.Errorf("a third cell has it at %v", moved.Control)
	}
}

// The new cell has a member and a copy of another as --peer, and reads the copy's answer first.
func TestANewCellDoesNotTakeACopyForTheMember(t *testing.T) {
	a, b, joiner := movedTo(alone("A", "a", 1), "a"), movedTo(alone("B", "b", 2), "b"), movedTo(alone("N", "n", 3), "n")
	_ = meet(&b, &a)
	copied := movedTo(b, "copy")
	a, _ = accept(a, joiner)
	_, _, _ = meet(&joiner, &copied), meet(&joiner, &a), meet(&b, &a)
	_ = meet(&b, &joiner)
	if c, _ := joiner.ByID("B"); hasControl(c, "copy") {
		t.Errorf("after it has met both members, the new cell has cell b at %v", c.Control)
	}
}

func TestACopyMeetsNoNewCellUntilTheOperatorHasVouchedForIt(t *testing.T) {
	a, b := movedTo(alone("A", "a", 1), "a"), movedTo(alone("B", "b", 2), "b")
	_ = meet(&b, &a)
	beside := b.Own()
	beside.Control = append([]ledger.Endpoint{{Addr: "copy"}}, beside.Control...)
	recalled := ledger.Service("").Recall("B", b)
	for name, copied := range map[string]ledger.Directory{
		"moved": movedTo(b, "copy"), "with a further node": b.With(beside), "recovered": movedTo(recalled, "copy"),
	} {
		joiner := movedTo(alone("N", "n", 3), "n")
		if meet(&joiner, &copied) == nil || meet(&copied, &joiner) == nil || len(joiner.Cells) > 1 || len(copied.Cells) > 2 {
			t.Errorf("%s: the copy has %+v, and the new cell %+v", name, copied.Cells, joiner.Cells)
		}
	}
	moved, joiner := withMove(movedTo(b, "new")), movedTo(alone("N", "n", 3), "n")
	_ = meet(&a, &moved)
	if err := meet(&joiner, &moved); err != nil || len(joiner.Members()) != 3 {
		t.Errorf("after `cell add`, the new cell gets %v and has %+v", err, joiner.Cells)
	}
}

// install makes d a cell's directory. None of the cell's nodes has registered.
func install(t *testing.T, c *testCell, d ledger.Directory) {
	_, err := ledger.UpdateDirectory(t.Context(), c.config.Ledger, func(ledger.Directory) (ledger.Directory, error) { return d, nil })
	if err != nil {
		t.Fatal(err)
	}
	v := newView(d)
	close(v.replaced) // No watch follows the ledger.
	c.view.Store(v)
	c.config.Mirror, c.config.Addr = ledger.NewMirror(), c.record.ID
}

func TestTwoRecoveredCellsKeepEachOthersAddresses(t *testing.T) {
	for _, pair := range [][2]string{{"c0", "c1"}, {"c1", "c0"}} {
		s := newTestService(t, 2)
		early, late := s.cells["c0"], s.cells["c1"]
		install(t, early, movedTo(ledger.Service("").Recall("c0", early.Directory()), "c0"))
		install(t, late, ledger.Service("").Recall("c1", late.Directory()))
		_, _ = s.cells[pair[0]].exchange(t.Context(), pair[1], false)
		d, err := ledger.ReadDirectory(t.Context(), early.config.Ledger)
		if c, _ := d.ByID("c1"); err != nil || !hasControl(c, "c1") {
			t.Errorf("after %s has called, the cell that is still starting is known at %v (%v)", pair[0], c.Control, err)
		}
	}
}

func TestAChangeAfterARecoveryOutranksThoseBeforeIt(t *testing.T) {
	c := newTestService(t, 1).cells["c0"]
	d := c.Directory()
	d.RecalledVersion = 7
	install(t, c, d)
	_, err := c.Amend(t.Context(), "c0", func(_ ledger.Directory, c *ledger.Cell) error {
		c.State = ledger.CellDraining
		return nil
	})
	drained, _ := ledger.ReadDirectory(t.Context(), c.config.Ledger)
	if err != nil || max(drained.Own().Version, drained.RecalledVersion) <= 7 || drained.Own().Stated <= d.Own().Stated {
		t.Errorf("the drain leaves %+v (%v)", drained, err)
	}
}

// Cell B is drained after its backup, while C is away. It is restored, and meets C first.
func TestARestoredCellOutrunsNoLaterDrain(t *testing.T) {
	for writes := range 6 {
		for _, order := range []string{"AB BA BC", "BA AB BC", "AC CB BA", "CA AB BC"} {
			a, b, c := alone("A", "a", 1), alone("B", "b", 2), alone("C", "c", 3)
			set(&b, "B", ledger.CellActive)
			_, _, _ = meet(&b, &a), meet(&c, &a), meet(&b, &a)
			backup, drained := b, b.Own()
			drained.State, drained.Stated, drained.Version = ledger.CellDraining, 1, drained.Version+2
			a, b = a.With(drained), ledger.Service("").Recall("B", backup)
			_ = meet(&b, &c)
			for range writes { // as for each edge that is added
				set(&b, "B", ledger.CellActive)
			}
			_ = meet(&b, &c)
			cells := map[byte]*ledger.Directory{'A': &a, 'B': &b, 'C': &c}
			for pair := range strings.FieldsSeq(order + " AB BC") {
				_ = meet(cells[pair[0]], cells[pair[1]])
			}
			if own := b.Own(); own.State != ledger.CellDraining || !reflect.DeepEqual(a.Cells, b.Cells) || !reflect.DeepEqual(c.Cells, b.Cells) {
				t.Errorf("after %d writes and the meetings %s, the cells have\n%+v\n%+v\n%+v", writes, order, a.Cells, b.Cells, c.Cells)
			}
		}
	}
}

// Cells are drained, get new nodes and lose their ledgers, while any two may or may not meet. One keeps its ledger.
func TestNoRecoveredCellEndsInAnEpochOfItsLostLedger(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		type cell struct {
			ledger.Directory
			generation uint64
			// served has the epochs of its ledger, and lost those of its earlier ones.
			served, lost []ledger.KeyEpoch
		}
		var cells []*cell
		write := func(c *cell) {
			if c.Directory = (&Federation{generation: c.generation}).withGeneration(c.Directory); isShared(c.Directory) {
				c.served = append(c.served, c.KeyEpoch())
			}
		}
		exchange := func(a, b *cell) {
			for _, pair := range [][2]*cell{{b, a}, {a, b}} {
				pair[0].Directory, _ = accept(pair[0].Directory, pair[1].Directory)
				write(pair[0])
			}
		}
		heal := func() {
			for range 6 {
				for _, a := range cells {
					for _, b := range cells {
						exchange(a, b)
					}
				}
			}
		}
		for i := range 3 + int(seed%3) {
			cells = append(cells, &cell{Directory: alone(fmt.Sprint(i), fmt.Sprint("c", i), int64(i)), generation: 1})
		}
		heal()
		keeper := cells[random.IntN(len(cells))]
		for step := range 60 {
			c, other := cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]
			switch own, dice := c.Own(), random.IntN(12); {
			case dice == 0 && c != keeper:
				c.Directory, c.generation = ledger.Service("").Recall(c.Self, c.Directory), 1e9+uint64(1000*step+random.IntN(1000))
				c.lost, c.served = append(c.lost, c.served...), nil
			case dice < 3 && !c.Recalled:
				own.State = []ledger.CellState{ledger.CellActive, ledger.CellDraining}[dice%2]
				own.Stated, own.Version = int64(step+1), own.Version+1
				c.Directory = c.With(own)
				write(c)
			case dice < 6 && !c.Recalled:
				own.Version += 3
				c.Directory = c.With(own)
			case c != other:
				exchange(c, other)
			}
		}
		heal()
		for _, c := range cells {
			if !reflect.DeepEqual(c.Cells, keeper.Cells) {
				t.Fatalf("seed %d: cell %s has\n%+v\nand cell %s has\n%+v", seed, c.Self, c.Cells, keeper.Self, keeper.Cells)
			}
			if slices.Contains(c.lost, c.KeyEpoch()) || c.Own().RecoveryGeneration != c.generation {
				t.Fatalf("seed %d: cell %s has lost the plans and refusals of its epoch, and has the record %+v", seed, c.Self, c.Own())
			}
		}
	}
}

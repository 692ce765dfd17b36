package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// While the stores are down, a change is acknowledged once most of the cell's stand-ins have stamped past it. A copy of the ledger
// cannot show that an outage came after it, so every cold start must hear enough of the stand-ins that the copy names.

// standInsKey holds the [StandIns]. It is absent until the cell has had a room, and after a recovery.
const standInsKey = "stand-ins"

// maxStandIns is odd, so that a change and a cold start can each do without two.
const maxStandIns = 5

// StandIns names the relays, mixers and edges that stamp changes in place of the stores.
type StandIns struct {
	Names []string `json:"names"`
	// Settled says that no copy of the ledger that names other stand-ins, or none, can pass any more.
	// Until then a change also needs most of Former, or the stores if there were none.
	Settled bool     `json:"settled,omitempty"`
	Former  []string `json:"former,omitempty"`

	rev int64
}

// Majority returns how many of some stand-ins must stamp a change.
func Majority(names []string) int { return len(names)/2 + 1 }

// ReadStandIns returns the cell's stand-ins.
func ReadStandIns(ctx context.Context, kv KV) (s StandIns, _ error) {
	e, err := read(ctx, kv, standInsKey)
	if err == nil {
		s, err = Decode[StandIns](e)
	}
	s.rev = e.Rev
	return s, err
}

// KeepStandIns takes one step toward stand-ins that are among the nodes that are up. stamped reports
// whether the stores, or else most of some nodes, have stamped past all that the ledger did before its call.
func KeepStandIns(ctx context.Context, kv KV, nodes []Node, stamped func(standIns []string) bool) error {
	s, err := ReadStandIns(ctx, kv)
	next := StandIns{Names: chooseStandIns(nodes), Former: s.Names}
	switch {
	case err != nil:
		return err
	case s.rev != 0 && !s.Settled:
		if next = (StandIns{Names: s.Names, Settled: true}); !stamped(s.Former) {
			return nil
		}
	case len(next.Names) == 0 || slices.Equal(next.Names, s.Names):
		return nil
	case s.rev == 0:
		if hasRooms, err := HasRooms(ctx, kv); !hasRooms {
			return err
		}
	}
	if _, err := kv.Do(ctx, Txn{If: []Compare{Unchanged(standInsKey, s.rev)}, Then: []Op{PutJSON(standInsKey, next)}}); err != nil {
		return fmt.Errorf("name the stores' stand-ins: %w", err)
	}
	return nil
}

// chooseStandIns spreads them over the roles and the zones, so that a cell starts when one of either has lost its folders.
// An edge's folder is little more than a cache, so edges are never a majority.
func chooseStandIns(nodes []Node) (names []string) {
	left := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role == Control || n.Role == Store || n.State == Down || n.Drain })
	ofRole, inZone := map[Role]int{}, map[string]int{}
	var edges []string
	for len(left) > 0 && len(names)+len(edges) < maxStandIns {
		n := slices.MinFunc(left, func(a, b Node) int { return cmp.Compare(ofRole[a.Role]+inZone[a.Zone], ofRole[b.Role]+inZone[b.Zone]) })
		if n.Role == Edge {
			edges = append(edges, n.Name)
		} else {
			names = append(names, n.Name)
		}
		ofRole[n.Role]++
		inZone[n.Zone]++
		left = slices.DeleteFunc(left, func(other Node) bool { return other.Name == n.Name })
	}
	return slices.Sorted(slices.Values(append(names, edges[:min(len(edges), len(names))]...)))
}

// DismissStandIns is the operator's word that the ledger is no old copy. The stores must still vouch for it.
func DismissStandIns(ctx context.Context, kv KV) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Delete(standInsKey)}}); err != nil {
		return fmt.Errorf("vouch for the ledger: %w", err)
	}
	return nil
}

// awaitStandIns returns nil if so many stand-ins are witnesses that one of them has each change that the stores missed.
func (h hearing) awaitStandIns() *Doubt {
	var silent, blank []string
	for _, name := range h.standIns.Names {
		if v, spoke := h.vouchers[name]; !spoke {
			silent = append(silent, name)
		} else if !v.Witness {
			blank = append(blank, name)
		}
	}
	const (
		copies = "the ledger has started from its disks, which may be old copies, and "
		advice = "if the control disks are the latest, say so with `kiteline recover --vouch`; if they were restored, empty them and run `kiteline recover`"
	)
	switch majority := Majority(h.standIns.Names); {
	case len(silent)+len(blank) < majority:
		return nil
	case len(blank) < majority:
		return &Doubt{Why: fmt.Sprintf("%swaits for %s to vouch for it; start them, or, %s", copies, strings.Join(silent, ", "), advice)}
	}
	return &Doubt{Why: fmt.Sprintf("%s%s cannot vouch for it from empty folders; %s", copies, strings.Join(blank, ", "), advice), Disputed: true}
}

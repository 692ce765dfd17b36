package ledger

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
)

// While the stores are down, a change is acknowledged once most of the cell's stand-ins have stamped past it. A copy of the ledger
// cannot show that an outage came after it, so every cold start must hear enough of the stand-ins that the copy names.

// standInsKey holds the [StandIns]. It is absent until the cell [NeedsStandIns], and after a recovery.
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

// NeedsStandIns reports whether the cell has had a room, or is in a service of several. Any other is still being set up,
// and its cold starts should not wait for folders that may be thrown away.
func NeedsStandIns(ctx context.Context, kv KV) (bool, error) {
	if e, err := read(ctx, kv, inServiceKey); err != nil || e.Rev != 0 {
		return e.Rev != 0, err
	}
	return HasRooms(ctx, kv)
}

// KeepStandIns takes one step toward stand-ins that are among the nodes that are up. stamped reports
// whether the stores, or else most of some nodes, have stamped past all that the ledger did before its call.
// running reports that of the nodes alone: a restored ledger lists nodes as up that have never obeyed it, and could not vouch for it.
func KeepStandIns(ctx context.Context, kv KV, nodes []Node, stamped, running func(standIns []string) bool) error {
	s, err := ReadStandIns(ctx, kv)
	next := StandIns{Names: chooseStandIns(nodes), Former: s.Names}
	switch {
	case err != nil:
		return err
	case s.rev != 0 && !s.Settled:
		if next = (StandIns{Names: s.Names, Settled: true}); !stamped(s.Former) {
			return nil
		}
	case len(next.Names) == 0 || slices.Equal(next.Names, s.Names) || narrows(nodes, s.Names, next.Names):
		return nil
	case s.rev == 0:
		if needed, err := NeedsStandIns(ctx, kv); !needed {
			return err
		}
	}
	if !next.Settled && !running(next.Names) {
		return nil
	}
	if _, err := kv.Do(ctx, Txn{If: []Compare{Unchanged(standInsKey, s.rev)}, Then: []Op{PutJSON(standInsKey, next)}}); err != nil {
		return fmt.Errorf("name the stores' stand-ins: %w", err)
	}
	return nil
}

// A domain names the nodes that may be lost together with one.
type domain func(Node) string

// domains are the role, the zone and the machine.
var domains = []domain{
	func(n Node) string { return string(n.Role) },
	func(n Node) string { return n.Zone },
	func(n Node) string { host, _, _ := net.SplitHostPort(n.Addr); return host },
}

// most returns how many of some nodes can be lost together.
func (d domain) most(nodes []Node) (most int) {
	counts := map[string]int{}
	for _, n := range nodes {
		counts[d(n)]++
		most = max(most, counts[d(n)])
	}
	return most
}

// chooseStandIns returns as many as it can with no majority in one role, zone or machine, so that a cell starts
// when one of those is lost. An edge's folder is little more than a cache, so edges alone will not do.
func chooseStandIns(nodes []Node) (names []string) {
	up := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role == Control || n.Role == Store || n.State == Down || n.Drain })
	if !slices.ContainsFunc(up, func(n Node) bool { return n.Role != Edge }) {
		return nil
	}
	candidates := spread(up, 2*maxStandIns)
	spanned := slices.DeleteFunc(slices.Clone(domains), func(d domain) bool { return d.most(candidates) == len(candidates) })
	var chosen []Node
	for kept := len(spanned); chosen == nil; kept-- { // Zones and machines that cross may not both be had.
		for size := maxStandIns; chosen == nil && size > 0; size-- {
			chosen = complete(nil, candidates, size, spanned[:kept])
		}
	}
	for _, n := range chosen {
		names = append(names, n.Name)
	}
	return slices.Sorted(slices.Values(names))
}

// spread takes up to limit nodes from left, each of which has the least in common with those before it.
func spread(left []Node, limit int) (taken []Node) {
	shared := func(n Node) (count int) {
		for _, other := range taken {
			for _, d := range domains {
				if d(n) == d(other) {
					count++
				}
			}
		}
		return count
	}
	for len(left) > 0 && len(taken) < limit {
		n := slices.MinFunc(left, func(a, b Node) int { return cmp.Compare(shared(a), shared(b)) })
		taken, left = append(taken, n), slices.DeleteFunc(left, func(other Node) bool { return other.Name == n.Name })
	}
	return taken
}

// complete adds the earliest candidates that make size nodes with at most half in any one domain. It returns nil if none do.
func complete(chosen, candidates []Node, size int, limited []domain) []Node {
	if slices.ContainsFunc(limited, func(d domain) bool { return d.most(chosen) > size/2 }) {
		return nil
	}
	if len(chosen) == size {
		return chosen
	}
	for i, n := range candidates {
		if all := complete(append(slices.Clip(chosen), n), candidates[i+1:], size, limited); all != nil {
			return all
		}
	}
	return nil
}

// narrows reports whether one loss could take most of the next stand-ins, and not most of the present ones. A cell that is
// stopped node by node would otherwise depend on its last. Stand-ins of whom one has been removed are never kept.
func narrows(nodes []Node, present, next []string) bool {
	named := func(names []string) []Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !slices.Contains(names, n.Name) })
	}
	before, after := named(present), named(next)
	return len(before) > 0 && len(before) == len(present) && slices.ContainsFunc(domains, func(d domain) bool {
		return d.most(before) < Majority(present) && d.most(after) >= Majority(next)
	})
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

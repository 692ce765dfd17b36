package ledger

import (
	"context"
	"log/slog"
	"slices"
)

// MembersKey holds the [Members] of an embedded ledger. An etcd that the operator runs has none.
const MembersKey = "members"

// Members lists the control nodes that hold the ledger, each by the address of its mesh port.
//
// The operator asks for a change by setting Joining, Leaving or both. The ledger's leader
// makes the change in Addrs when that is safe, and clears them.
type Members struct {
	// Cluster is drawn at random when an empty ledger is bootstrapped, and never changes.
	// Only lists with the same Cluster can be compared by Version.
	Cluster string `json:"cluster"`
	// Version grows with every write of the record.
	Version uint64 `json:"version"`
	// Addrs is sorted. Only these members ever vote, and a cold start waits for all of them.
	Addrs   []string `json:"addrs"`
	Joining string   `json:"joining,omitempty"`
	Leaving string   `json:"leaving,omitempty"`
	// Rev is the revision of the record, to compare when changing it.
	Rev int64 `json:"-"`
}

// Has reports whether addr is a member.
func (m Members) Has(addr string) bool { return slices.Contains(m.Addrs, addr) }

// Majority is the least number of members that must vote for the ledger to serve.
func (m Members) Majority() int { return len(m.Addrs)/2 + 1 }

// WithJoining returns the members' addresses, and that of the node that is joining them.
func (m Members) WithJoining() []string {
	if m.Joining == "" {
		return m.Addrs
	}
	return append(slices.Clone(m.Addrs), m.Joining)
}

// Changed returns the record as it will be when the change that was asked for is complete.
func (m Members) Changed() Members {
	m.Addrs = slices.DeleteFunc(slices.Sorted(slices.Values(m.WithJoining())), func(addr string) bool { return addr == m.Leaving })
	m.Joining, m.Leaving = "", ""
	return m
}

// DecodeMembers returns the record that an entry of [MembersKey] holds.
func DecodeMembers(e Entry) (Members, error) {
	m, err := Decode[Members](e)
	m.Rev = e.Rev
	return m, err
}

// SetMembers is the transaction that writes m as the next version of the record, unless
// the record has changed since m was read.
func SetMembers(m Members) Txn {
	m.Version++
	return Txn{If: []Compare{Unchanged(MembersKey, m.Rev)}, Then: []Op{PutJSON(MembersKey, m)}}
}

// WatchMembers calls apply with the record and with each later version of it, until ctx is done.
func WatchMembers(ctx context.Context, w Watcher, apply func(Members)) {
	w.Watch(ctx, MembersKey, func(u Update) {
		for _, e := range u.Events {
			if e.Key != MembersKey || e.Deleted {
				continue
			}
			if m, err := DecodeMembers(e.Entry); err != nil {
				slog.Error("ignoring the ledger's member list", "err", err)
			} else {
				apply(m)
			}
		}
	})
}

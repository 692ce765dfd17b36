// Package ledger owns all that a cell keeps in etcd: its nodes, each room's
// seats and placement, and the heads of the feeds.
//
// Every write is a transaction that compares what it relies on, so safety
// rests on no clock, lease or failure detector. Transactions are plain data,
// and the typed operations are functions over [KV] with no goroutines or timers
// of their own: they run the same against etcd, in memory, and in the
// simulation.
package ledger

import (
	"context"
	"errors"
	"slices"
)

// KV runs transactions, strictly serializably.
type KV interface {
	// Do runs t at most once. An error means that the outcome is unknown: t may
	// have been applied, or may yet be, even after later calls. A caller that
	// tries again must make sure, by its compares, that only one try can apply.
	Do(ctx context.Context, t Txn) (Result, error)
}

// MaxOps bounds a transaction as etcd's default settings do: its longest list
// and the longest list of a transaction nested in it may hold this many in all.
const MaxOps = 128

// MaxBytes bounds the [Txn.Size] of a transaction that writes, as etcd's default settings do.
const MaxBytes = 1536 << 10

// ErrInvalid says that a transaction is too large or malformed, or has read a value that cannot
// be decoded. It has changed nothing, and would fail in the same way again.
var ErrInvalid = errors.New("the ledger cannot serve this transaction")

// fenceOps is how many of MaxOps a bound [Client] takes for its fence.
const fenceOps = 4

// Txn runs Then if every compare holds, and Else otherwise, at one revision.
//
// All compares, the nested ones too, see the ledger as it was before the
// transaction, while a read sees the writes that precede it. No key may be put
// twice, or both put and deleted, except in the two branches of one Txn.
type Txn struct {
	If   []Compare
	Then []Op
	Else []Op
}

// Writes reports whether either branch could change the ledger.
func (t Txn) Writes() bool {
	for _, ops := range [][]Op{t.Then, t.Else} {
		for _, op := range ops {
			if op.Kind == OpPut || op.Kind == OpDelete || op.Kind == OpTxn && op.Txn.Writes() {
				return true
			}
		}
	}
	return false
}

// Size returns about how many bytes t takes on its way to etcd.
func (t Txn) Size() (n int) {
	const framing = 16
	for _, c := range t.If {
		n += framing + len(c.Key) + len(c.Value)
	}
	for _, op := range slices.Concat(t.Then, t.Else) {
		if n += framing + len(op.Key) + len(op.End) + len(op.Value); op.Txn != nil {
			n += op.Txn.Size()
		}
	}
	return n
}

// Compare is a condition on one key. It tests the key's value if Value is not
// nil, and otherwise the revision of its last write, which is 0 for an absent
// key. No test of a value holds for an absent key.
type Compare struct {
	Key   string
	Is    Relation
	Rev   int64
	Value []byte
}

// Relation is how the stored side of a [Compare] must relate to the given one.
// Values are ordered as bytes.
type Relation uint8

// The relations.
const (
	Equal Relation = iota
	Less
	Greater
)

// Unchanged holds if key was last written at rev, or is absent and rev is 0.
func Unchanged(key string, rev int64) Compare { return Compare{Key: key, Rev: rev} }

// NotSince holds if key is absent, or was last written at rev or before.
func NotSince(key string, rev int64) Compare { return Compare{Key: key, Is: Less, Rev: rev + 1} }

// Absent holds if key does not exist.
func Absent(key string) Compare { return Unchanged(key, 0) }

// Present holds if key exists.
func Present(key string) Compare { return Compare{Key: key, Is: Greater} }

// ValueIs holds if key exists and its value stands in that relation to value.
func ValueIs(key string, is Relation, value []byte) Compare {
	return Compare{Key: key, Is: is, Value: append([]byte{}, value...)}
}

// Op is one step of a transaction.
type Op struct {
	Kind  OpKind
	Key   string
	End   string // If set, a get or a delete covers the keys in [Key, End).
	Limit int    // If set, the most entries that a get returns.
	Value []byte
	Txn   *Txn
}

// OpKind says what an [Op] does.
type OpKind uint8

// The kinds of Op.
const (
	OpGet OpKind = iota
	OpPut
	OpDelete
	OpTxn
)

// Get reads one key.
func Get(key string) Op { return Op{Kind: OpGet, Key: key} }

// GetRange reads the keys in [from, to) in order: all, or the first limit.
func GetRange(from, to string, limit int) Op {
	return Op{Kind: OpGet, Key: from, End: to, Limit: limit}
}

// GetPrefix reads every key that starts with prefix, in order.
func GetPrefix(prefix string) Op { return GetRange(prefix, PrefixEnd(prefix), 0) }

// Put writes one key.
func Put(key string, value []byte) Op { return Op{Kind: OpPut, Key: key, Value: value} }

// Delete removes one key.
func Delete(key string) Op { return Op{Kind: OpDelete, Key: key} }

// DeleteRange removes the keys in [from, to).
func DeleteRange(from, to string) Op { return Op{Kind: OpDelete, Key: from, End: to} }

// Nest makes t a step of another transaction, in which it succeeds or fails alone.
func Nest(t Txn) Op { return Op{Kind: OpTxn, Txn: &t} }

// PrefixEnd returns the first key after all that start with prefix, which must
// end in a printable character.
func PrefixEnd(prefix string) string {
	end := []byte(prefix)
	end[len(end)-1]++
	return string(end)
}

// Result is the outcome of a transaction, or of one of its steps.
type Result struct {
	// Rev is the ledger's revision after the whole transaction, and so the
	// revision of every key that it wrote. It is set at every level.
	Rev int64
	// OK says, for a transaction, that its compares held and Then was run.
	OK bool
	// Ops holds, for a transaction, a result for each step of the branch it ran.
	Ops []Result
	// Entries holds what a get found.
	Entries []Entry
	// Omitted is how many more entries a get would have found without its limit.
	Omitted int
}

// Entry returns what a get of one key found. Its Rev is 0 if the key is absent.
func (r Result) Entry() Entry {
	if len(r.Entries) == 0 {
		return Entry{}
	}
	return r.Entries[0]
}

// Entry is a key, its value, and the revision of its last write.
type Entry struct {
	Key   string
	Value []byte
	Rev   int64
}

// Watcher follows the keys under a prefix.
type Watcher interface {
	// Watch calls apply with a snapshot of the keys under prefix and then with
	// their changes, in order and one call at a time, until ctx is done. It
	// outlasts every failure, if need be by starting over with a snapshot.
	Watch(ctx context.Context, prefix string, apply func(Update))
}

// Update brings a watcher's view up to revision Rev. It never splits a
// transaction.
type Update struct {
	Rev int64
	// Snapshot says that Events lists every key, and that all others are gone.
	Snapshot bool
	Events   []Event
}

// Event is one write or deletion of a key.
type Event struct {
	Entry
	Deleted bool
}

// Ledger is a [KV] that can be watched: a [Client], or its twin in memory.
type Ledger interface {
	KV
	Watcher
}

// Package memory is a ledger held in memory, for tests and the simulation. One
// suite holds it to the behaviour of the real client against real etcd, down to
// the transactions that etcd rejects.
package memory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
)

// Ledger implements [ledger.Ledger]. It is safe for concurrent use, and never
// forgets its history.
type Ledger struct {
	mu       sync.Mutex
	rev      int64
	entries  []ledger.Entry // Ordered by key.
	history  []ledger.Event // Ordered by revision.
	advanced chan struct{}  // Closed and replaced whenever rev grows.
}

// New returns an empty ledger. Like a new etcd, it is at revision 1.
func New() *Ledger { return &Ledger{rev: 1, advanced: make(chan struct{})} }

// Do implements [ledger.KV].
func (l *Ledger) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if err := ctx.Err(); err != nil {
		return ledger.Result{}, err
	}
	if _, err := check(t, ledger.MaxOps); err != nil {
		return ledger.Result{}, fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	if size := t.Size(); size > ledger.MaxBytes {
		return ledger.Result{}, fmt.Errorf("%w: it has %d bytes", ledger.ErrInvalid, size)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.history)
	res := l.decide(t)
	l.run(t, &res)
	if len(l.history) > before {
		l.rev++
		close(l.advanced)
		l.advanced = make(chan struct{})
	}
	stamp(&res, l.rev)
	return res, nil
}

// decide settles which branch t and each transaction nested in it will take,
// before anything is written.
func (l *Ledger) decide(t ledger.Txn) ledger.Result {
	res := ledger.Result{OK: !slices.ContainsFunc(t.If, l.fails)}
	for _, op := range branch(t, res.OK) {
		var step ledger.Result
		if op.Kind == ledger.OpTxn {
			step = l.decide(*op.Txn)
		}
		res.Ops = append(res.Ops, step)
	}
	return res
}

func branch(t ledger.Txn, ok bool) []ledger.Op {
	if ok {
		return t.Then
	}
	return t.Else
}

func (l *Ledger) fails(c ledger.Compare) bool {
	var e ledger.Entry
	if i, ok := l.find(c.Key); ok {
		e = l.entries[i]
	}
	order := cmp.Compare(e.Rev, c.Rev)
	if c.Value != nil {
		if e.Rev == 0 {
			return true
		}
		order = bytes.Compare(e.Value, c.Value)
	}
	return order != [...]int{ledger.Equal: 0, ledger.Less: -1, ledger.Greater: 1}[c.Is]
}

// run carries out the branches that decide chose.
func (l *Ledger) run(t ledger.Txn, res *ledger.Result) {
	for i, op := range branch(t, res.OK) {
		from, to := l.span(op)
		switch op.Kind {
		case ledger.OpGet:
			if op.Limit > 0 && to > from+op.Limit {
				to, res.Ops[i].Omitted = from+op.Limit, to-from-op.Limit
			}
			for _, e := range l.entries[from:to] {
				e.Value = bytes.Clone(e.Value)
				res.Ops[i].Entries = append(res.Ops[i].Entries, e)
			}
		case ledger.OpPut:
			e := ledger.Entry{Key: op.Key, Value: bytes.Clone(op.Value), Rev: l.rev + 1}
			l.entries = slices.Replace(l.entries, from, to, e)
			l.history = append(l.history, ledger.Event{Entry: e})
		case ledger.OpDelete:
			for _, e := range l.entries[from:to] {
				l.history = append(l.history, ledger.Event{Entry: ledger.Entry{Key: e.Key, Rev: l.rev + 1}, Deleted: true})
			}
			l.entries = slices.Delete(l.entries, from, to)
		case ledger.OpTxn:
			l.run(*op.Txn, &res.Ops[i])
		}
	}
}

func stamp(res *ledger.Result, rev int64) {
	res.Rev = rev
	for i := range res.Ops {
		stamp(&res.Ops[i], rev)
	}
}

func (l *Ledger) find(key string) (int, bool) {
	return slices.BinarySearchFunc(l.entries, key, func(e ledger.Entry, key string) int { return strings.Compare(e.Key, key) })
}

// span returns the bounds of the entries that op covers.
func (l *Ledger) span(op ledger.Op) (from, to int) {
	from, _ = l.find(op.Key)
	to, _ = l.find(end(op))
	return from, max(from, to)
}

// end returns the first key after those that op covers.
func end(op ledger.Op) string { return cmp.Or(op.End, op.Key+"\x00") }

// Since returns the update that brings a watcher of prefix from rev to the
// present: a snapshot if rev is 0. It lets a caller watch without a goroutine.
func (l *Ledger) Since(prefix string, rev int64) ledger.Update {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := ledger.Update{Rev: l.rev, Snapshot: rev == 0}
	if u.Snapshot {
		from, to := l.span(ledger.GetPrefix(prefix))
		for _, e := range l.entries[from:to] {
			u.Events = append(u.Events, ledger.Event{Entry: e})
		}
		return u
	}
	first, _ := slices.BinarySearchFunc(l.history, rev+1, func(e ledger.Event, rev int64) int { return cmp.Compare(e.Rev, rev) })
	for _, e := range l.history[first:] {
		if strings.HasPrefix(e.Key, prefix) {
			u.Events = append(u.Events, e)
		}
	}
	return u
}

// Watch implements [ledger.Watcher].
func (l *Ledger) Watch(ctx context.Context, prefix string, apply func(ledger.Update)) {
	for rev := int64(0); ctx.Err() == nil; {
		l.mu.Lock()
		advanced := l.advanced
		l.mu.Unlock()
		if u := l.Since(prefix, rev); u.Snapshot || len(u.Events) > 0 {
			apply(u)
			rev = u.Rev
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// Hint implements [ledger.Hinter].
func (l *Ledger) Hint(key string, changed func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go l.Watch(ctx, key, func(u ledger.Update) {
		if u.Snapshot || slices.ContainsFunc(u.Events, func(e ledger.Event) bool { return e.Key == key }) {
			changed()
		}
	})
	return stop
}

// check applies etcd's rules on a transaction's size and on keys written twice.
// It returns the puts and deletes that t may carry out.
func check(t ledger.Txn, budget int) ([]ledger.Op, error) {
	longest := max(len(t.If), len(t.Then), len(t.Else))
	if longest > budget {
		return nil, fmt.Errorf("too many operations: %d where %d are left", longest, budget)
	}
	var all []ledger.Op
	for _, ops := range [][]ledger.Op{t.Then, t.Else} {
		var writes []ledger.Op
		for _, op := range ops {
			more, err := writesOf(op, budget-longest)
			if err != nil {
				return nil, err
			}
			for _, w := range more {
				if slices.ContainsFunc(writes, func(v ledger.Op) bool { return clash(v, w) || clash(w, v) }) {
					return nil, fmt.Errorf("key %s is written twice", w.Key)
				}
			}
			writes = append(writes, more...)
		}
		all = append(all, writes...)
	}
	return all, nil
}

func writesOf(op ledger.Op, budget int) ([]ledger.Op, error) {
	switch op.Kind {
	case ledger.OpGet:
		return nil, nil
	case ledger.OpTxn:
		return check(*op.Txn, budget)
	default:
		return []ledger.Op{op}, nil
	}
}

// clash reports whether a is a put of a key that b writes.
func clash(a, b ledger.Op) bool {
	return a.Kind == ledger.OpPut && (a.Key == b.Key || b.Key < a.Key && a.Key < b.End)
}

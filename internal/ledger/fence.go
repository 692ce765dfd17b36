package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/format"
)

// errNoIdentity says that a node other than control has reached a new or an older ledger first.
var errNoIdentity = errors.New("no control node of this format has started the cell yet")

// errFenced says that a member's ledger is not the one that the client is bound to.
// The transaction was not run.
var errFenced = errors.New("this member's ledger lacks the node's mark, has a new identity, or is in doubt")

// maxAbsence is how long a node may go without renewing its mark in the operator's etcd, and still trust
// that. After longer it must ask again, since a backup from that time would hold the mark as well.
const maxAbsence = 10 * time.Second

// A fence ties a client to one ledger, and to that ledger's later states. Once it is
// bound, every transaction compares the ledger's identity and the node's mark, and
// every write renews the mark. So the node can neither read from nor write to a
// ledger that has lost any write of its own, or that is in doubt.
type fence struct {
	// The witness's name is the value of the node's mark, for an operator who reads the ledger.
	witness
	// replaced is closed when the operator has given the ledger a new identity.
	replaced     chan struct{}
	replacedOnce sync.Once
	othersStayed func(context.Context) bool // See [Config].

	mu       sync.Mutex
	stamp    Stamp
	identity *Compare  // It is nil until the fence is bound.
	present  time.Time // when the node was last known to be on a ledger that others vouch for
	// wrote is when the last write that passed the fence was sent, and vetted when the last check of a refused ledger began.
	wrote, vetted time.Time
}

// takeWitnessed adds another node's mark to the stamp, unless this node may have vouched for a ledger since its last write.
// That ledger was then checked without the mark, and may lack it.
func (f *fence) takeWitnessed(of Identity, m Mark) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.wrote.After(f.vetted) || of != f.stamp.Identity || m.EndKey() != f.stamp.Mark.EndKey() {
		return false
	}
	if m.Rev > f.stamp.Witnessed.Rev {
		f.stamp.Witnessed = m
	}
	return true
}

func (f *fence) state() (stamp Stamp, identity *Compare) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stamp, f.identity
}

// bind checks the stamp against a ledger, and writes this process's first mark there.
// A control node first gives a new ledger its identity, and an older one this binary's format.
func (f *fence) bind(ctx context.Context, kv KV) error {
	for {
		stamp, _ := f.state()
		found, err := f.testify(ctx, kv, stamp)
		if err != nil {
			return err
		}
		if found.doubt != nil && found.identity.Format == format.Version {
			continue // It has been lifted since.
		}
		starting, older := found.identity == Identity{}, found.identity.Format < format.Version
		key, t := f.firstMark(found, stamp.Role)
		if older {
			if stamp.Role != Control {
				return errNoIdentity
			}
			if found.identity.Format = format.Version; starting {
				found.identity = NewIdentity()
			}
			unused := Txn{If: []Compare{Absent(runKey)}, Then: []Op{putSalts(found.salts)}} // The rooms of an older ledger keep their ids.
			t = Txn{If: found.unchanged, Then: append(RaiseDoubt().Then, PutIdentity(found.identity), Nest(unused))}
		}
		res, err := kv.Do(ctx, t)
		switch {
		case err != nil:
			return fmt.Errorf("write the first mark of %s: %w", f.name, err)
		case res.OK && starting:
			slog.Warn("the ledger was empty, so this is a new cell; if it should not be, restart the control nodes on their real disks, and nothing is lost",
				"cell", found.identity.Cell)
		case res.OK && older:
			slog.Info("the ledger has this binary's format now, and older ones will refuse it", "format", format.Version)
		case res.OK:
			f.mu.Lock()
			defer f.mu.Unlock()
			f.stamp.Identity, f.stamp.Mark, f.identity = found.identity, Mark{key, res.Rev}, &found.unchanged[0]
			f.stamp.Witnessed = Mark{}
			// A disk that the last recovery did not read may have rooms, and salts, that the ledger lacks.
			f.stamp.Salts, f.present = SaltsOf(joinSalts(found.salts, stamp.Salts)), time.Now()
			return nil
		}
	}
}

// firstMark returns the key of the node's mark in a ledger's current timeline, and the transaction that writes it.
func (f *fence) firstMark(found inspection, role Role) (key string, _ Txn) {
	key = markKey(string(found.timeline.Value), role, f.name)
	return key, Txn{
		If:   append(slices.Clip(found.unchanged), Absent(doubtKey), Unchanged(timelineKey, found.timeline.Rev)),
		Then: []Op{Put(key, []byte(f.name)), DropObjection(f.name)},
	}
}

// followTimeline moves the mark of a bound fence to a ledger's current timeline. found is that ledger's inspection by stamp.
func (f *fence) followTimeline(ctx context.Context, kv KV, found inspection, stamp Stamp) error {
	key, t := f.firstMark(found, stamp.Role)
	if key == stamp.Mark.Key {
		return nil
	}
	res, err := kv.Do(ctx, t)
	if err != nil || !res.OK {
		return cmp.Or(err, errFenced)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stamp.Mark.Key == stamp.Mark.Key { // The check of another member may have come first.
		f.stamp.Mark, f.stamp.Witnessed = Mark{key, res.Rev}, Mark{}
	}
	return nil
}

// do runs t on kv, or returns errFenced.
func (f *fence) do(ctx context.Context, kv KV, t Txn) (Result, error) {
	stamp, identity := f.state()
	if identity == nil {
		return kv.Do(ctx, t)
	}
	sent := time.Now()
	if f.wasAbsent(kv) {
		return Result{}, errFenced
	}
	// etcd sends every nested transaction through its log, even one that only reads.
	// So a transaction is nested only if it has compares of its own.
	nested := len(t.If) > 0
	outer := Txn{If: []Compare{*identity, stamp.Mark.held(), Absent(doubtKey)}, Then: t.Then}
	if stamp.Witnessed != (Mark{}) {
		outer.If = append(outer.If, stamp.Witnessed.held())
	}
	if nested {
		outer.Then = []Op{Nest(t)}
	}
	steps, writes := len(outer.Then), t.Writes()
	if writes {
		outer.Then = append(slices.Clip(outer.Then), Put(stamp.Mark.Key, []byte(f.name)))
	}
	res, err := kv.Do(ctx, outer)
	switch {
	case err != nil:
		return Result{}, err
	case !res.OK:
		return Result{}, errFenced
	case f.reconnected(kv):
		return Result{}, errors.New("the connection to etcd was broken, so this may have been an older copy of it")
	case writes:
		f.advance(res.Rev, sent)
		f.passed(stamp.Witnessed, sent)
	}
	if res.Ops = res.Ops[:steps]; nested {
		return res.Ops[0], nil
	}
	return res, nil
}

func (f *fence) advance(rev int64, at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stamp.Mark.Rev = max(f.stamp.Mark.Rev, rev)
	if at.After(f.present) {
		f.present = at
	}
}

// passed notes a write that has found a witnessed mark in the ledger. The node's own mark now stands for that.
func (f *fence) passed(witnessed Mark, sent time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stamp.Witnessed == witnessed {
		f.stamp.Witnessed = Mark{}
	}
	if sent.After(f.wrote) {
		f.wrote = sent
	}
}

func (f *fence) wasAbsent(kv KV) bool {
	if f.reconnected(kv) {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.othersStayed != nil && time.Since(f.present) > maxAbsence
}

// reconnected reports whether kv is a member of the operator's etcd that may have restarted, on a copy, since the node was last present.
func (f *fence) reconnected(kv KV) bool {
	member, ok := kv.(connection)
	if !ok || f.othersStayed == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	dialled := member.endpoint.dialled.Load()
	return dialled != nil && dialled.After(f.present)
}

// rejoin ends the node's absence. Unless others have stayed on the ledger, it puts that in doubt, if it has not been so since it was inspected.
func (f *fence) rejoin(ctx context.Context, kv KV, found inspection) error {
	if found.doubt == nil && !f.othersStayed(ctx) {
		t := RaiseDoubt()
		t.If = append(t.If, Absent(doubtKey), NotSince(storageKey, found.rev))
		if _, err := kv.Do(ctx, t); err != nil {
			return err
		}
	}
	f.advance(0, time.Now())
	return nil
}

// vet returns nil if the node may use a ledger that it has refused before.
func (f *fence) vet(ctx context.Context, kv KV) error {
	f.mu.Lock()
	f.vetted = time.Now()
	f.mu.Unlock()
	stamp, bound := f.state()
	found, err := f.testify(ctx, kv, stamp)
	if err == nil && found.doubt != nil { // This node has lifted it, and so started a timeline.
		found, err = f.testify(ctx, kv, stamp)
	}
	if _, mismatched := errors.AsType[*Mismatch](err); !mismatched && bound != nil && found.identity.Cell != "" && found.identity != stamp.Identity {
		f.replacedOnce.Do(func() { close(f.replaced) })
		return errFenced
	}
	if bound != nil && (err == nil || found.doubt != nil && !Refused(err)) && f.wasAbsent(kv) {
		err = cmp.Or(f.rejoin(ctx, kv, found), err)
	}
	if bound == nil || err != nil {
		return err
	}
	return f.followTimeline(ctx, kv, found, stamp)
}

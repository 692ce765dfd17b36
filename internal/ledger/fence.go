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
var errFenced = errors.New("this member's ledger lacks the node's high-water mark, has a new identity, or is unverified")

// maxAbsence is how long a node may go without renewing its high-water mark in the operator's own etcd, and still trust that etcd.
// After a longer absence the etcd must be checked again: it may have been restored from a backup that holds the old mark too.
const maxAbsence = 10 * time.Second

// A fence ties a client to one ledger, and to that ledger's later states. Once it is
// bound, every transaction compares the ledger's identity and the node's high-water mark, and
// every write renews the mark. So the node can neither read from nor write to a
// ledger that has lost any write of its own, or that is unverified.
type fence struct {
	// The witness's name is the value of the node's high-water mark, for an operator who reads the ledger.
	witness
	// replaced is closed when the operator has given the ledger a new identity.
	replaced     chan struct{}
	replacedOnce sync.Once
	othersStayed func(context.Context) bool // See [Config].

	mu         sync.Mutex
	superblock Superblock
	identity   *Compare  // It is nil until the fence is bound.
	present    time.Time // when the node was last known to be on a ledger that others verify
	// wrote is when the last write that passed the fence was sent, and vetted when the last check of a refused ledger began.
	wrote, vetted time.Time
}

// takeWitnessed adds another node's high-water mark to the superblock, and reports whether it could. It cannot if this node may have
// approved a restarted ledger since its own last write: that ledger was checked without the mark, and may lack it.
func (f *fence) takeWitnessed(of Identity, m HighWaterMark) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.wrote.After(f.vetted) || of != f.superblock.Identity || m.EndKey() != f.superblock.HighWaterMark.EndKey() {
		return false
	}
	if m.Rev > f.superblock.Witnessed.Rev {
		f.superblock.Witnessed = m
	}
	return true
}

func (f *fence) state() (superblock Superblock, identity *Compare) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.superblock, f.identity
}

// bind checks the superblock against a ledger, and writes this process's first high-water mark there.
// A control node first gives a new ledger its identity, and this binary's format to one that is too old for a rolling upgrade.
func (f *fence) bind(ctx context.Context, kv KV) error {
	for {
		superblock, _ := f.state()
		found, err := f.testify(ctx, kv, superblock)
		if err != nil {
			return err
		}
		if found.unverified != nil && found.identity.Format >= format.Rolling {
			continue // It has been lifted since.
		}
		starting, older := found.identity == Identity{}, found.identity.Format < format.Rolling
		key, t := f.firstMark(found, superblock.Role)
		if older {
			if superblock.Role != Control && !starting {
				return fmt.Errorf("%w. The cell has format %d, which this build cannot upgrade node by node: "+
					"stop all nodes and start them on this build, or upgrade to the last release first", errNoIdentity, found.identity.Format)
			}
			if superblock.Role != Control {
				return errNoIdentity
			}
			if err := markSpooledMixers(ctx, kv, found); err != nil {
				return err
			}
			if found.identity.Format = format.Version; starting {
				found.identity = NewIdentity()
			}
			unused := Txn{If: []Compare{Absent(runKey)}, Then: []Op{putSalts(found.salts)}} // The rooms of an older ledger keep their ids.
			t = Txn{If: found.unchanged, Then: append(MarkUnverified().Then, PutIdentity(found.identity), Nest(unused))}
		}
		res, err := kv.Do(ctx, t)
		switch {
		case err != nil:
			return fmt.Errorf("write the first high-water mark of %s: %w", f.name, err)
		case res.OK && starting:
			slog.Warn("the ledger was empty, so this is a new cell; if it should not be, "+
				"restart the control nodes on their real disks, and nothing is lost",
				"cell", found.identity.Cell)
		case res.OK && older:
			slog.Info("the ledger has this binary's format now, and older ones will refuse it", "format", format.Version)
		case res.OK:
			f.mu.Lock()
			defer f.mu.Unlock()
			f.superblock.Identity, f.superblock.HighWaterMark, f.identity = found.identity, HighWaterMark{key, res.Rev}, &found.unchanged[0]
			f.superblock.Witnessed = HighWaterMark{}
			// A disk that the last recovery did not read may have rooms, and salts, that the ledger lacks.
			f.superblock.Salts, f.present = SaltsOf(joinSalts(found.salts, superblock.Salts)), time.Now()
			return nil
		}
	}
}

// firstMark returns the key of the node's high-water mark in a ledger's current timeline, and the transaction that writes it.
func (f *fence) firstMark(found inspection, role Role) (key string, _ Txn) {
	key = markKey(string(found.timeline.Value), role, f.name)
	return key, Txn{
		If:   append(slices.Clip(found.unchanged), Absent(unverifiedKey), Unchanged(timelineKey, found.timeline.Rev)),
		Then: []Op{Put(key, []byte(f.name)), DropObjection(f.name)},
	}
}

// followTimeline moves the high-water mark of a bound fence to a ledger's current timeline.
// found is that ledger's inspection by superblock.
func (f *fence) followTimeline(ctx context.Context, kv KV, found inspection, superblock Superblock) error {
	key, t := f.firstMark(found, superblock.Role)
	if key == superblock.HighWaterMark.Key {
		return nil
	}
	res, err := kv.Do(ctx, t)
	if err != nil || !res.OK {
		return cmp.Or(err, errFenced)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.superblock.HighWaterMark.Key == superblock.HighWaterMark.Key { // The check of another member may have come first.
		f.superblock.HighWaterMark, f.superblock.Witnessed = HighWaterMark{key, res.Rev}, HighWaterMark{}
	}
	return nil
}

// do runs t on kv, or returns errFenced.
func (f *fence) do(ctx context.Context, kv KV, t Txn) (Result, error) {
	superblock, identity := f.state()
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
	outer := Txn{If: []Compare{*identity, superblock.HighWaterMark.held(), Absent(unverifiedKey)}, Then: t.Then}
	if superblock.Witnessed != (HighWaterMark{}) {
		outer.If = append(outer.If, superblock.Witnessed.held())
	}
	if nested {
		outer.Then = []Op{Nest(t)}
	}
	steps, writes := len(outer.Then), t.Writes()
	if writes {
		outer.Then = append(slices.Clip(outer.Then), Put(superblock.HighWaterMark.Key, []byte(f.name)))
	}
	if superblock.Format < format.Version {
		outer.Else = []Op{Get(IdentityKey)}
	}
	res, err := kv.Do(ctx, outer)
	if err == nil && !res.OK && outer.Else != nil {
		if found, _ := Decode[Identity](res.Ops[0].Entry()); f.followUpgrade(superblock, found) {
			return f.do(ctx, kv, t)
		}
	}
	switch {
	case err != nil:
		return Result{}, err
	case !res.OK:
		return Result{}, errFenced
	case f.reconnected(kv):
		return Result{}, errors.New("the connection to etcd was broken, so this may have been an older copy of it")
	case writes:
		f.advance(res.Rev, sent)
		f.passed(superblock.Witnessed, sent)
	}
	if res.Ops = res.Ops[:steps]; nested {
		return res.Ops[0], nil
	}
	return res, nil
}

func (f *fence) advance(rev int64, at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.superblock.HighWaterMark.Rev = max(f.superblock.HighWaterMark.Rev, rev)
	if at.After(f.present) {
		f.present = at
	}
}

// passed notes a write that found the witnessed high-water mark in the ledger. The node's own mark is now the later one,
// so the witnessed mark is dropped.
func (f *fence) passed(witnessed HighWaterMark, sent time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.superblock.Witnessed == witnessed {
		f.superblock.Witnessed = HighWaterMark{}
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

// rejoin ends the node's absence from the operator's etcd. If no other node has stayed in touch with that etcd, it may have been
// restored meanwhile. rejoin then marks it as unverified, unless it has been verified since the inspection found.
func (f *fence) rejoin(ctx context.Context, kv KV, found inspection) error {
	if found.unverified == nil && !f.othersStayed(ctx) {
		t := MarkUnverified()
		t.If = append(t.If, Absent(unverifiedKey), NotSince(storageKey, found.rev))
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
	superblock, bound := f.state()
	found, err := f.testify(ctx, kv, superblock)
	if err == nil && found.unverified != nil { // This node has lifted it, and so started a timeline.
		found, err = f.testify(ctx, kv, superblock)
	}
	if bound != nil && f.followUpgrade(superblock, found.identity) {
		superblock.Identity = found.identity
	}
	_, mismatched := errors.AsType[*Mismatch](err)
	if !mismatched && bound != nil && found.identity.Cell != "" && found.identity != superblock.Identity {
		f.replacedOnce.Do(func() { close(f.replaced) })
		return errFenced
	}
	notRefused := err == nil || found.unverified != nil && !Refused(err)
	if bound != nil && notRefused && f.wasAbsent(kv) {
		err = cmp.Or(f.rejoin(ctx, kv, found), err)
	}
	if bound == nil || err != nil {
		return err
	}
	return f.followTimeline(ctx, kv, found, superblock)
}

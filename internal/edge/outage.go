package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/bucket"
)

// wordLife is how long the mixers' word on the stores stands, and the longest that we wait for it.
const wordLife = 100 * time.Millisecond

// An outage tells a cell in which no feed can go on from one that is in a failover.
// It is asked only about a feed that is overdue.
type outage struct {
	kv   ledger.KV
	cell *ledger.Mirror // of its nodes

	asking singleflight.Group // which guards the rest
	asked  time.Time
	cutOff bool // every mixer then said that it reached too few stores
}

// holds reports whether no mixer is up, or none can save.
func (o *outage) holds() bool {
	mixers, stores := o.cell.Nodes(ledger.Mixer), o.cell.Nodes(ledger.Store)
	needMixers, needStores := min(1, len(mixers)), min(bucket.Quorum, len(stores))
	mixers, stores = slices.DeleteFunc(mixers, down), slices.DeleteFunc(stores, down)
	if len(mixers) < needMixers || len(stores) < needStores {
		return true
	}

	cutOff, _, _ := o.asking.Do("", func() (any, error) {
		if time.Since(o.asked) >= wordLife {
			o.cutOff = len(mixers) > 0 && o.noneReaches(needStores, mixers, stores)
			o.asked = time.Now()
		}
		return o.cutOff, nil
	})
	return cutOff.(bool)
}

func down(n ledger.Node) bool { return n.State == ledger.Down }

// noneReaches goes by the mixers' beats, as control may well hear stores that they do not. In doubt it says no.
func (o *outage) noneReaches(need int, mixers, stores []ledger.Node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), wordLife)
	defer cancel()
	var read ledger.Txn
	for _, mixer := range mixers {
		read.Then = append(read.Then, ledger.Get(ledger.BeatKey(mixer.Name)))
	}
	beats, err := o.kv.Do(ctx, read)
	return err == nil && !slices.ContainsFunc(beats.Ops, func(r ledger.Result) bool {
		beat, _ := ledger.Decode[ledger.Beat](r.Entry())
		lost := func(store ledger.Node) bool { return slices.Contains(beat.Unreachable, store.Name) }
		return len(slices.DeleteFunc(slices.Clone(stores), lost)) >= need
	})
}

package store

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
)

// An intake saves the logs that relays hand in, as addenda to their rooms' recordings.
// It saves one upload at a time, so late media takes little from the live feeds.
type intake struct {
	kv                ledger.KV
	catalog           *catalog.Catalog
	heads             *commitlog.Reader
	read              func(context.Context, feed.Ref) ([]byte, error)
	write             func(context.Context, pack.Pack) error
	now               func() clock.Time
	log               *slog.Logger
	bytes, unverified *prometheus.CounterVec
	// awaitWitnesses returns once no copy of the ledger can pass without the changes so far.
	awaitWitnesses func(context.Context) error

	turn *semaphore.Weighted
	next feed.PackID
}

func newIntake(kv ledger.KV, d duties, now func() clock.Time, log *slog.Logger, metrics prometheus.Registerer) *intake {
	return &intake{
		kv: kv, catalog: d.catalog, read: d.bucket.Read, write: d.bucket.Write, now: now, log: log,
		heads:          &commitlog.Reader{Read: d.bucket.Read, Parallel: parallelPacks},
		awaitWitnesses: func(context.Context) error { return nil },

		turn: semaphore.NewWeighted(1), next: feed.PackID{Writer: rand.Uint64()},
		bytes: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "kiteline_store_addenda_bytes_total", Help: "Late media that relays handed in, by whether it was shown to be on air.",
		}, []string{"on_air"}),
		unverified: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "kiteline_store_unverified_packets_total",
			Help: "Late packets that were shown neither to be on air nor to be off air, by whether their room's quarantine kept them.",
		}, []string{"quarantined"}),
	}
}

// save returns nil once all that was on air in the logs, or may have been, is durable, committed and witnessed.
// The relay then drops the only other copy.
func (in *intake) save(ctx context.Context, logs []addendum.Log) error {
	if err := in.add(ctx, logs); err != nil {
		return err
	}
	return in.awaitWitnesses(ctx)
}

// add is save, but for the witnesses. No other upload has to wait for those.
func (in *intake) add(ctx context.Context, logs []addendum.Log) error {
	for i := range logs {
		logs[i].AllowForClock(in.now())
	}
	if err := in.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer in.turn.Release(1)

	drafts := make([]*draft, len(logs))
	err := inParallel(len(logs), func(i int) (err error) {
		drafts[i], err = in.draft(ctx, &logs[i])
		return err
	})
	if err != nil {
		return err
	}
	for i, d := range drafts {
		d.quarantines = !d.Head.NoQuarantine
		if undecided := d.judge(logs[i].Unsaved(d.Head.Offsets), logs[i].Later); len(undecided) > 0 {
			in.log.Warn("late media stays out of the tracks until a relay shows that it was on air", "room", d.Room)
			d.hold(undecided)
		}
	}
	if err := in.commit(ctx, drafts...); err != nil {
		return err
	}
	for i, d := range drafts {
		in.bytes.WithLabelValues("false").Add(float64(d.leftOut))
		in.unverified.WithLabelValues(strconv.FormatBool(d.quarantines)).Add(float64(d.unverified))
		if len(d.attestations) > 0 {
			if err := in.rejudge(ctx, &logs[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// rejudge judges what is undecided in a log's room by all the attestations that the room has now. Each step is
// committed by itself, so a relay that tries its upload again gets further.
func (in *intake) rejudge(ctx context.Context, log *addendum.Log) error {
	for {
		d, err := in.draft(ctx, log)
		if err != nil {
			return err
		}
		stale, found := d.stale()
		if !found {
			return nil
		}
		var runs []undecidedRun
		if err := in.readJSON(ctx, stale.Ref, &runs); err != nil {
			return fmt.Errorf("read the undecided media of room %s: %w", log.Room, err)
		}
		d.rejudge(stale, runs)
		if err := in.commit(ctx, d); err != nil {
			return err
		}
	}
}

// draft begins an addendum to a log's room, with all that says who was on air there.
func (in *intake) draft(ctx context.Context, log *addendum.Log) (*draft, error) {
	annex, err := in.annex(ctx, log.Room)
	if err == nil && annex.Room == "" && !log.Vouched.Empty() {
		annex, err = in.annexOfUnknown(ctx, log.Room, &log.Vouched)
	}
	d := &draft{Annex: annex}
	if err != nil || !d.needsAttestations(log) {
		return d, err
	}
	tables := make([]feed.Bundle, len(annex.Head.Addenda))
	err = inParallel(len(tables), func(i int) (err error) {
		tables[i], err = feed.Tracks(annex.Head.Addenda[i], func(ref feed.Ref) ([]byte, error) { return in.read(ctx, ref) })
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the addenda of room %s: %w", log.Room, err)
	}
	d.earlier = slices.Concat(tables...)
	for _, t := range d.earlier {
		if t.Kind == feed.Attestation {
			var air room.AirLog
			if err := in.readJSON(ctx, t.Ref, &air); err != nil {
				return nil, fmt.Errorf("read what a relay attested in room %s: %w", log.Room, err)
			}
			d.trust(air, t.Ref.CRC)
		}
	}
	d.addAttestation(log.Vouched)
	return d, nil
}

func (in *intake) readJSON(ctx context.Context, ref feed.Ref, value any) error {
	text, err := in.read(ctx, ref)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// commit saves the drafts in one pack. It fails if a retired room has had another addendum since its draft began.
func (in *intake) commit(ctx context.Context, drafts ...*draft) error {
	b := pack.NewBuilder(in.next)
	var addenda []ledger.Addendum
	for _, d := range drafts {
		in.bytes.WithLabelValues("true").Add(float64(d.kept))
		if d.laterHost {
			d.packHost(b)
		}
		if len(d.table) > 0 {
			ref := b.AddBundle(pack.Label{Room: d.Room, Part: pack.Late}, d.table, d.data)
			addenda = append(addenda, ledger.Addendum{Annex: d.Annex, Ref: ref})
		}
	}
	if len(addenda) == 0 {
		return nil
	}
	if err := ledger.Enrol(ctx, in.kv, in.next.Writer); err != nil {
		return err
	}
	p := b.Finish()
	in.next.Seq++
	if err := in.write(ctx, p); err != nil {
		return err
	}
	return ledger.CommitAddenda(ctx, in.kv, p.ID, addenda)
}

// annex returns a room's annex with its whole air log, wherever its head is. It names no room if the cell has no such recording.
func (in *intake) annex(ctx context.Context, id room.ID) (ledger.Annex, error) {
	a, err := ledger.ReadAnnex(ctx, in.kv, id)
	recorded := !a.Head.Deleted
	if err == nil && a.Head.Rev == 0 {
		a.Head.Head, recorded, err = in.catalog.AnyHead(ctx, a.Catalog.Root, id)
	}
	switch {
	case err != nil || !recorded:
		return ledger.Annex{}, err
	case a.Seats != nil:
		a.AirLog.AddPresent(*a.Seats)
		live := ledger.Feed{Room: id, Head: a.Head}
		_ = in.heads.Complete(ctx, in.kv, &live) // By the offsets of a checkpoint, some media is only saved twice.
		a.Head.Offsets = live.Offsets
	case a.Head.AirLog != feed.Ref{}:
		a.AirLog.Whole = false
		if err := in.readJSON(ctx, a.Head.AirLog, &a.AirLog); err != nil {
			return ledger.Annex{}, fmt.Errorf("read the air log of room %s: %w", id, err)
		}
	}
	return a, nil
}

// annexOfUnknown begins a recording with no feed, for a room that a relay has seen in the ledger and of which the cell has no record.
// That is so after a recovery from an older backup. It names no room if the recording has been deleted.
func (in *intake) annexOfUnknown(ctx context.Context, id room.ID, attested *room.AirLog) (ledger.Annex, error) {
	a, err := ledger.ReadAnnex(ctx, in.kv, id)
	if err != nil || a.Head.Deleted {
		return ledger.Annex{}, err
	}
	if known, err := in.catalog.Knows(ctx, a.Catalog.Root, id); err != nil {
		return ledger.Annex{}, err
	} else if known || a.Head.Rev != 0 {
		return in.annex(ctx, id) // Another store may just have begun it.
	}
	policy := feed.Policy{Private: true, Retention: attested.Retention, NoQuarantine: attested.NoQuarantine}
	if !attested.RetentionKnown { // Its expiry would also delete the room's feed, if the stores that have that turn up.
		policy.Retention = feed.MaxRetention
	}
	a.Head.Head = feed.Head{Policy: policy, Profile: feed.Standard, Ended: true, EndedAt: in.now()}
	return a, nil
}

// foldAnnexes puts the annexes of retired rooms into their heads, and their air logs into b.
// It returns as many of the feeds as leave space in the pack.
func foldAnnexes(ctx context.Context, kv ledger.KV, feeds []ledger.Feed, b *pack.Builder) ([]ledger.Feed, error) {
	annexes := make([]ledger.Annex, len(feeds))
	err := inParallel(len(feeds), func(i int) (err error) {
		if !feeds[i].Deleted {
			annexes[i], err = ledger.ReadAnnex(ctx, kv, feeds[i].Room)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, a := range annexes {
		if b.Size() > pack.MaxSize/2 {
			return feeds[:i], nil
		}
		feeds[i].AddAddenda(a.Addenda...)
		if !a.AirLog.Empty() || a.AirLog.Whole {
			feeds[i].AirLog = catalog.AddAirLog(b, pack.Label{Room: a.Room, Kind: pack.AirLog}, a.AirLog)
		}
	}
	return feeds, nil
}

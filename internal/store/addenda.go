package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/addendum"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
	"kiteline.dev/kiteline/internal/track"
)

// An intake saves the logs that relays hand in, as addenda to their rooms' recordings.
// It saves one upload at a time, so late media takes little from the live feeds.
type intake struct {
	kv      ledger.KV
	catalog *catalog.Catalog
	read    func(context.Context, feed.Ref) ([]byte, error)
	write   func(context.Context, pack.Pack) error
	log     *slog.Logger
	bytes   *prometheus.CounterVec

	turn *semaphore.Weighted
	next feed.PackID
}

func newIntake(kv ledger.KV, d duties, log *slog.Logger, metrics prometheus.Registerer) *intake {
	return &intake{
		kv: kv, catalog: d.catalog, read: d.bucket.Read, write: d.bucket.Write, log: log,
		turn: semaphore.NewWeighted(1), next: feed.PackID{Writer: rand.Uint64()},
		bytes: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "kiteline_store_addenda_bytes_total", Help: "Late media that relays handed in, by whether it was on air.",
		}, []string{"on_air"}),
	}
}

// save returns nil once all that was on air in the logs is durable and committed.
func (in *intake) save(ctx context.Context, logs []addendum.Log) error {
	if err := in.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer in.turn.Release(1)

	annexes := make([]ledger.Annex, len(logs))
	err := inParallel(len(logs), func(i int) (err error) {
		annexes[i], err = in.annex(ctx, logs[i].Room)
		return err
	})
	if err != nil {
		return err
	}
	b := pack.NewBuilder(in.next)
	var addenda []ledger.Addendum
	for i, log := range logs {
		var table feed.Bundle
		var data []byte
		for _, chunk := range in.onAir(log, &annexes[i]) {
			data = chunk.AddTo(&table, data)
		}
		if len(table) > 0 {
			ref := b.AddBundle(pack.Label{Room: log.Room, Part: pack.Late}, table, data)
			addenda = append(addenda, ledger.Addendum{Annex: annexes[i], Ref: ref})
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

// annex returns a room's annex with its whole air log, wherever its head is. It names no room if the recording has been deleted.
func (in *intake) annex(ctx context.Context, id room.ID) (ledger.Annex, error) {
	a, err := ledger.ReadAnnex(ctx, in.kv, id)
	recorded := !a.Head.Deleted
	if err == nil && a.Head.Rev == 0 {
		a.Head.Head, recorded, err = in.catalog.Head(ctx, a.Catalog.Root, id)
	}
	switch {
	case err != nil || !recorded:
		return ledger.Annex{}, err
	case a.Seats != nil:
		a.AirLog.AddPresent(*a.Seats)
	case a.Head.AirLog != feed.Ref{}:
		text, err := in.read(ctx, a.Head.AirLog)
		if err = errors.Join(err, json.Unmarshal(text, &a.AirLog)); err != nil {
			return ledger.Annex{}, fmt.Errorf("read the air log of room %s: %w", id, err)
		}
	}
	return a, nil
}

// A proof is the end of one on-air interval, and the log that has it.
type proof struct {
	*room.AirLog
	exit *room.Exit
}

// proofOf returns what a log has of a run's interval. The exit is nil if it has nothing.
func proofOf(run *addendum.Run, air *room.AirLog) proof {
	if i := slices.IndexFunc(air.Exits, func(x room.Exit) bool { return x.Speaker == run.Speaker && run.Stream.Within(x.Since) }); i >= 0 {
		return proof{air, &air.Exits[i]}
	}
	return proof{}
}

// proofs returns those that show a run to have been on air.
//
// Only an exit that control has written has a cutoff. Where a recovery has left the room's log without that exit, the relay's word counts
// too. That is no more than it has read in the ledger, so it holds whatever the relay missed afterwards, and no upload depends on another.
func proofs(run *addendum.Run, a *ledger.Annex, vouched *room.AirLog) []proof {
	found := []proof{proofOf(run, &a.AirLog)}
	if x := found[0].exit; a.Room != "" && a.Seats == nil && (x == nil || x.Cutoff == room.Cutoff{}) {
		found = append(found, proofOf(run, vouched))
	}
	return slices.DeleteFunc(found, func(p proof) bool {
		return p.exit == nil || !p.exit.OnAir(run.Arrived) && !p.exit.Cutoff.Covers(run.Source, run.Arrived)
	})
}

// onAir returns the packets that are shown to have been on air.
func (in *intake) onAir(log addendum.Log, a *ledger.Annex) []track.Chunk {
	if a.Room != "" && a.AirLog.Empty() && log.Vouched.Empty() {
		in.log.Warn("late media is not saved, because nothing says any more who was on air in its room", "room", a.Room)
	}
	var tracks track.Builder
	var kept, dropped int
	for _, run := range log.Runs {
		shown := proofs(&run, a, &log.Vouched)
		for p := range run.Packets() {
			if slices.ContainsFunc(shown, func(by proof) bool { return !p.Video || by.VideoOn(by.exit, p.Capture) }) {
				tracks.Add(run.Speaker, run.Stream, &p)
				kept += len(p.Payload)
			} else {
				dropped += len(p.Payload)
			}
		}
	}
	in.bytes.WithLabelValues("true").Add(float64(kept))
	in.bytes.WithLabelValues("false").Add(float64(dropped))
	return tracks.Finish()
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
		if !a.AirLog.Empty() {
			text, _ := json.Marshal(a.AirLog) // It has no type that can fail.
			feeds[i].AirLog = b.Add(pack.Label{Room: a.Room, Kind: pack.AirLog}, text)
		}
	}
	return feeds, nil
}

package recovery

import (
	"context"
	"io"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// The simulation runs cold starts and recoveries on disks of its own.
type (
	// A Source is one place that holds packs.
	Source = source
	// Spans say which packs a [Source] is to list.
	Spans = spans
)

// Wants reports whether a pack lies in its writer's span.
func (s spans) Wants(id feed.PackID) bool {
	span := s.of(id.Writer)
	return span.From <= id.Seq && id.Seq < span.To
}

// FinishCommits is a [Finisher] for any sources.
func FinishCommits(ctx context.Context, kv ledger.KV, sources []Source) error {
	return finishCommits(ctx, kv, sources)
}

// A Finding is what a recovery makes of one room.
type Finding struct {
	Head feed.Head
	// Rivals says that two versions of a part follow Head, so that the recovery would go on only with --force.
	Rivals bool
}

// Survey returns what a recovery with no ledger would make of each room that is not deleted. It changes nothing.
func Survey(ctx context.Context, sources []Source) (map[room.ID]Finding, error) {
	inv, err := (&recovery{sources: sources, dryRun: true, out: io.Discard}).takeInventory(ctx)
	if err != nil {
		return nil, err
	}
	recordings, err := inv.recordings(ctx, nil)
	findings := map[room.ID]Finding{}
	for _, r := range recordings {
		findings[r.room] = Finding{r.head, r.rivals != nil}
	}
	return findings, err
}

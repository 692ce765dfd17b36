package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// rebuildAirLog gives an air log to a room that was not in the catalog, from the news that its mixers saved with its parts.
//
// A part is proposed only if it starts before every revocation that its seats lack, and its pack or an earlier one has the news of
// those seats. So whoever the latest news has on air was so until the last part began. Nothing shows that of any later time.
func (inv *inventory) rebuildAirLog(ctx context.Context, r *recording, entries []pack.Entry) error {
	complete, version := r.lostParts == 0, uint64(0)
	slices.SortStableFunc(entries, func(a, b pack.Entry) int { return cmp.Compare(a.Part, b.Part) }) // A speaker keeps their last name.
	for _, e := range entries {
		var news room.AirLog
		text, err := inv.read(ctx, e.Ref)
		if errors.Is(err, errUnreadable) {
			complete, err = false, nil
		} else if err == nil {
			err = json.Unmarshal(text, &news)
		}
		if err != nil {
			return err
		}
		r.airLog.Add(news)
		version = max(version, uint64(e.Part))
	}
	var until clock.Time
	if complete && r.head.Next > 0 {
		until = r.head.CapturedAt(r.head.Next - 1)
	}
	if r.airLog.Close(version, until); !complete { // Revocations and pauses may be missing.
		r.airLog.HideVideo()
	}
	return nil
}

// keepAccess adds to the rebuilt logs what a ledger that has outlived some packs knows of the bans and the hosts.
func keepAccess(recordings []*recording, inLedger map[room.ID]room.Participants) {
	for _, r := range recordings {
		if access := inLedger[r.room]; r.head.AirLog == (feed.Ref{}) && r.airLog.LacksAccess(access) {
			r.airLog.Merge(access)
			r.access = &access
		}
	}
}

// saveAirLogs saves the rebuilt logs, and names each in its room's head.
func saveAirLogs(ctx context.Context, recordings []*recording, generation uint64, save catalog.Saver) error {
	rebuilt := func(r *recording) bool { return !r.airLog.Empty() || r.access != nil }
	return saveEach(ctx, recordings, save, rebuilt, func(r *recording, b *pack.Builder) {
		r.head.AirLog = catalog.AddAirLog(b, pack.Label{Room: r.room, Kind: pack.AirLog, Part: feed.Part(generation)}, r.airLog)
		if r.access != nil { // The next recovery rebuilds the log afresh.
			catalog.AddAccess(b, r.room, *r.access)
		}
	})
}

package catalog

import (
	"context"
	"encoding/json"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// maxAirLog bounds the intervals of a saved air log, in bytes. It holds about 20,000, and leaves a pack room for other things.
const maxAirLog = pack.MaxSize / 3

// AddAirLog adds a room's air log to a pack. Its label has the Part 0 only if it is final.
// A log that is too long loses its oldest entries, so media from those that is handed in afterwards goes to the quarantine.
func AddAirLog(b *pack.Builder, label pack.Label, air room.AirLog) feed.Ref {
	text, _ := json.Marshal(air) // It has no type that can fail.
	if entries := len(air.Revocations) + len(air.Pauses); len(text) > maxAirLog {
		intervals, _ := json.Marshal(room.AirLog{Revocations: air.Revocations, Pauses: air.Pauses})
		text, _ = json.Marshal(air.Latest(entries * maxAirLog / len(intervals)))
	}
	return b.Add(label, text)
}

// AddAccess adds to a pack what [Registrar.RegisterAccess] saves.
func AddAccess(b *pack.Builder, id room.ID, access room.Participants) {
	AddAirLog(b, pack.Label{Room: id, Kind: pack.AirNews}, room.AirLog{Participants: access})
}

// Participants returns those in the air log that a head names, if it does.
func (c *Catalog) Participants(ctx context.Context, head *feed.Head) (p room.Participants, _ error) {
	if head.AirLog == (feed.Ref{}) {
		return p, nil
	}
	text, err := c.read(ctx, head.AirLog)
	if err == nil {
		err = json.Unmarshal(text, &p)
	}
	return p, err
}

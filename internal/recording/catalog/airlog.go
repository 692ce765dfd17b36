package catalog

import (
	"context"
	"encoding/json"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// AddAirLog adds a room's air log to a pack. Its label has the Part 0 only if it is final.
func AddAirLog(b *pack.Builder, label pack.Label, air room.AirLog) feed.Ref {
	text, _ := json.Marshal(air) // It has no type that can fail.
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

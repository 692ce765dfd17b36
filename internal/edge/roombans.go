package edge

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// An edge admits no token before it has looked up the room's bans. They come by the same way as the room's head,
// so an edge that can serve a feed can also check its viewers. Between lookups, the cell's list (bans.go) brings new bans.

const (
	bansPath = "/bans"
	// maxBansKept bounds the rooms and the users of the lookups that an edge keeps.
	maxBansKept = 1 << 20
)

// A banLookup has a room's bans, as they were at some time after it began.
type banLookup struct {
	Users []room.UserKey `json:"users,omitempty"`
	Ended bool           `json:"ended,omitempty"` // so they are final
	began time.Time
}

// outlivedInASuspend reports whether the lookup has expired by the wall clock alone. The cache counts by the monotonic clock.
func (l *banLookup) outlivedInASuspend() bool {
	now := time.Now()
	return now.Sub(l.began) <= bans.LookupLife && clock.Elapsed(l.began, now) > bans.LookupLife
}

// roomBans keeps the lookups of the rooms that are being watched, and renews each before it expires.
type roomBans struct {
	known  *otter.Cache[room.ID, banLookup]
	lookUp otter.LoaderFunc[room.ID, banLookup]
}

func newRoomBans(s *hls) *roomBans {
	return &roomBans{lookUp: s.lookUpBans, known: otter.Must(&otter.Options[room.ID, banLookup]{
		MaximumWeight:     maxBansKept,
		Weigher:           func(_ room.ID, l banLookup) uint32 { return uint32(1 + len(l.Users)) },
		ExpiryCalculator:  otter.ExpiryWriting[room.ID, banLookup](bans.LookupLife),
		RefreshCalculator: otter.RefreshWriting[room.ID, banLookup](bans.LookupLife / 2),
		Logger:            &otter.NoopLogger{}, // Viewers are told why, if renewals fail until the lookup expires.
	})}
}

// bannedFrom returns the users who may not watch a live or ended room, of this cell or another.
func (s *hls) bannedFrom(ctx context.Context, id room.ID) ([]room.UserKey, error) {
	found, err := s.roomBans.known.Get(ctx, id, s.roomBans.lookUp)
	if err == nil && !found.Ended && found.outlivedInASuspend() {
		s.roomBans.known.Invalidate(id)
		found, err = s.roomBans.known.Get(ctx, id, s.roomBans.lookUp)
	}
	lists := s.bans.Load()
	if err != nil || found.Ended || lists == nil {
		return found.Users, err
	}
	cellID := s.others.known.Load().directory.Self
	if u := s.others.upstreamOf(id); u != nil {
		cellID = u.cell.ID
	}
	if list := (*lists)[cellID]; list != nil && list.NewerThan(found.began) {
		return list.In(id), nil
	}
	return found.Users, nil
}

// lookUpBans asks the room's cell, or its owner, or else reads for itself. Many viewers may wait for it, so it outlasts the first.
func (s *hls) lookUpBans(ctx context.Context, id room.ID) (found banLookup, _ error) {
	found.began = time.Now()
	if u := s.others.upstreamOf(id); u != nil {
		switch a, err := u.fetch(upstreamRequest{path: bansPath + "/" + string(id), live: true}); {
		case err != nil:
			return found, err
		case a.status != http.StatusOK:
			return found, fmt.Errorf("cell %s cannot say who is banned from this room: %s", u.cell.Name, a.body[0])
		default:
			err = json.Unmarshal(a.body[0], &found)
			return found, err
		}
	}
	text, _, err := s.heads.owners.ask(question{kind: askBans, room: id}, ownerPatience)
	if err != nil {
		text, err = s.readBans(context.WithoutCancel(ctx), id)
	}
	if err == nil {
		err = json.Unmarshal(text, &found)
	}
	return found, err
}

// serveBans answers another cell's edge.
func (s *hls) serveBans(w http.ResponseWriter, r *http.Request) {
	text, err := s.readBans(r.Context(), room.ID(r.PathValue("room")))
	a := newAnswer("application/json", never, text)
	if err != nil {
		a = refusal(err)
	}
	a.writeTo(w)
}

// readBans returns the banLookup of one of this cell's rooms, as JSON. A public feed bans nobody.
func (s *hls) readBans(ctx context.Context, id room.ID) ([]byte, error) {
	reading, stop := s.heads.untilLedgerIsLost(ctx)
	defer stop()
	file, err := ledger.ReadRoom(reading, s.heads.kv, id)
	if err != nil {
		return nil, errLedgerLost
	}
	if file.SeatsRev != 0 && !file.Placement.Booking.Private {
		return json.Marshal(banLookup{})
	} else if file.SeatsRev != 0 {
		return json.Marshal(banLookup{Users: file.Seats.Banned(), Ended: file.Seats.Ended})
	}
	annex, err := ledger.ReadAnnex(reading, s.heads.kv, id)
	if err != nil {
		return nil, errLedgerLost
	}
	head := annex.Head.Head
	if annex.Head.Rev == 0 {
		if head, _, err = s.heads.catalog.Head(ctx, annex.Catalog.Root, id); err != nil {
			return nil, err
		}
	}
	if !head.Private || annex.Head.Deleted {
		return json.Marshal(banLookup{})
	}
	var saved room.Participants
	if head.AirLog != (feed.Ref{}) {
		text, err := s.cache.readCold(ctx, head.AirLog)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(text, &saved); err != nil {
			return nil, fmt.Errorf("read the bans of room %s: %w", id, err)
		}
	}
	saved.Merge(annex.AirLog.Participants)
	return json.Marshal(banLookup{Users: saved.Banned(), Ended: annex.Seats == nil})
}

package control

import (
	"slices"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// No event that the webhook is owed is dropped. So its outbox is bounded by making changes wait for the receiver.
const (
	// outboxBytes is a room's share of the ledger: some ten thousand ordinary events.
	outboxBytes = 2 << 20
	// allOutboxesBytes is divided among the rooms, if that gives each less. It is half of etcd's default quota.
	allOutboxesBytes = 1 << 30
	// leastOutboxBytes is a room's share while the ledger's disks are nearly full.
	leastOutboxBytes = 16 << 10
)

// seatOps are the changes with which a show goes on among those who are already in it.
var seatOps = []room.Op{
	room.Join, room.Unmute, room.MicOn, room.MicOff, room.CameraOn, room.ScreenOn, room.VideoOff, room.OnStage, room.UnmuteVideo,
}

// checkBacklog refuses a change for which the room's outbox has no space, and leaves its key open.
// The audience may fill a quarter of the room's share, and the second half is kept for seatOps.
func (u *update) checkBacklog(op room.Op, side ledger.Side) *api.Error {
	used := u.Tally.Backlog.Bytes()
	if side == ledger.Viewers {
		used *= 4
	} else if !slices.Contains(seatOps, op) {
		used *= 2
	}
	share := min(outboxBytes, allOutboxesBytes/max(1, len(u.cell.Rooms())))
	if !u.webhook || used < leastOutboxBytes || used < share && !u.admission.LedgerIsShort() {
		return nil
	}
	return refuse(api.RateLimited, "the webhook's receiver has yet to accept too many events of room %s; "+
		"ask again when it has caught up, with the same key", u.ID)
}

// queueEvents adds to the room's outbox the events that lead to next. Before them go any that a node with no webhook,
// or of an older build, has left out, as far as the room's history still has them.
func (u *update) queueEvents(next *room.Seats, details room.Details) {
	if !u.webhook {
		return
	}
	if queued := u.QueuedThrough(); len(u.Events) == 0 && queued < u.Seats.Version {
		r := u.cell.Mirrored(u.ID) // It has every user, where the file has only those whom this round concerns.
		u.Events, _ = r.Details.EventsAfter(&r.Seats, max(queued, r.Seats.Version-min(r.Seats.Version, room.Remembered)))
	}
	events, _ := details.EventsAfter(next, u.Seats.Version)
	u.Events = append(u.Events, events...)
}

package control

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// No event that the webhook is owed is dropped. So its outbox is bounded by making changes wait for the receiver.
const (
	// outboxBytes is a room's share of the ledger: some ten thousand ordinary events.
	outboxBytes = 2 << 20
	// allOutboxesBytes is divided among the rooms, if that gives each less. It is half of etcd's default quota.
	allOutboxesBytes = 1 << 30
	// outboxesPerDisk bounds that to a part of a member's disk, on which the database and its reserves take about seven times as much.
	outboxesPerDisk = 32
	// leastOutboxBytes is a room's share while the ledger's disks are nearly full.
	leastOutboxBytes = 16 << 10
)

// seatOps are the changes with which a show goes on among those who are already in it.
var seatOps = []room.Op{
	room.Join, room.Unmute, room.MicOn, room.MicOff, room.CameraOn, room.ScreenOn, room.VideoOff, room.OnStage, room.UnmuteVideo,
}

// checkBacklog refuses a change for which the room's outbox has no space, and leaves its key open.
// Messages may fill an eighth and the audience a quarter of the room's share, and the second half is kept for seatOps.
func (u *update) checkBacklog(op room.Op, side ledger.Side, next *room.Seats) *api.Error {
	if !u.webhook || u.protects(op, next) {
		return nil
	}
	used := u.Tally.Backlog.Bytes()
	switch {
	case op == room.SendMessage:
		used *= 8
	case side == ledger.Viewers:
		used *= 4
	case !slices.Contains(seatOps, op):
		used *= 2
	}
	if used < leastOutboxBytes || used < u.outboxShare() && !u.admission.LedgerIsShort() {
		return nil
	}
	return refuse(api.RateLimited, "the webhook's receiver has yet to accept too many events of room %s; "+
		"ask again when it has caught up, with the same key", u.ID)
}

// outboxShare returns how many bytes a room's outbox may have.
func (u *update) outboxShare() int {
	all := min(allOutboxesBytes, cmp.Or(u.admission.LedgerDisk()/outboxesPerDisk, allOutboxesBytes))
	return min(outboxBytes, int(all)/max(1, len(u.cell.Rooms())))
}

// protects reports whether a change that leads to next bans another user, turns a device off or ends a restream.
// Those never wait for the receiver. They stay bounded, as the changes that undo them do wait.
func (u *update) protects(op room.Op, next *room.Seats) bool {
	turnsOff := (op == room.MicOff || op == room.VideoOff) && next.Seat != u.Seats.Seat
	return turnsOff || len(next.Identities.Bans) > len(u.Seats.Identities.Bans) || len(next.Restreams) < len(u.Seats.Restreams)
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

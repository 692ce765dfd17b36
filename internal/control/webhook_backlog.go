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

package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// maxOwnAdmissions is how many of one speaker's offers are remembered. The bound keeps a speaker from evicting another's offers.
	maxOwnAdmissions = 16
	// maxAdmissions leaves space for some speakers who have left, and may join again.
	maxAdmissions = 2 * room.MaxSeats * maxOwnAdmissions
)

// An admission is an offer that was answered.
type admission struct {
	speaker     room.Speaker
	key, sdp    uint64 // their hashes
	credentials rtc.Credentials
}

// admissions are a room's latest answered offers, oldest first. A paused control node may deliver a copy of an old offer after the speaker
// has made a newer one, and that copy must not replace the newer connection.
type admissions []admission

func (list *admissions) add(a admission) {
	*list = append(slices.DeleteFunc(*list, a.repeats), a)
	for i, own := len(*list)-1, 0; i >= 0; i-- {
		if (*list)[i].speaker == a.speaker {
			if own++; own > maxOwnAdmissions {
				*list = slices.Delete(*list, i, i+1)
			}
		}
	}
	*list = slices.Delete(*list, 0, max(0, len(*list)-maxAdmissions))
}

func (a admission) repeats(other admission) bool {
	return a.speaker == other.speaker && a.key == other.key && a.sdp == other.sdp
}

// replaced returns our earlier answer to a repeated offer, if the offer's speaker has made a later one since.
func (list *admissions) replaced(a admission) (_ rtc.Credentials, ok bool) {
	i := slices.IndexFunc(*list, a.repeats)
	if i < 0 || !slices.ContainsFunc((*list)[i+1:], func(later admission) bool { return later.speaker == a.speaker }) {
		return rtc.Credentials{}, false
	}
	return (*list)[i].credentials, true
}

package relay

import (
	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

// A speaker who moves to the other relay may leave media here that only their own clock can date. So each relay tells the other whose
// clock it sees, and when that client's last sender report arrived. A packet's time on that clock would not do for an upper bound:
// pion dates its reports by the sending, so one that it writes while it lags makes the next packets seem later than they are.

// A senderClock is what a connection knows of its sender's clock.
type senderClock struct {
	client     uint64 // see trunk.SenderClock
	reported   capture.SenderTime
	reportedAt clock.Time
}

func newSenderClock(client string) senderClock {
	if client == "" {
		return senderClock{}
	}
	return senderClock{client: xxhash.Sum64String(client)}
}

func (s *senderClock) export(now clock.Time) trunk.SenderClock {
	return trunk.SenderClock{Client: s.client, Reported: s.reported, Age: now.Sub(s.reportedAt)}
}

// times reports whether a run is proved to be timed by this clock. Two clients that give no name may be two devices.
func (s *senderClock) times(run *trunk.Run) bool {
	return s.client != 0 && s.client == run.Clock.Client
}

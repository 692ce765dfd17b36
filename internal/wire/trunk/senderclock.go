package trunk

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
)

// A SenderClock tells the other relay whose clock a run's packets are timed by, and how that clock stands.
// That relay may still have media of the same client to date. It is never logged.
type SenderClock struct {
	// Client is a hash of [Offer.Client]. If the offer named none, it is one of the client's IP address, or 0 for an encoder.
	Client uint64
	// Reported is the time in the client's last RTCP sender report, or 0. That report arrived at least Age ago.
	Reported capture.SenderTime
	Age      time.Duration
}

const senderClockSize = 14

func (c SenderClock) append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint64(b, c.Client), uint32(c.Reported))
	return le.AppendUint16(b, uint16(min(max(0, c.Age.Milliseconds()), math.MaxUint16)))
}

func readSenderClock(b []byte) SenderClock {
	return SenderClock{le.Uint64(b), capture.SenderTime(le.Uint32(b[8:])), time.Duration(le.Uint16(b[12:])) * time.Millisecond}
}

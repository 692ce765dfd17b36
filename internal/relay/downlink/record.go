package downlink

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Record holds what a Link has chosen for one packet, so that the packet can be made again.
type Record struct {
	transportSeq uint16 // of its latest transmission
	sentAt       millis // its first transmission
	age          uint8  // at sentAt, in ageUnits and rounded up; 0 if it has yet to be sent
	padding      uint8
	redDepth     uint8
	hasFEC       bool
}

// ageUnit lets a Record's age reach a second, in milliseconds.
const ageUnit = 4

// millis is a time in milliseconds, which wraps. Two of them can be compared if they are within half a minute.
type millis uint16

func millisOf(t clock.Time) millis { return millis(t / clock.Time(time.Millisecond)) }

// until returns the time from m to t.
func (m millis) until(t clock.Time) time.Duration {
	return time.Duration(int16(millisOf(t)-m)) * time.Millisecond
}

func (r *Record) start(now, capture clock.Time) {
	*r = Record{}
	r.sentAt, r.age = millisOf(now), uint8(min(1+max(0, now.Sub(capture).Milliseconds())/ageUnit, math.MaxUint8))
}

// SentBy reports whether the packet's first transmission is not later than t.
func (r *Record) SentBy(t clock.Time) bool { return r.age == 0 || r.sentAt.until(t) >= 0 }

// captured returns about when the packet was captured.
func (r *Record) captured(now clock.Time) clock.Time {
	return now.Add(-r.sentAt.until(now) - time.Duration(r.age)*ageUnit*time.Millisecond)
}

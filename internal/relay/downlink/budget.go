package downlink

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// LastCopyShare and the other shares limit how many bytes a listener's repair may add to their media. As the budget runs out,
	// the last copy of a retransmission is given up first, and then FEC. That keeps a good link within the promised overhead of
	// 0.5. The repair of audio stops last.
	LastCopyShare = 1.0 / 3
	fecShare      = 0.45
	videoShare    = 2.0 / 3
	audioShare    = 1.0

	// budgetMemory is the time constant with which a budget forgets. After a quiet spell it allows a burst of
	// retransmissions that covers all the video which is still worth repairing.
	budgetMemory = 2 * rtc.Patience
	// leastMedia is the bytes of media that a budget always assumes, so that a slow stream, or one that has just
	// started, can have a keyframe repaired.
	leastMedia = 48 * rtc.MaxPayload
	// leastCost is the bytes charged for a small packet, which costs us nearly as much CPU as a large one.
	leastCost = rtc.MaxPayload / 3
)

// A budget limits one listener's repair to a share of their media, at whatever rate that comes. Its counts are
// bytes of payload, and decay exponentially.
type budget struct {
	media float32
	spent float32 // on retransmissions and FEC; RED is limited by its depth instead
}

// age lets so much time pass.
func (b *budget) age(elapsed time.Duration) {
	kept := float32(budgetMemory) / float32(budgetMemory+elapsed)
	// Arithmetic on numbers near the smallest float is slow, so each count decays towards one byte.
	b.media, b.spent = 1+(b.media-1)*kept, 1+(b.spent-1)*kept
}

// allows reports whether repair has lately added less than a share to the media.
func (b *budget) allows(share float32) bool { return b.spent < share*max(b.media, leastMedia) }

func (b *budget) spend(bytes int) { b.spent += float32(max(bytes, leastCost)) }

// RepairOverhead returns the share that retransmissions and FEC have lately added to the media.
func (l *Link) RepairOverhead() float64 {
	return float64(l.budget.spent / max(l.budget.media, leastMedia))
}

package bwe

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// Audio counts by how far its level is above noiseLevel, in dB below full scale, up to the speechLevel of a clear
	// voice. A sender without the audio-level extension has level 0, and so talks whenever they send audio.
	noiseLevel, speechLevel = 55, 30
	// talkMemory is the time constant with which past speech is forgotten.
	talkMemory = 2 * time.Second
	// Each change of order may cost two keyframes. So a seat passes another only with takeOverFactor times its score,
	// and takeOverPackets of clear speech more, which is more than a cough or a "yes".
	takeOverFactor  = 2
	takeOverPackets = 20
)

// Talkers orders a room's seats by who has talked most of late. In silence the order stays as it is.
type Talkers struct {
	scores [room.MaxSeats]float32
	order  [room.MaxSeats]uint8
}

// NewTalkers returns the seats in their own order, the host's first.
func NewTalkers() (t Talkers) {
	for seat := range t.order {
		t.order[seat] = uint8(seat)
	}
	return t
}

// Hear takes the level of one audio packet (RFC 6464).
func (t *Talkers) Hear(seat int, level uint8) {
	t.scores[seat] += float32(noiseLevel-min(noiseLevel, max(speechLevel, level))) / (noiseLevel - speechLevel)
}

// Update brings the order up to date, some time after the last call.
func (t *Talkers) Update(elapsed time.Duration) {
	for seat := range t.scores {
		t.scores[seat] *= float32(talkMemory) / float32(talkMemory+elapsed)
	}
	for i, seat := range t.order {
		for ; i > 0 && t.scores[seat] > takeOverFactor*t.scores[t.order[i-1]]+takeOverPackets; i-- {
			t.order[i], t.order[i-1] = t.order[i-1], seat
		}
	}
}

// Order returns the seats, the one whose video matters most first.
func (t *Talkers) Order() [room.MaxSeats]uint8 { return t.order }

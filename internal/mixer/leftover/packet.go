package leftover

import (
	"math"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A partNumber is a [feed.Part] in 32 bits, which last for 34 years.
type partNumber int32

// These stand for the number of a part in which a packet was settled or saved.
const (
	open      partNumber = math.MaxInt32 // in none yet
	inherited partNumber = -1            // in one that will not be cut again
)

func numberOf(part feed.Part) partNumber { return partNumber(min(part, feed.Part(open-1))) }

// A packet is a flow's entry for one record in a block. A room keeps about a thousand, so an entry is one cache line.
// It has what settling a mixed packet needs. The few packets that need a verdict are read again from their records.
type packet struct {
	seq, time int64      // see trunk.Packet
	latest    clock.Time // the upper bound that its relay put on its capture time
	seen      clock.Time // by when we had it

	block       *Block
	run, record uint16 // the offset of its run in the block, and that of its record in the run

	settledIn, savedIn partNumber
	asked              uint32 // how many questions the keeper had asked by then; see [Question]
	slack              trunk.Slack

	key, marker, mayBeFresh bool // see trunk.Packet
	padding                 bool // it has no payload
	mixed                   bool
	// unproven says that it was refused only for want of a slack, which another relay's copy lacks. Its original may yet come.
	// Or it had no bounds, and its relay may send it again as a straggler. One that an offset has passed may have been refused too.
	unproven bool
}

// origin returns the header of the run in which the packet came.
func (p *packet) origin() *runHeader { return p.block.header(int(p.run)) }

// read returns all that is known of the packet.
func (p *packet) read() *trunk.Packet {
	whole := new(trunk.Packet)
	p.readInto(whole)
	return whole
}

func (p *packet) readInto(whole *trunk.Packet) {
	whole.Read(p.block.records(int(p.run))[p.record:])
	whole.Slack = p.slack
}

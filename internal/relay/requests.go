package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file takes the listeners' requests for retransmissions, and decides whether those leave at once or with their room's tick.

// A nack is a listener's request for one packet.
type nack struct {
	downlink.PacketID
	at       clock.Time
	conn     *conn
	listener *listener
}

// requestBatch is how many NACKs, or listeners who wait for an answer, are prefetched together. It bounds the NACKs that wait for a step.
const requestBatch = 64

// receiveNACK keeps a request until the records of many can be prefetched together.
func (c *conn) receiveNACK(now clock.Time, ssrc uint32, seq uint16) {
	slot, kind, ok := rtc.SlotOf(ssrc)
	if !ok {
		return
	}
	core := c.core()
	core.nacks = append(core.nacks, nack{downlink.PacketID{Seq: seq, Slot: uint8(slot), Kind: kind}, now, c, c.listener})
	if len(core.nacks) == requestBatch {
		core.takeNACKs()
	}
}

// settleNACKs passes the connection's waiting NACKs to its link now. It is called before a receiver report, because the bandwidth estimate
// counts the NACKs that came before each report.
func (c *conn) settleNACKs() {
	if core := c.core(); slices.ContainsFunc(core.nacks, func(n nack) bool { return n.conn == c }) {
		core.takeNACKs()
	}
}

// takeNACKs hands the NACKs that have come to their links.
func (c *core) takeNACKs() {
	for _, n := range c.nacks {
		if l := n.listener; l != nil {
			l.link.Warm()
			l.link.WarmToAsk()
			l.warmPacket(n.PacketID, 0)
		}
	}
	for _, n := range c.nacks {
		n.listener.link.WarmToPlan()
		n.listener.warmPacket(n.PacketID, 1)
	}
	for _, n := range c.nacks {
		waiting := n.listener.link.Waiting()
		n.listener.link.NACK(n.at, n.PacketID)
		n.conn.noteRequests(waiting)
	}
	c.nacks = slices.Delete(c.nacks, 0, len(c.nacks)) // A pointer left behind would keep a whole room.
}

// receiveAcks takes transport-cc feedback.
func (c *conn) receiveAcks(now clock.Time, feedback rtc.TransportFeedback) {
	link := &c.listener.link
	// A late loop sends packets well after it has recorded their send times, and that delay would look like a queue in the link.
	if !c.core().shedder.wasLate(now) && link.Bandwidth.Feedback(now, feedback) {
		c.listener.reactToCongestion(now)
	}
	waiting := link.Waiting()
	link.Acks(now, feedback)
	c.noteRequests(waiting)
}

// noteRequests makes the next step look at the connection, if more of its retransmissions are waiting than before.
func (c *conn) noteRequests(before int) {
	core := c.core()
	if n := len(core.asking); c.listener.link.Waiting() > before && (n == 0 || core.asking[n-1] != c) {
		core.asking = append(core.asking, c)
	}
}

// answerRequests sends the retransmissions that cannot wait for their room's tick.
func (c *core) answerRequests(now clock.Time) {
	c.takeNACKs()
	for asking := range slices.Chunk(c.asking, requestBatch/4) {
		asking = slices.DeleteFunc(asking, func(c *conn) bool { return c.listener.awaitsTick(now) })
		warmToAnswer(asking)
		for _, conn := range asking {
			conn.listener.retransmit(now)
			conn.sendQueued(now, nil)
		}
	}
	c.asking = slices.Delete(c.asking, 0, len(c.asking))
}

// awaitsTick reports whether the listener's retransmissions are to share the GSO batches of the room's next tick.
func (l *listener) awaitsTick(now clock.Time) bool {
	s := l.room
	if now >= s.due || s.withheld != 0 {
		return true
	}
	// Only a listener whom we are serving is sure to get a tick. Media that arrives meanwhile may postpone the
	// tick, so we assume the later time.
	return l.ticked != 0 && l.link.AgeOnArrival(max(s.due, s.ticked.Add(s.core.tickOf(s)))) <= s.core.repairBy
}

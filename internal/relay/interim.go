package relay

import (
	"cmp"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A packet that awaits its verdict has an interim record in this relay's tail (see [packetlog.Tail]), and a copy in the other relay's
// memory. If this relay dies, both its next process and the other relay upload the records that have not been withdrawn. See
// journal/bugs/waiting-packets-died-with-their-relay.md.

// stateInterim writes the first interim record of a packet that has just been queued, if it may be from on air. The packet is then as
// safe as one that is forwarded.
func (c *conn) stateInterim(now clock.Time, ssrc uint32, seq int64) {
	conditions := c.conditions(now)
	c.queue.StateInterim(now, ssrc, seq, &conditions, func(d onair.Departure) { c.logInterim(now, d) })
}

// logInterim writes the interim record that says where a waiting packet is to go if this relay dies.
func (c *conn) logInterim(now clock.Time, d onair.Departure) {
	s := c.room
	// The record names no source, because our source's offset may pass the record's time although no mixer has had the packet.
	run := trunk.Run{Speaker: c.speaker(), Stream: c.streamID(d.Since), Interim: d.Interim}
	run.Arrived = max(s.core.watermark+1, now.Add(s.core.lead)) // as in packetlog.History.Arrived
	if d.Exit != onair.ToTrack {
		run.Stream = trunk.QuarantineStream(uint64(run.Stream))
	}
	if d.Exit == onair.ToQuarantine && s.noQuarantine {
		run.Interim, d.Packet.Payload = trunk.Withdrawn, nil
	}
	run.Records = d.Packet.Append(nil)
	trunk.Shift(run.Records, s.core.lead)
	s.log.Interim(run)
	for _, sub := range s.subscriptions {
		if sub.takesInterim() && sub.to.pipe.backlog() < maxBacklog {
			sub.to.say(trunk.Message{Kind: trunk.Packets, ID: sub.id, Run: run})
			sub.to.flushIfFull()
		}
	}
}

// takesInterim reports whether the subscriber gets our interim records. It must be the room's other relay, and the cell's upgrade must be
// finished, since an older build would take a record for a packet.
func (s *subscription) takesInterim() bool {
	return (s.scope == trunk.Peer || s.scope == trunk.Backup) && s.room.spec.sharesInterim
}

// interimSince returns when the other relay last subscribed. It may lack the interim records from before then.
func (s *roomState) interimSince() (since clock.Time) {
	for _, sub := range s.subscriptions {
		if sub.takesInterim() {
			since = max(since, sub.began)
		}
	}
	return since
}

// tendInterim drops the other relay's interim records as they expire. If that relay falls silent, it moves them into our own log.
func (s *roomState) tendInterim(now clock.Time) {
	copies, l := &s.interim, cmp.Or(s.link, s.backupLink)
	switch {
	case copies.Empty():
		return
	case l != nil && s.interimFrom == s.spec.peerSource:
		copies.Heard(l.UpTo())
	case l == nil && s.lostAt != 0: // We have unsubscribed, so the silence is no sign of a death.
		copies.Heard(never)
	}
	if now.Add(s.core.lead).Sub(copies.HeardAt()) > rtc.Patience {
		s.log.Adopt(copies)
	}
}

// receiveInterim takes an interim record of the other relay's.
func (s *roomState) receiveInterim(run trunk.Run) {
	if s.interimFrom != s.spec.peerSource {
		s.log.Adopt(&s.interim)
		s.interimFrom = s.spec.peerSource
	}
	s.interim.Take(run)
}

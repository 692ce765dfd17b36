package packetlog

import (
	"cmp"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A packet that awaits its verdict is in no history. It has a [trunk.Interim] record instead, whose times are on the room clock.
// Such a record becomes a block only if its relay dies, so a packet that proves to be off air reaches no mixer and no store.

// InterimLife is the least time for which an interim record stays valid. The record of a packet that waits longer must be written again.
const InterimLife = (keptGenerations - 1) * generationTime

// notAPacket opens each interim record in the tail that has no payload. It reads as the size of a packet that is cut short, so a relay
// of format 9 skips the record. That relay takes any other for a packet. See journal/bugs/an-older-relay-handed-in-withdrawals.md.
const notAPacket = "\xff\xff"

// Interim writes one of the relay's own interim records to the tail.
func (l *Log) Interim(run trunk.Run) {
	var p trunk.Packet
	lane := audioLane
	if p.Read(run.Records); p.Video {
		lane = videoLane
	}
	if run.Interim != trunk.Stated {
		run.Records = append([]byte(notAPacket), run.Records...)
	}
	l.tail.reserve(lane, len(run.Records))
	l.tail.say(lane, l.room, trunk.Message{Kind: trunk.Packets, Run: run})
}

// InterimRecords holds one relay's interim records for one room, as long as they are valid. The zero value has none.
type InterimRecords struct {
	runs    map[packetID]interimRecord
	heardAt clock.Time
}

type interimRecord struct {
	trunk.Run
	lapses clock.Time // by then the packet has left its queue, or has a newer record
}

// Take keeps a copy of the relay's next record. Two records of one packet may name different streams, but their
// streams have the same serial number.
func (r *InterimRecords) Take(run trunk.Run) {
	var p, stated trunk.Packet
	p.Read(run.Records)
	id := idOf(run, p)
	id.track.Stream, id.straggler = trunk.QuarantineStream(uint64(run.Stream)), false
	if r.heardAt = max(r.heardAt, run.Arrived); r.runs == nil {
		r.runs = map[packetID]interimRecord{}
	}
	switch last, stands := r.runs[id]; {
	case run.Interim == trunk.Stated:
		run.Records = slices.Clone(run.Records)
		r.runs[id] = interimRecord{run, run.Arrived.Add(InterimLife + generationTime)}
	case run.Interim == trunk.Redated && stands:
		stated.Read(last.Records)
		p.Payload = stated.Payload
		run.Records = p.Append(nil)
		r.runs[id] = interimRecord{run, last.lapses}
	case run.Interim == trunk.Withdrawn && stands:
		// The packet itself may still be on its way to us. So its record stays until a watermark covers the time at
		// which the packet left its queue.
		last.Interim, last.lapses = trunk.Withdrawn, run.Arrived
		r.runs[id] = last
	}
}

// dropWithdrawn drops the withdrawn records at once. That is safe for records from a tail, where a packet is in
// the same batch as its withdrawal.
func (r *InterimRecords) dropWithdrawn() {
	maps.DeleteFunc(r.runs, func(_ packetID, record interimRecord) bool { return record.Interim == trunk.Withdrawn })
}

// Empty reports whether there is no record.
func (r *InterimRecords) Empty() bool { return len(r.runs) == 0 }

// HeardAt returns the latest time at which the records' relay is known to have been alive.
func (r *InterimRecords) HeardAt() clock.Time { return r.heardAt }

// Heard takes a watermark from the records' relay, and drops the records that have expired by then.
func (r *InterimRecords) Heard(upTo clock.Time) {
	r.heardAt = max(r.heardAt, upTo)
	if maps.DeleteFunc(r.runs, func(_ packetID, record interimRecord) bool { return record.lapses <= upTo }); r.Empty() {
		*r = InterimRecords{}
	}
}

// LapseBy makes all the present records expire no later than t.
func (r *InterimRecords) LapseBy(t clock.Time) {
	for id, record := range r.runs {
		r.runs[id] = interimRecord{record.Run, min(record.lapses, t)}
	}
}

// Adopt moves the records of a dead relay into the store. They name no source, so no offset passes them, and all are handed in.
func (l *Log) Adopt(r *InterimRecords) {
	byStreamAndTime := func(a, b interimRecord) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(FirstCapture(a.Records), FirstCapture(b.Records)))
	}
	for _, record := range slices.SortedFunc(maps.Values(r.runs), byStreamAndTime) {
		l.Restore(0, record.Run)
	}
	l.storeFetched()
	*r = InterimRecords{}
}

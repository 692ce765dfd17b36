package wan

import (
	"crypto/subtle"
	"maps"
	"time"
)

// A sender packs the bytes of many channels into datagrams, and keeps those until they are acknowledged.
type sender struct {
	sealer
	send func(datagram []byte)

	body    []byte            // of the next datagram
	last    map[uint32]uint64 // the latest datagram of each channel, until that is acknowledged
	acked   uint64
	unacked []sent
	lastAck uint64
	rtt     time.Duration

	group      []byte // the body of the next parity
	groupBegan time.Time
}

type sent struct {
	datagram []byte
	at       time.Time
	again    bool
}

func newSender(s sealer, send func([]byte)) *sender {
	return &sender{sealer: s, send: send, last: map[uint32]uint64{}}
}

func (s *sender) next() uint64 { return s.acked + uint64(len(s.unacked)) + 1 }

// fits reports whether so many more bytes may be added.
func (s *sender) fits(size int) bool { return len(s.unacked)+2+size/(maxBody-chunkHeader) < window }

// add appends bytes to a channel, and sends the datagrams that they fill.
func (s *sender) add(now time.Time, channel uint32, b []byte) {
	for len(b) > 0 {
		if len(s.body)+chunkHeader >= maxBody {
			s.sendBody(now)
		}
		var ago uint16
		if last := s.last[channel]; last > s.acked {
			ago = uint16(s.next()-last) + 1
		}
		size := min(len(b), maxBody-chunkHeader-len(s.body))
		s.body = le.AppendUint16(le.AppendUint16(le.AppendUint32(s.body, channel), ago), uint16(size))
		s.body, b, s.last[channel] = append(s.body, b[:size]...), b[size:], s.next()
	}
}

// flush ends a batch.
func (s *sender) flush(now time.Time) {
	if len(s.body) > 0 {
		s.sendBody(now)
	}
	if len(s.group) > 0 && now.Sub(s.groupBegan) >= groupTime {
		s.sendParity()
	}
}

func (s *sender) sendBody(now time.Time) {
	datagram := s.seal(data, s.next(), s.body)
	s.unacked = append(s.unacked, sent{datagram: datagram, at: now})
	s.send(datagram)
	if len(s.group) == 0 {
		s.groupBegan = now
	}
	s.group = append(s.group, make([]byte, max(0, 1+len(s.body)-len(s.group)))...)
	subtle.XORBytes(s.group[1:], s.group[1:], s.body)
	s.body = s.body[:0]
	if s.group[0]++; s.group[0] == groupSize {
		s.sendParity()
	}
}

func (s *sender) sendParity() {
	s.send(s.seal(parity, s.next()-uint64(s.group[0]), s.group))
	s.group = s.group[:0]
}

// receive takes a datagram, and reports whether it is a new and authentic ack.
func (s *sender) receive(now time.Time, datagram []byte) bool {
	k, number, body, ok := s.open(datagram)
	if !ok || k != ack || number <= s.lastAck || len(body) < 16 {
		return false
	}
	s.lastAck = number
	if highest := s.find(le.Uint64(body[8:])); highest != nil && !highest.again {
		s.rtt = now.Sub(highest.at)
	}
	if upTo := le.Uint64(body); s.find(upTo) != nil {
		clear(s.unacked[:upTo-s.acked])
		s.unacked, s.acked = s.unacked[upTo-s.acked:], upTo
		maps.DeleteFunc(s.last, func(_ uint32, last uint64) bool { return last <= upTo })
	}
	for missing := body[16:]; len(missing) >= 8; missing = missing[8:] {
		if lost := s.find(le.Uint64(missing)); lost != nil && (!lost.again || now.Sub(lost.at) > s.rtt+2*ackEvery) {
			s.retransmit(now, lost)
		}
	}
	return true
}

// probe sends the newest datagram again. A full window whose end is lost would otherwise bring no ack.
func (s *sender) probe(now time.Time) {
	if newest := s.find(s.next() - 1); newest != nil {
		s.retransmit(now, newest)
	}
}

func (s *sender) retransmit(now time.Time, lost *sent) {
	lost.at, lost.again = now, true
	s.send(lost.datagram)
}

func (s *sender) find(number uint64) *sent {
	if number <= s.acked || number >= s.next() {
		return nil
	}
	return &s.unacked[number-s.acked-1]
}

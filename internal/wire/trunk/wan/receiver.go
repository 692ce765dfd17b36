package wan

import (
	"crypto/subtle"
	"slices"
	"time"
)

// A receiver puts each channel's bytes back in order.
type receiver struct {
	sealer
	deliver func(channel uint32, b []byte)

	bodies        map[uint64][]byte // of the data after whole, and of the last group before
	parities      map[uint64][]byte // of the groups that lack data
	whole         uint64            // all data up to this has come
	highest       uint64
	waiting       map[uint32][]chunk // in order, for each channel that lacks an earlier one
	acks, overdue uint64             // overdue was the highest at the last ack
	ackedAt       time.Time
}

type chunk struct {
	number, after uint64 // its datagram, and that of the channel's previous chunk or 0
	bytes         []byte
}

func newReceiver(s sealer, deliver func(uint32, []byte)) *receiver {
	return &receiver{sealer: s, deliver: deliver, bodies: map[uint64][]byte{}, parities: map[uint64][]byte{}, waiting: map[uint32][]chunk{}}
}

func (r *receiver) has(number uint64) bool { return number <= r.whole || r.bodies[number] != nil }

// receive takes a datagram, and delivers all that it completes.
func (r *receiver) receive(datagram []byte) {
	switch k, number, body, ok := r.open(datagram); {
	case !ok || len(body) == 0 || number > r.whole+window:
		return
	case k == data && !r.has(number):
		r.take(number, body)
	case k == parity:
		r.parities[number] = body
	}
	for first, body := range r.parities {
		if r.mend(first, first+uint64(body[0]), body[1:]) {
			delete(r.parities, first)
		}
	}
}

// mend rebuilds a group's datagram if it lacks only one, and reports whether the group is whole.
func (r *receiver) mend(first, end uint64, sum []byte) bool {
	var lost uint64
	for number := first; number < end; number++ {
		if r.has(number) {
			continue
		}
		if lost != 0 {
			return false
		}
		lost = number
	}
	if lost != 0 {
		for number := first; number < end; number++ {
			subtle.XORBytes(sum, sum, r.bodies[number])
		}
		r.take(lost, sum)
	}
	return true
}

func (r *receiver) take(number uint64, body []byte) {
	late := number < r.highest
	r.bodies[number], r.highest = body, max(r.highest, number)
	for ; r.has(r.whole + 1); r.whole++ {
		delete(r.bodies, r.whole-groupSize)
	}
	for len(body) >= chunkHeader {
		channel, ago, end := le.Uint32(body), uint64(le.Uint16(body[4:])), chunkHeader+int(le.Uint16(body[6:]))
		if end == chunkHeader || end > len(body) {
			break
		}
		c := chunk{number: number, bytes: body[chunkHeader:end]}
		if body = body[end:]; ago != 0 {
			c.after = number + 1 - ago
		}
		r.queue(channel, c)
	}
	if late {
		r.release()
	}
}

func (r *receiver) queue(channel uint32, c chunk) {
	queue := r.waiting[channel]
	i := len(queue)
	for i > 0 && queue[i-1].number > c.number {
		i--
	}
	if i == 0 && r.has(c.after) {
		r.deliver(channel, c.bytes)
	} else {
		r.waiting[channel] = slices.Insert(queue, i, c)
	}
}

// release delivers the chunks that no longer wait for anything.
func (r *receiver) release() {
	for channel, queue := range r.waiting {
		for ; len(queue) > 0 && r.has(queue[0].after); queue = queue[1:] {
			r.deliver(channel, queue[0].bytes)
		}
		if r.waiting[channel] = queue; len(queue) == 0 {
			delete(r.waiting, channel)
		}
	}
}

// ack returns an ack if one is due, and otherwise nil.
func (r *receiver) ack(now time.Time) []byte {
	if now.Sub(r.ackedAt) < ackEvery {
		return nil
	}
	body := le.AppendUint64(le.AppendUint64(nil, r.whole), r.highest)
	for number := r.whole + 1; number < r.overdue && len(body) < maxBody; number++ {
		if !r.has(number) {
			body = le.AppendUint64(body, number)
		}
	}
	r.acks, r.overdue, r.ackedAt = r.acks+1, r.highest, now
	return r.seal(ack, r.acks, body)
}

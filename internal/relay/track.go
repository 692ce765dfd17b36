package relay

import (
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The sizes of a track's index, in packets. Each is a power of two. An index starts with room for about
// two seconds of a small stream, and the largest holds that much of the most that a speaker may send.
const (
	firstAudioIndex = 128
	firstVideoIndex = 512
	maxIndex        = 4096
)

// A track is the packets of one RTP stream in a history, indexed by sequence number.
type track struct {
	history *packetlog.History
	index   []packetlog.Position // a ring; 0 for a packet that has not come
	newest  int64

	// added counts the packets that the ring has taken since the time in filling.
	added   int
	filling clock.Time
}

// forgotten is the entry of a packet that may have come, and is not held.
const forgotten packetlog.Position = 1

// entry returns where the position of packet seq is kept, or nil if that is out of the index's reach.
func (t *track) entry(seq int64) *packetlog.Position {
	if size := int64(len(t.index)); seq <= t.newest && seq > t.newest-size {
		return &t.index[seq&(size-1)]
	}
	return nil
}

// add stores p, unless it is a duplicate, and reports whether listeners may get it. A packet that is too old for the index to
// show a duplicate is stored for the log only. So a sequence number never changes its payload, which matters because a
// retransmission reuses its SRTP nonce.
func (t *track) add(now clock.Time, p *trunk.Packet) bool {
	size := int64(len(t.index))
	for seq := max(t.newest, p.Seq-size) + 1; seq <= p.Seq; seq++ {
		t.index[seq&(size-1)] = 0
	}
	t.newest = max(t.newest, p.Seq)
	entry := t.entry(p.Seq)
	if entry == nil || *entry == forgotten {
		t.history.Append(now, p)
		return false
	}
	if *entry != 0 {
		return false
	}
	*entry = t.history.Append(now, p)
	t.fit(now)
	return true
}

// fit counts a packet, and doubles an index that has filled too quickly. An index must reach back for as long
// as we wait for a lost packet, and for as long again while a listener waits for it.
func (t *track) fit(now clock.Time) {
	if t.added++; t.added == 1 {
		t.filling = now
	}
	size := int64(len(t.index))
	if t.added < len(t.index) {
		return
	}
	if size == maxIndex || now.Sub(t.filling) >= 2*rtc.Patience {
		t.added = 0
		return
	}
	larger := make([]packetlog.Position, 2*size)
	for seq := t.newest - size + 1; seq <= t.newest; seq++ {
		larger[seq&(2*size-1)], larger[(seq-size)&(2*size-1)] = t.index[seq&(size-1)], forgotten
	}
	t.index = larger
}

// get sets p from the packet of that number, if it is held.
func (t *track) get(seq int64, p *trunk.Packet) bool {
	entry := t.entry(seq)
	return entry != nil && t.history.Read(*entry, p)
}

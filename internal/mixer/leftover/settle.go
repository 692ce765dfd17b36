package leftover

import (
	"slices"
	"sort"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// postdated is how far in the future a packet's time must be, for it to be saved without waiting for its part.
const postdated = 5 * time.Second

// A settlement is the work of one Cut.
type settlement struct {
	*Keeper
	Cut
	out track.Builder
	// beforeMix has, for each source, an offset that passes none of the packets that only a receipt has settled.
	beforeMix feed.Offsets

	quarantines bool // the room keeps unverified packets
	unverified  int
}

// settle settles those of a flow's packets whose turn has come.
func (s *settlement) settle(f *flow) {
	if len(f.packets) == 0 {
		return
	}
	part, interval := numberOf(s.Part), new(s.air.interval(f.sender.id, f.Stream))
	chained := 0 // the packets before this have been considered as context
	for i := f.settled; i < len(f.packets); i++ {
		p := &f.packets[i]
		if p.settledIn != open {
			continue
		}
		if p.mixed && !s.Whole {
			p.settledIn = part
			s.noteMixed(p)
			continue
		}
		if !p.mixed && (!s.due(f.latest(i), interval) || slices.Contains(s.Unfinished, Receipt{f.Flow, p.seq})) {
			continue
		}
		if !s.Last && s.Now.Sub(p.seen).Abs() < room.UnboundedAge && f.awaitsReport(i) {
			continue // A sender report will soon show its place.
		}
		if p.padding {
			p.settledIn = part
			continue
		}
		verdict, decided := s.judge(f, i, interval)
		switch {
		case !decided:
			continue
		case verdict == room.OffAir || s.inOtherLayer(f, i):
		case verdict == room.OnAir:
			for j := s.contextFrom(f, i, chained, interval); j <= i; j++ {
				if !s.save(f, j, interval) {
					return
				}
			}
			chained = i + 1
		case !s.quarantine(f, i):
			return
		}
		if verdict != room.OnAir {
			undated := (f.At(i).Unbounded || p.mayBeFresh) && !f.Stream.Quarantined()
			p.unproven = undated || p.slack == 0 && s.onAirWith(trunk.SlackOf(0), f, i, interval)
		}
		p.settledIn = part
	}
}

// due reports whether it is time to settle a packet that the mix has not used, and that was captured by some time.
//
// The ledger may accept a part for its time alone, though its mixer had not heard of a later revocation. So a part
// saves nothing that is newer than itself. After the room's end there is no later revocation.
func (s *settlement) due(latest clock.Time, interval *interval) bool {
	if s.Last {
		return true
	}
	if interval.unknown {
		return s.Passed.Sub(latest).Abs() > memory
	}
	return latest < s.Passed || latest.Sub(s.Now) > postdated
}

// contextFrom returns the first of the packets that are to be saved with packet i. Those before chained need no second look.
func (s *settlement) contextFrom(f *flow, i, chained int, interval *interval) int {
	if !f.Video || chained == i {
		return i
	}
	key, _ := f.chain(i)
	first := max(key, chained)
	for j := first; j < i; j++ {
		if !f.packets[j].padding && !s.onAir(f, j, interval) {
			return i
		}
	}
	return first
}

// save reports false if the part is full.
func (s *settlement) save(f *flow, i int, own *interval) bool {
	p := &f.packets[i]
	if p.savedIn != open || s.Whole && p.settledIn == inherited && f.Layer == trunk.OnlyLayer {
		return true
	}
	if s.out.Size()+len(f.At(i).Payload) > MaxPartBytes {
		return false
	}
	p.savedIn = numberOf(s.Part)
	if f.Stream.Quarantined() {
		in, _ := s.evidence(p.slack, f, i, own)
		s.out.Add(f.sender.id, f.Stream.Promoted(&in.Revocation), new(f.placed(i)))
	} else {
		s.out.Add(f.sender.id, f.Stream, new(f.placed(i)))
	}
	return true
}

// placed returns packet i as it is saved.
func (f *flow) placed(i int) trunk.Packet {
	p := *f.At(i)
	p.Bounds, _ = f.place(i)
	if i+1 < len(f.packets) && f.Video { // A reader may lack the next packet, and some senders set no marker.
		next := &f.packets[i+1]
		p.Marker = p.Marker || next.seq == p.Seq+1 && next.time != p.Time && len(p.Payload) > 0 && !next.padding
	}
	return p
}

// inOtherLayer reports whether another simulcast layer has the picture of packet i: in the mix, or larger and decodable.
func (s *settlement) inOtherLayer(f *flow, i int) bool {
	for _, other := range s.flows {
		if !f.Video || !other.Video || other == f || other.Stream != f.Stream {
			continue
		}
		captured := f.At(i).Capture
		j := sort.Search(len(other.packets), func(j int) bool { return other.At(j).Capture >= captured.Add(-capture.SameInstant) })
		if j == len(other.packets) || other.At(j).Capture.Sub(captured).Abs() > capture.SameInstant {
			continue
		}
		last := j + len(other.frameAt(other.packets[j].seq)) - 1
		_, intact := other.chain(last)
		if better := intact && other.packets[last].marker && other.area > f.area; better || other.packets[last].mixed && !s.Whole {
			return true
		}
	}
	return false
}

package relay

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/bwe"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// A room with more than room.MaxLargeTiles cameras is a gallery. There the higher layers must
	// fit under galleryCeiling on any link. That is in bit/s, with the audio and the repair.
	galleryCeiling = 2.3e6
	// We budget at most maxRepairPerLoss times a link's random loss for its repair. Any more repair is left over
	// from congestion, and will pass.
	maxRepairPerLoss = 6
)

// allocate brings the order of the talkers up to date, and then each listener's layers.
func (s *roomState) allocate(now clock.Time, elapsed time.Duration) {
	s.talkers.Update(elapsed)
	cameras, simulcast := 0, false
	for i := range s.seats {
		if video := s.seats[i].video; video != nil {
			cameras, simulcast = cameras+1, simulcast || video.simulcast()
		}
	}
	s.gallery = simulcast && cameras > room.MaxLargeTiles
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && c.listening {
			c.listener.allocate(now)
		}
	}
}

// allocate sets the target layer of each of the listener's video slots.
func (l *listener) allocate(now clock.Time) {
	if audio := l.link.ReserveAudio(now); l.link.Bandwidth.Limited() || l.room.gallery {
		l.rationed = true
		l.chooseLayers(audio)
	} else if l.rationed {
		l.rationed = false
		l.targetTopLayers()
	}
}

func (l *listener) targetTopLayers() {
	for i := range l.videos {
		l.videos[i].target = topLayer
	}
}

// chooseLayers divides among the video slots what the audio leaves of the bandwidth estimate. Shared screens go first, and then the
// cameras of those who talk most.
func (l *listener) chooseLayers(audio float64) {
	b := &l.link.Bandwidth
	repair := min(l.link.RepairOverhead(), maxRepairPerLoss*b.RandomLoss())
	videos, slots := make([]bwe.Video, 0, room.Slots), make([]*videoSlot, 0, room.Slots)
	for _, seat := range l.room.talkers.Order() {
		i, ok := room.SlotOfSeat(l.seat, int(seat))
		if !ok || i >= l.slots[rtc.Video] {
			continue
		}
		slot, source := &l.videos[i], l.sourceOf(i)
		rates, ok := layerRates(source.video, repair)
		if !ok {
			slot.target = 0 // A camera that starts is shown at once, and the pacer guards the link until its bitrate is known.
			continue
		}
		video, place := bwe.Video{Rates: rates, Layer: slot.target, Screen: source.Video == room.Screen}, len(videos)
		if video.Screen {
			place = 0
		}
		videos, slots = slices.Insert(videos, place, video), slices.Insert(slots, place, slot)
	}
	ceiling := math.Inf(1)
	if l.room.gallery {
		ceiling = galleryCeiling
	}
	b.Allocate(audio, ceiling, videos)
	for i, slot := range slots {
		slot.target = videos[i].Layer
	}
}

// layerRates returns the bitrate of each running layer of a stream, with a share added for repair.
// It reports false if the stream is nil, or none of its layers has been measured.
func layerRates(s *stream, repair float64) (rates [bwe.MaxLayers]float64, ok bool) {
	if s == nil {
		return rates, false
	}
	for i, l := range s.layers[:min(len(s.layers), len(rates))] {
		if l.running() && l.bitrate > 0 {
			rates[i], ok = float64(l.bitrate)*(1+repair), true
		}
	}
	return rates, ok
}

// deliverPaced queues as much video as a limited link has room for after the audio.
// The slots take turns to go first. One that waits for the keyframe of a lower layer gets only what the others leave.
func (l *listener) deliverPaced(now clock.Time, tick time.Duration) {
	b, out := &l.link.Bandwidth, &l.room.core.outbox
	budget := b.VideoBudget(now, tick) - out.WireSize(0)
	first := l.turn
	for _, leftovers := range [...]bool{false, true} {
		for n := range l.slots[rtc.Video] {
			i := (first + n) % l.slots[rtc.Video]
			slot, source := &l.videos[i], l.videoOf(now, i)
			if !leftovers {
				slot.limitLag(source, b.Congested())
			}
			if !slot.follow(now, source) || slot.aboveTarget() != leftovers {
				continue
			}
			for budget > 0 {
				before := out.Queued()
				if l.deliverVideo(now, i, 1) == 0 {
					break
				}
				budget, l.turn = budget-out.WireSize(before), i+1
			}
			l.room.hurry()
		}
	}
}

// Abandoned implements [downlink.Slots]. A limited link has no room for video of a layer that the slot is leaving or has left.
func (l *listener) Abandoned(now clock.Time, id downlink.PacketID) bool {
	slot := &l.videos[id.Slot]
	left := func() bool {
		return slot.from == nil || slot.aboveTarget() || slot.newest.Widen(id.Seq) < slot.switched
	}
	return l.room.shed(now) || l.link.Bandwidth.Limited() && left()
}

// aboveTarget reports whether the slot still sends a layer that it has been told to leave for a lower one.
func (s *videoSlot) aboveTarget() bool {
	return s.from != nil && s.target != noLayer && s.from.bitrate > s.from.stream.layerFor(s.target).bitrate
}

// limitLag keeps a paced slot near the present, since a narrow link has little bandwidth for catching up. The slot opens only on a recent
// keyframe. It drops the frames that have grown too old during congestion, or while it waited for a lower layer.
func (s *videoSlot) limitLag(source *stream, congested bool) {
	if source == nil {
		return
	}
	oldest := source.captured().Add(-skipAfter)
	s.notBefore = max(s.notBefore, oldest)
	var next trunk.Packet
	mustShed := s.from != nil && (congested || s.aboveTarget())
	if mustShed && s.from.get(s.next, &next) && next.Capture < oldest {
		s.from = nil
	}
}

// reactToCongestion lowers the listener's layers without waiting for the room's next allocation.
func (l *listener) reactToCongestion(now clock.Time) {
	l.room.core.counts[countCongestions]++
	l.allocate(now)
}

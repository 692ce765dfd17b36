package relay

import (
	"math"
	"slices"
	"time"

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
	// The repair of random loss adds at most maxRepairPerLoss times that loss. More is left over from congestion, and will pass.
	maxRepairPerLoss = 6
	// Audio comes in talk spurts. So its reserve rises at once, and falls by this share at each allocation.
	audioRelease = 1.0 / 16
)

// A bandwidth is what one listener's downlink can carry, and how much of that their audio needs.
type bandwidth struct {
	bwe.Estimator
	allocated clock.Time
	rationed  bool // the slots' targets come from chooseLayers
	// The audio's payloads, which each level of RED repeats, and its headers.
	audioPayloads, audioHeaders audioReserve
	maxREDDepth                 uint8
}

// An audioReserve is the recent peak of a bitrate.
type audioReserve struct {
	bytes int     // since the last allocation
	rate  float64 // in bit/s
}

func (r *audioReserve) update(elapsed time.Duration) {
	r.bytes, r.rate = 0, max(float64(8*r.bytes)/elapsed.Seconds(), r.rate*(1-audioRelease))
}

// audioRate returns the audio's bitrate with RED of some depth.
func (b *bandwidth) audioRate(depth uint8) float64 {
	return b.audioHeaders.rate + float64(1+depth)*b.audioPayloads.rate
}

// redDepth returns the depth of RED that the link's loss calls for, as far as the link has room for it.
func (b *bandwidth) redDepth() uint8 { return min(redDepth(b.RandomLoss()), b.maxREDDepth) }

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
			c.allocate(now)
		}
	}
}

// allocate sets the target layer of each of the listener's video slots.
func (c *conn) allocate(now clock.Time) {
	d, b := c.downlink, &c.downlink.bandwidth
	if elapsed := now.Sub(b.allocated); elapsed >= bwe.Window {
		b.allocated = now
		b.audioPayloads.update(elapsed)
		b.audioHeaders.update(elapsed)
	}
	for b.maxREDDepth = maxREDDepth; b.maxREDDepth > 0 && !b.Fits(b.audioRate(b.maxREDDepth)); {
		b.maxREDDepth--
	}
	if b.Limited() || c.room.gallery {
		b.rationed = true
		c.chooseLayers()
	} else if b.rationed {
		b.rationed = false
		d.targetTopLayers()
	}
}

func (d *downlink) targetTopLayers() {
	for i := range d.videos {
		d.videos[i].target = topLayer
	}
}

// chooseLayers shares the estimate among the slots: shared screens first, and then by who talks.
func (c *conn) chooseLayers() {
	d, b := c.downlink, &c.downlink.bandwidth

	repair := min(d.repair.budget.overhead(), maxRepairPerLoss*b.RandomLoss())
	videos, slots := make([]bwe.Video, 0, room.Slots), make([]*videoSlot, 0, room.Slots)
	for _, seat := range c.room.talkers.Order() {
		i, ok := room.SlotOfSeat(c.seat, int(seat))
		if !ok || i >= d.slots[rtc.Video] {
			continue
		}
		slot, source := &d.videos[i], c.sourceOf(i)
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
	audio, ceiling := b.audioRate(0), math.Inf(1)
	if c.formats.SlotRED != [rtc.Codecs]uint8{} {
		audio = b.audioRate(b.redDepth())
	}
	if c.room.gallery {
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

// deliverPaced queues as much video as a limited link has room for after the audio, and returns the number of packets.
// The slots take turns to go first. One that waits for the keyframe of a lower layer gets only what the others leave.
func (c *conn) deliverPaced(now clock.Time, tick time.Duration) (sent int) {
	d, out := c.downlink, &c.core().outbox
	budget := d.bandwidth.VideoBudget(now, tick) - out.wireSize(0)
	first := d.turn
	for _, leftovers := range [...]bool{false, true} {
		for n := range d.slots[rtc.Video] {
			i := (first + n) % d.slots[rtc.Video]
			slot, source := &d.videos[i], c.videoOf(now, i)
			if !leftovers {
				slot.limitLag(source, d.bandwidth.Congested())
			}
			if !slot.follow(now, source) || slot.aboveTarget() != leftovers {
				continue
			}
			for budget > 0 {
				before := len(out.queued)
				if c.deliverVideo(now, i, 1) == 0 {
					break
				}
				budget, sent, d.turn = budget-out.wireSize(before), sent+1, i+1
			}
			c.room.hurry()
		}
	}
	return sent
}

// worthRetransmitting reports whether the listener's link has room for a packet to be sent again. A limited link
// has none while it is backlogged, nor for video of a layer that the slot is leaving or has left.
func (d *downlink) worthRetransmitting(q request) bool {
	i, kind, _ := rtc.SlotOf(q.ssrc)
	if kind == rtc.Audio || !d.bandwidth.Limited() {
		return !d.bandwidth.Backlogged(q.at)
	}
	slot := &d.videos[i]
	return !d.bandwidth.Backlogged(q.at) && slot.from != nil && !slot.aboveTarget() && slot.newest.Widen(q.seq) >= slot.switched
}

// aboveTarget reports whether the slot still sends a layer that it has been told to leave for a lower one.
func (s *videoSlot) aboveTarget() bool {
	return s.from != nil && s.target != noLayer && s.from.bitrate > s.from.stream.layerFor(s.target).bitrate
}

// limitLag keeps a paced slot near the present, since a narrow link has little to spare for catching up. The slot opens
// only on a recent keyframe. It gives up the frames that congestion, or the wait for a lower layer, has left too old.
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

// probe sends the padding that a bandwidth probe needs beside this tick's media.
func (c *conn) probe(now clock.Time, tick time.Duration) {
	if bytes := c.downlink.bandwidth.Padding(now, tick); bytes > 0 {
		c.core().counts[countProbeBytes] += uint64(c.pad(bytes))
		c.sendQueued(now, nil)
		c.room.hurry()
	}
}

// reactToCongestion lowers the listener's layers without waiting for the room's next allocation.
func (c *conn) reactToCongestion(now clock.Time) {
	c.core().counts[countCongestions]++
	c.allocate(now)
}

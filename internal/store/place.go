package store

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A latePacket is one that a relay has handed in.
type latePacket struct {
	trunk.Packet
	run      *addendum.Run
	placed   capture.Bounds // the best that the rest of the upload gives
	evidence room.Evidence
}

// A lateFlow is the packets of an upload that share a numbering, in the order of their numbers.
type lateFlow []*latePacket

func (f lateFlow) Len() int               { return len(f) }
func (f lateFlow) At(i int) *trunk.Packet { return &f[i].Packet }

// placeRuns returns the packets of some runs in their order, each placed as a mixer would place it.
// The packets of the later runs only help to place the others.
func placeRuns(runs, later []addendum.Run) (all []*latePacket) {
	type flowID struct {
		speaker room.Speaker
		track.Flow
	}
	flows, senders := map[flowID]lateFlow{}, senders{}
	for i, list := range [][]addendum.Run{runs, later} {
		for j := range list {
			run := &list[j]
			for p := range run.Packets() {
				id, late := flowID{run.Speaker, track.Flow{Stream: run.Stream, Layer: p.Layer, Codec: p.Codec()}}, &latePacket{Packet: p, run: run}
				if flows[id] = append(flows[id], late); i == 0 {
					all = append(all, late)
				}
				senders.of(run).Observe(p.Codec().Kind(), p.Bounds)
			}
		}
	}
	for _, f := range flows {
		slices.SortStableFunc(f, func(a, b *latePacket) int { return cmp.Compare(a.Seq, b.Seq) })
		f.place(senders.of(f[0].run))
	}
	return all
}

// place goes back from the flow's last packet, and places each by the quickest of those that followed it within a stall's length.
// A mixer takes the newest packet that it has, but an upload may span minutes, in which the sender's timestamps may stand still or jump.
func (f lateFlow) place(sender *capture.Estimator) {
	quickest := f[len(f)-1]
	for i, p := range slices.Backward(f) {
		if !track.Quicker(&quickest.Packet, &p.Packet) || quickest.run.Arrived.Sub(p.run.Arrived) > room.LongestStall {
			quickest = p
		}
		e, run := &p.evidence, p.run
		p.placed, *e = track.Place(&p.Packet, track.Bounds(f, i, run.Arrived.Sub(p.Capture)), &quickest.Packet, sender)
		e.Speaker, e.Source, e.Arrived, e.Sent = run.Speaker, run.Source, run.Arrived, run.Arrived
		if e.Earliest, e.Quarantined = run.Slack.Earliest(&p.Packet), run.Stream.Quarantined(); p.Straggler {
			e.Sent = e.Latest // Only a straggler's own upper bound has been proved.
		}
	}
}

// senders has an estimator for each client of a speaker, in each on-air interval. Any other may have another clock.
type senders map[senderID]*capture.Estimator

type senderID struct {
	speaker room.Speaker
	stream  trunk.Stream // the first that was seen
}

func (s senders) of(run *addendum.Run) *capture.Estimator {
	for id, estimator := range s {
		if id.speaker == run.Speaker && id.stream.SameClient(run.Stream) && id.stream.BeganWith(run.Stream) {
			return estimator
		}
	}
	estimator := new(capture.Estimator)
	s[senderID{run.Speaker, run.Stream}] = estimator
	return estimator
}

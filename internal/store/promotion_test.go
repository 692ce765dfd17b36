package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A relay has heard nothing since the guest's first join, and hands in all of their packets as unverified. Each may be 1 s old.
func TestAStorePromotesJustWhatTheAirLogProvesOfTheSameSeating(t *testing.T) {
	promotions := 0
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newShow(t)
			history := s.drawHistory(rand.New(rand.NewPCG(seed, 10)))
			if seed%2 > 0 {
				s.retire()
			}
			var all []probe
			var runs []addendum.Run
			for at := 0.6; at < 90; at += 0.5 {
				for _, video := range []bool{false, true} {
					p := trunk.Packet{Video: video, Marker: true, Seq: int64(at * 100), Straggler: true}
					p.Capture, p.Time, p.Payload = second(at), p.Codec().Ticks(second(at)), binary.AppendUvarint(nil, uint64(len(all)))
					p.AllowPromotion(history[1].seat.Since)
					run := trunk.Run{Speaker: guest, Stream: trunk.QuarantineStream(1), Slack: 1000, Records: p.Append(nil)}
					all, runs = append(all, probe{at: at, video: video}), append(runs, addendum.Run{Run: run, Arrived: second(at + 30)})
				}
			}
			s.handInAt(storeClock(), runs...)
			tracked := map[int]trunk.Stream{}
			for _, p := range s.packets(feed.SpeakerMedia) {
				i, _ := binary.Uvarint(p.Payload)
				tracked[int(i)] = p.Stream
			}
			for i, p := range all {
				// between returns the states of the seat from one time to another.
				between := func(from, to float64) []moment {
					after := func(t float64) int { return slices.IndexFunc(history, func(m moment) bool { return m.from > t }) }
					return history[max(1, after(from)-1):after(to)]
				}
				offAir := func(m moment) bool { return !m.onAir(p.video) }
				left := slices.ContainsFunc(between(0, p.at), func(m moment) bool { return m.op == room.Leave })
				margin := room.MaxClockError.Seconds() + 0.1
				switch stream, promoted := tracked[i]; {
				case promoted && (left || slices.ContainsFunc(between(p.at-1, p.at), offAir)):
					t.Fatalf("%+v is in the track, after %+v", p, between(0, p.at))
				case promoted && !stream.Within(between(p.at, p.at)[0].seat.Since):
					t.Fatalf("%+v is not in the stream of its interval", p)
				case promoted:
					promotions++
				case !left && p.at > 1.5+margin && len(between(p.at-1-margin, p.at+margin)) == 1 && !offAir(between(p.at, p.at)[0]):
					t.Fatalf("%+v is not in the track, after %+v", p, between(0, p.at))
				}
			}
		})
	}
	if promotions == 0 {
		t.Error("nothing was promoted")
	}
}

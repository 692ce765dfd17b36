package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A moment is the guest's seat from a time on.
type moment struct {
	from    float64
	op      room.Op
	seat    room.Seat
	unmutes uint16
}

func (m moment) onAir(video bool) bool {
	return m.seat.Live() && (!video || m.seat.Shows() != room.NoVideo)
}

// drawHistory makes random changes of the guest's seat for 90 s, of those that the seats allow, and then ends the room.
func (s *show) drawHistory(random *rand.Rand) (history []moment) {
	own := []room.Op{room.Join, room.Join, room.Leave, room.VideoOff, room.CameraOn, room.ScreenOn}
	hosts := []room.Op{room.Mute, room.Unmute, room.Unmute, room.MuteVideo, room.UnmuteVideo, room.Backstage, room.OnStage, room.OnStage}
	seats := func() room.Seats {
		files, err := ledger.ReadFiles(s.t.Context(), s.kv, []room.ID{showID})
		s.must(err)
		return files[0].Seats
	}
	s.change(room.Join, guest, 0.5)
	history = []moment{{}, {from: 0.5, op: room.Join, seat: seats().Seat[new(seats()).Find(guest)]}}
	for at := 1.0; at < 90; {
		ops, by := own, guest
		if random.IntN(2) == 0 {
			ops, by = hosts, room.Host
		}
		op, before := ops[random.IntN(len(ops))], seats()
		if next, _, err := before.Apply(room.Change{Op: op, Speaker: guest, By: by}); err != nil || next.Version == before.Version {
			continue
		}
		s.change(op, by, at)
		now, after := moment{from: at, op: op}, seats()
		if i := after.Find(guest); i >= 0 {
			now.seat, now.unmutes = after.Seat[i], after.VideoUnmutes[i]
		}
		history, at = append(history, now), at+[]float64{0.25, 1, 3, 8}[random.IntN(4)]
	}
	s.change(room.End, room.Host, 99)
	return append(history, moment{from: 99, op: room.End})
}

// A probe is one packet, whose time of capture is known exactly.
type probe struct {
	at           float64
	video, onAir bool
	via          string
}

// probes returns a packet of each kind for each 500 ms, as three relays would hand it in: one that follows the seats, one that has
// heard nothing since the guest first went on air, and one that could verify nothing.
func probes(history []moment) (all []probe, runs []addendum.Run) {
	var first *moment
	for i, m := range history[:len(history)-1] {
		if first == nil && m.onAir(true) {
			first = &history[i]
		}
		for at := m.from + 0.1; at < history[i+1].from; at += 0.5 {
			for _, video := range []bool{false, true} {
				add := func(via string, stream trunk.Stream, unmutes uint16) {
					p := trunk.Packet{Video: video, Marker: true, Seq: int64(at * 100), Straggler: stream.Quarantined(), Unmutes: unmutes}
					p.Capture, p.Time = second(at), p.Codec().Ticks(second(at))
					p.Payload = binary.AppendUvarint(nil, uint64(len(all)))
					run := trunk.Run{Speaker: guest, Stream: stream, Slack: 20, Records: p.Append(nil)}
					all, runs = append(all, probe{at, video, m.onAir(video), via}), append(runs, addendum.Run{Run: run, Arrived: second(at + 0.04)})
				}
				if add("unverified", trunk.QuarantineStream(1), 0); m.onAir(video) {
					add("informed", trunk.NewStream(m.seat.Since, 2), m.unmutes)
				}
				if first != nil {
					add("cut off", trunk.NewStream(first.seat.Since, 3), first.unmutes)
				}
			}
		}
	}
	return all, runs
}

func TestNoHistoryOfASeatHasAStoreLoseOrLeakAPacket(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newShow(t)
			history := s.drawHistory(rand.New(rand.NewPCG(seed, 9)))
			if seed%3 > 0 {
				s.retire()
			}
			if seed%3 > 1 {
				s.must(s.archiver(s.kv).archive(t.Context()))
			}
			all, runs := probes(history)
			s.handInAt(storeClock(), runs...)
			found := func(kind feed.TrackKind) map[int]bool {
				set := map[int]bool{}
				for _, p := range s.packets(kind) {
					i, _ := binary.Uvarint(p.Payload)
					set[int(i)] = true
				}
				return set
			}
			tracked, quarantined := found(feed.SpeakerMedia), found(feed.Quarantine)
			for i, p := range all {
				var flaw string
				near := func(m moment) bool { return math.Abs(m.from-p.at) <= (room.MaxClockError + room.NoticeTime).Seconds() }
				switch {
				case tracked[i] && (!p.onAir || p.via == "unverified"):
					flaw = "is in the track"
				case p.onAir && !tracked[i] && !quarantined[i]:
					flaw = "is lost"
				case quarantined[i] && !p.onAir && !slices.ContainsFunc(history[1:], near):
					flaw = "is quarantined, though it is from off air and far from any change"
				default:
					continue
				}
				for _, m := range history {
					t.Logf("%v s: %s", m.from, m.op)
				}
				t.Fatalf("%+v %s", p, flaw)
			}
		})
	}
}

package leftover

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A probe is one packet, whose time of capture is known exactly.
type probe struct {
	frame        int64
	video, onAir bool
	via          string
}

// drawShow makes random changes of the host's seat, of which the keeper hears until some frame. It returns a packet of each kind
// for each frame, from a relay that follows the seats, one that has heard nothing since the join, and one that could verify nothing.
func (m *moderated) drawShow(random *rand.Rand, hearsUntil int64) (probes []probe, runs []trunk.Run, changes []string) {
	ops := []room.Op{
		room.Join, room.Join, room.Leave, room.VideoOff, room.CameraOn, room.Mute, room.Unmute, room.Unmute,
		room.MuteVideo, room.UnmuteVideo, room.Backstage, room.OnStage, room.OnStage,
	}
	joined, pace := m.seats.Seat[0].Since, 1+random.IntN(12)
	for n := int64(1); n < 250; n++ {
		op := ops[random.IntN(len(ops))]
		if _, _, err := m.seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host}); err == nil && random.IntN(pace) == 0 {
			if m.write(op, n); n < hearsUntil {
				m.Seat(frameTime(n), new(m.seats))
			}
			changes = append(changes, fmt.Sprint(n, ":", op))
		}
		seat, captured := m.seats.Seat[0], frameTime(n).Add(50*time.Millisecond)
		for _, video := range []bool{false, true} {
			onAir := seat.Live() && (!video || seat.Shows() != room.NoVideo)
			add := func(via string, stream trunk.Stream, unmutes uint16) {
				p := trunk.Packet{Video: video, VP8: video, Key: video, Marker: video, Seq: n, Straggler: stream.Quarantined(), Unmutes: unmutes}
				p.Bounds, p.Time = capture.Bounds{Capture: captured}, p.Codec().Ticks(captured)
				p.Payload = binary.BigEndian.AppendUint32([]byte{0x10}, uint32(len(probes)))
				probes = append(probes, probe{n, video, onAir, via})
				runs = append(runs, trunk.Run{Speaker: room.Host, Stream: stream, Source: 3, Arrived: captured, Slack: 1, Records: p.Append(nil)})
			}
			add("unverified", trunk.QuarantineStream(1), 0)
			if add("cut off", trunk.NewStream(joined, 2), 0); onAir {
				add("informed", trunk.NewStream(seat.Since, 3), m.seats.VideoUnmutes[0])
			}
		}
	}
	return probes, runs, changes
}

// The packets come in any order and over several parts, to a mixer that has followed the seats, has missed some changes, or is new.
func TestNoHistoryOfASeatHasAMixerLoseOrLeakAPacket(t *testing.T) {
	for seed := range uint64(120) {
		m, random := newModerated(t), rand.New(rand.NewPCG(seed, 4))
		probes, runs, changes := m.drawShow(random, []int64{0, 120, 250}[seed%3])
		if m.Seat(frameTime(260), new(m.seats)); seed%2 == 0 {
			random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		}
		tracked, quarantined := map[uint32]bool{}, map[uint32]bool{}
		for part := range 10 {
			for _, run := range runs[min(part, 4)*len(runs)/4 : min(part+1, 4)*len(runs)/4] {
				m.Receive(run)
			}
			m.cut(Cut{})
			for _, chunk := range m.last.Chunks {
				packets, _ := track.Decode(chunk.Data)
				for _, p := range packets {
					map[bool]map[uint32]bool{false: tracked, true: quarantined}[chunk.Quarantined][binary.BigEndian.Uint32(p.Payload[1:])] = true
				}
			}
			m.answer()
		}
		for i, p := range probes {
			inTrack, inQuarantine := tracked[uint32(i)], quarantined[uint32(i)]
			if inTrack && (!p.onAir || p.via == "unverified") || p.onAir && !inTrack && !inQuarantine {
				t.Errorf("seed %d: %+v is in the track: %v, and in the quarantine: %v, after %v", seed, p, inTrack, inQuarantine, changes)
				break
			}
		}
	}
}

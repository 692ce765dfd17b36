package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
)

func TestOnlyACostlyRoomHasAnExcess(t *testing.T) {
	talking, flooding := align.Report{Decoded: 45, Packets: 250}, align.Report{Decoded: 192, Packets: 1500}
	for _, tt := range []struct {
		name     string
		engine   room.Engine
		speakers int
		speed    float64
		part     receipt
		want     int64 // millicores
	}{
		{"six who all talk", room.Synthetic, 6, 1, receipt{report: talking}, 0},
		{"six at their limits", room.Synthetic, 6, 1, receipt{report: flooding}, 7},
		{"a replay", room.Synthetic, 6, 1, receipt{lag: time.Second, report: align.Report{Decoded: 45, Packets: 10_000}}, 0},
		{"a camera at its price", room.Real, 1, 1, receipt{took: 195 * time.Millisecond}, 0},
		{"that on a slow core", room.Real, 1, 0.5, receipt{took: 390 * time.Millisecond}, 0},
		{"a hostile camera", room.Real, 1, 1, receipt{took: 680 * time.Millisecond}, 778},
		{"one that keeps its room late", room.Real, 1, 1, receipt{lag: time.Second, took: 680 * time.Millisecond}, 778},
	} {
		p := &assignment{placement: room.Placement{Engine: tt.engine}, speakers: tt.speakers}
		for range 64 {
			p.meter(&tt.part, tt.speed)
		}
		if got := p.usage.Excess().CPU / 1000; got != tt.want {
			t.Errorf("%s: %d millicores, want %d", tt.name, got, tt.want)
		}
	}
}

func TestARoomsWorkReachesItsMeter(t *testing.T) {
	s := newRealShow(t, "320x180")
	s.run(2*time.Second, true)
	s.now, _ = s.room.Due(s.now)
	draft := s.room.Cut(s.now)
	draft.Encode(nil)
	if r := s.room.Report(); draft.took() <= 0 || r.Packets == 0 || r.Bytes < r.Packets {
		t.Errorf("the codec took %v for %d packets of %d bytes", draft.took(), r.Packets, r.Bytes)
	}
}

func assignmentsOn(size tariff.Cost, engine room.Engine, rooms, speakers int) (assignments []*assignment) {
	pools := tariff.NewPools()
	resize(pools, size, 0)
	for range rooms {
		assignments = append(assignments, &assignment{
			placement: room.Placement{Engine: engine}, speakers: speakers, usage: tariff.Meter{Pools: pools},
		})
	}
	return assignments
}

// The first room has a 1080p camera from the start. Then half of the rooms take all that they are lent.
func TestCostlyCamerasGetOnlyWhatTheirMixerCanSpare(t *testing.T) {
	const ms, encoding, sure, size = time.Millisecond, 290 * time.Millisecond, 200 * time.Millisecond, 4_100_000
	assignments := assignmentsOn(tariff.Cost{CPU: size, Bytes: 1e9}, room.Real, 8, 1)
	wants := []time.Duration{330 * ms, 90 * ms, 90 * ms, 90 * ms, 90 * ms, 90 * ms, 90 * ms, 90 * ms}
	for part := range 120 {
		if part == 20 {
			copy(wants[4:], []time.Duration{600 * ms, 600 * ms, 600 * ms, 600 * ms})
		}
		var sum time.Duration
		for i, p := range assignments {
			got := min(wants[i], sure)
			if wants[i] > sure {
				got += p.lender(1).Lend(1, sure, wants[i]-sure)
			}
			if i < 4 && got != wants[i] {
				t.Fatalf("in part %d, room %d got %v of %v", part, i, got, wants[i])
			}
			sum += encoding + got
			p.meter(&receipt{took: (encoding + got) / 2}, 1)
		}
		if part != 20 && sum.Microseconds() > size { // A loan that is recalled has already been spent on its part.
			t.Fatalf("in part %d, the rooms took %v a second", part, sum)
		}
	}
}

func TestAFullMixerHasTheRelaysCapARoom(t *testing.T) {
	for name, tt := range map[string]struct {
		engine room.Engine
		part   receipt
		costly bool
	}{
		"six who all talk":     {room.Synthetic, receipt{report: align.Report{Decoded: 45, Packets: 250, Bytes: 130_000}, saved: 51_000}, false},
		"a flood of packets":   {room.Synthetic, receipt{report: align.Report{Decoded: 192, Packets: 1500}}, true},
		"a flood of bytes":     {room.Real, receipt{report: align.Report{Packets: 2500, Bytes: 3e6}}, true},
		"huge saved tracks":    {room.Real, receipt{report: align.Report{Packets: 1000, Bytes: 1e6}, saved: 1e6}, true},
		"a codec that is slow": {room.Real, receipt{took: time.Second}, false},
	} {
		for _, size := range []tariff.Cost{{}, {CPU: 1e7, Bytes: 1e9}} {
			p := assignmentsOn(size, tt.engine, 1, 6)[0]
			for range 20 {
				p.meter(&tt.part, 1)
			}
			if p.capped != (tt.costly && size.CPU == 0) {
				t.Errorf("%s on a mixer of %+v: capped is %v", name, size, p.capped)
			}
		}
	}
}

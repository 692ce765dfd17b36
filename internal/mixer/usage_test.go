package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/room"
)

func TestOnlyADearRoomHasAnExcess(t *testing.T) {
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
		{"a camera at its price", room.Real, 1, 1, receipt{took: 115 * time.Millisecond}, 0},
		{"that on a slow core", room.Real, 1, 0.5, receipt{took: 230 * time.Millisecond}, 0},
		{"a hostile camera", room.Real, 1, 1, receipt{took: 400 * time.Millisecond}, 453},
		{"one that keeps its room late", room.Real, 1, 1, receipt{lag: time.Second, took: 400 * time.Millisecond}, 453},
	} {
		p := &post{placement: room.Placement{Engine: tt.engine}, speakers: tt.speakers}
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

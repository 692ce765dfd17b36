package heartbeat

import (
	"context"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

var keys = NewKeys(mesh.Secret("the secret of a cell under test"))

func TestOnlyTheCellsOwnHeartbeatsAreOpened(t *testing.T) {
	datagram, _ := keys.seal(Heartbeat{Node: "mixer-0"})
	rotating := NewKeys(mesh.Secret("a new secret\nthe secret of a cell under test"))
	if h, err := rotating.open(datagram); err != nil || h.Node != "mixer-0" {
		t.Errorf("during a rotation: %+v, %v", h, err)
	}
	if _, err := rotating[:1].open(datagram); err == nil {
		t.Error("another secret opened it")
	}
	for i := range datagram {
		altered := slices.Clone(datagram)
		altered[i] ^= 1
		for _, bad := range [][]byte{altered, datagram[:i]} {
			if _, err := keys.open(bad); err == nil {
				t.Fatalf("%q was opened", bad)
			}
		}
	}
}

// The receiver does not read for a while, as if it were starved. Another control node has no address at all.
func TestAHeartbeatIsTimedByItsArrival(t *testing.T) {
	r, err := Listen("127.0.0.1:0", keys)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	controls := []ledger.Node{{Addr: "nowhere.invalid:1"}, {Addr: r.conn.LocalAddr().String()}}
	reported := make(chan struct{}, 1000)
	go Send(ctx, keys, ledger.Node{Name: "mixer-0", Role: ledger.Mixer}, func() []ledger.Node { return controls }, func() Report {
		reported <- struct{}{}
		return Report{Busy: 7}
	})
	for range 8 {
		<-reported
	}
	heard, longest := 0, time.Duration(0)
	r.Serve(ctx, func(h Heartbeat, waited time.Duration) {
		if longest = max(longest, waited); h.Node == "mixer-0" && h.Busy == 7 {
			heard++
		}
		if heard == 4 {
			cancel()
		}
	})
	if heard < 4 || longest < Interval(ledger.Mixer) {
		t.Errorf("%d heartbeats came, and the longest wait was %v", heard, longest)
	}
}

func TestARelaysRoomsDoNotFragmentAHeartbeat(t *testing.T) {
	report := Report{SoleRelayOf: make(RoomSet, roomSetBytes), Stranded: slices.Repeat([]room.ID{"abcdefghijklmnop"}, MaxStranded)}
	if datagram, _ := keys.seal(Heartbeat{Report: report}); len(datagram) > maxDatagram-400 {
		t.Errorf("they take %d bytes, which leaves too few for the rest", len(datagram))
	}
}

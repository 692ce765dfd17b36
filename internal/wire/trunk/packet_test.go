package trunk

import (
	"reflect"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
)

func TestFieldsThatShareABytePassTheWireApart(t *testing.T) {
	for _, sent := range []Packet{
		{Video: true, VP8: true, Layer: 3},
		{Opus: true, Held: true, Level: 127},
		{Postponed: PostponedBy(600 * time.Millisecond)},
		{Postponed: PostponedBy(time.Minute), Level: 1, Bounds: capture.Bounds{Doubt: capture.Doubt{LongPath: true}}},
	} {
		var got Packet
		sent.Payload = []byte("media")
		if got.Read(sent.Append(nil)); !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v arrives as %+v", sent, got)
		}
	}
}

func TestARunsSenderClockPassesTheWire(t *testing.T) {
	sent := Message{Kind: Packets, Run: Run{Source: 2, Clock: SenderClock{1<<63 + 5, 1<<31 + 7, time.Second}, Records: []byte("media")}}
	var got Message
	if _, err := got.Read(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("%+v arrives as %+v: %v", sent, got, err)
	}
}

func TestNoOnAirIntervalHasAQuarantinedStream(t *testing.T) {
	for _, since := range []uint64{1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 3 << 20} {
		s, quarantined := NewStream(since, 7), QuarantineStream(7)
		mistaken := s.Quarantined() || quarantined.Within(since) || quarantined.After(since)
		if mistaken || !s.Within(since) || QuarantineStream(uint64(s)) != quarantined {
			t.Errorf("the stream of version %d is %x", since, s)
		}
	}
}

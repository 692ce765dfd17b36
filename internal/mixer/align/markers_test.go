package align

import (
	"testing"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// RFC 6184, section 5.1, says that a receiver must not rely on the marker bit.
func TestAFrameWhoseSlicesEachHaveTheMarkerIsWhole(t *testing.T) {
	first, later := []byte{0x41, 0x9a}, []byte{0x41, 0x1e}
	slice := func(seq, time int64, payload []byte) packet {
		return packet{Packet: trunk.Packet{Video: true, Marker: true, Seq: seq, Time: time, Payload: payload}}
	}
	for name, test := range map[string]struct {
		rest  []packet
		n     int
		whole bool
	}{
		"a second slice":             {[]packet{slice(2, 3000, later), slice(3, 6000, first)}, 2, true},
		"one in an aggregate":        {[]packet{slice(2, 3000, []byte{0x78, 0, 2, 0x41, 0x1e})}, 2, true},
		"one in a fragment":          {[]packet{slice(2, 3000, []byte{0x5c, 0x81, 0x1e})}, 2, true},
		"one after a lost slice":     {[]packet{slice(3, 3000, later)}, 1, false},
		"a picture of the same time": {[]packet{slice(2, 3000, first)}, 1, true},
	} {
		if n, whole := frameLength(append([]packet{slice(1, 3000, first)}, test.rest...)); n != test.n || whole != test.whole {
			t.Errorf("with %s, the frame has %d packets, and is whole: %v", name, n, whole)
		}
	}
}

package align

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// RFC 6184, section 5.1, says that a receiver must not rely on the marker bit.
func TestAFrameWhoseSlicesEachHaveTheMarkerIsWhole(t *testing.T) {
	bug := knownbug.Expect(t, "Video whose every slice has the marker bit never reaches the feed")
	slice := func(seq, time int64) packet {
		return packet{Packet: trunk.Packet{Video: true, Marker: true, Seq: seq, Time: time, Payload: []byte{1}}}
	}
	switch n, whole := frameLength([]packet{slice(1, 3000), slice(2, 3000), slice(3, 6000)}); {
	case n == 1 && whole:
		bug.Errorf("the first of two slices is decoded as a frame")
	case n != 2 || !whole:
		t.Errorf("the frame has %d packets, and is whole: %v", n, whole)
	}
}

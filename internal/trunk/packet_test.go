package trunk

import (
	"reflect"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/capture"
)

func TestFieldsThatShareABytePassTheWireApart(t *testing.T) {
	for _, sent := range []Packet{
		{Video: true, VP8: true, Layer: 3},
		{Opus: true, Held: true, Level: 127},
		{Postponed: PostponedBy(600 * time.Millisecond)},
		{Postponed: PostponedBy(time.Minute), Level: 1, Bounds: capture.Bounds{LongPath: true}},
	} {
		var got Packet
		sent.Payload = []byte("media")
		if got.Read(sent.Append(nil)); !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v arrives as %+v", sent, got)
		}
	}
}

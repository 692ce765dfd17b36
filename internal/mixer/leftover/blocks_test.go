package leftover

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// An entry finds its record by two offsets of 16 bits. These runs end at a block's last byte, just miss it, and need a block of their own.
func TestEveryPacketIsFoundAgainWhereverItsRunLies(t *testing.T) {
	const record = trunk.RecordHeader + 1
	for _, sizes := range [][]int{{blockSize - headerSize}, {blockSize - 200, 120, 120}, {100, trunk.MaxRun, blockSize, 100}} {
		r := newRig(t)
		var want []string
		for _, size := range sizes {
			run := trunk.Run{Speaker: room.Host, Stream: stream, Source: 1}
			for left := size; left > 0; left = size - len(run.Records) {
				p := trunk.Packet{Seq: int64(len(want)), Payload: []byte{1}}
				if p.Capture = frameTime(1); left < 2*record {
					p.Payload = make([]byte, left-trunk.RecordHeader)
				}
				run.Records, want = p.Append(run.Records), append(want, fmt.Sprint("-", p.Seq))
			}
			r.Receive(run)
		}
		r.want(Cut{}, strings.Join(want, " "))
	}
}

func TestAPacketsEntryIsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(packet{}); size > 64 {
		t.Errorf("an entry has %d bytes", size)
	}
}

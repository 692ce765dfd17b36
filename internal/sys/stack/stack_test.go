package stack

import (
	"runtime/debug"
	"testing"
	"unsafe"
)

//go:noinline
func descend(depth int) byte {
	var frame [256]byte
	if depth > 0 {
		frame[depth] = descend(depth - 1)
	}
	return frame[depth/2]
}

func TestAGrownStackDoesNotMoveForACallOfFourKilobytes(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection may shrink it.
	moved := make(chan bool)
	go func() {
		Grow()
		var mark byte
		before := uintptr(unsafe.Pointer(&mark))
		descend(13)
		moved <- uintptr(unsafe.Pointer(&mark)) != before
	}()
	if <-moved {
		t.Error("it has moved")
	}
}

package heap

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// residentMB counts the marked pages that are in memory.
func residentMB(t *testing.T) int {
	resident, pages := 0, make([]byte, piece/os.Getpagesize())
	for _, at := range pieces {
		if _, _, err := unix.Syscall(unix.SYS_MINCORE, at, piece, uintptr(unsafe.Pointer(&pages[0]))); err != 0 {
			t.Fatal(err)
		}
		resident += bytes.Count(pages, []byte{1})
	}
	return resident * os.Getpagesize() >> 20
}

// use allocates so many megabytes, and writes to each page.
func use(megabytes int) (memory [][]byte) {
	for range megabytes {
		b := make([]byte, 1<<20)
		for i := 0; i < len(b); i += 4096 {
			b[i] = 1
		}
		memory = append(memory, b)
	}
	return memory
}

func (t *toucher) settle() {
	runtime.GC()
	t.follow(expectedSize(), time.Now().Add(time.Minute))
}

func TestTheTouchedHeapFollowsTheLiveOneWithinItsLimit(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	held = nil
	UseHugePages()
	debug.FreeOSMemory()
	idle, ahead := residentMB(t), toucher{limit: 300 << 20}
	if ahead.settle(); residentMB(t) > idle+16 {
		t.Errorf("an idle process has grown from %d to %d MB", idle, residentMB(t))
	}
	live := use(200)
	used := residentMB(t)
	if ahead.settle(); residentMB(t) < used+80 || residentMB(t) > used+120 {
		t.Errorf("a live heap of 200 MB with a limit of 300 has grown from %d to %d MB", used, residentMB(t))
	}
	ahead.limit = marked
	ahead.settle()
	before, burst := residentMB(t), use(150)
	if fresh := residentMB(t) - before; fresh > 20 {
		t.Errorf("a burst of 150 MB met %d MB of fresh pages", fresh)
	}
	for _, b := range append(live, burst...) {
		if b[0] != 1 {
			t.Fatal("memory that was in use has changed")
		}
	}
	if ahead.settle(); residentMB(t) > idle+32 {
		t.Errorf("%d MB are resident after all was freed, and %d were at the start", residentMB(t), idle)
	}
}

func TestAHeapThatIsSeldomCollectedIsTouchedOnlyJustAhead(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	held = nil
	UseHugePages()
	debug.FreeOSMemory()
	live, ahead := use(100), toucher{limit: marked}
	runtime.GC()
	used := residentMB(t)
	if ahead.follow(nearSize(64<<20), time.Now().Add(time.Minute)); residentMB(t) < used+40 || residentMB(t) > used+88 {
		t.Errorf("with a lead of 64 MB, the heap has grown from %d to %d MB", used, residentMB(t))
	}
	runtime.KeepAlive(live)
	ahead.settle()
}

package shed

import (
	"os"
	"runtime"
	"syscall"
)

// rounds measures out the rounds of the Go scheduler.
//
// The scheduler polls the network when it has run out of runnable goroutines, and otherwise every 10 ms, when it puts
// those that are ready at the back of its queue. So a goroutine that sends itself a byte through the poller waits as long
// as a packet from a peer would. runtime.Gosched would not do: it returns without the network having been polled.
type rounds struct {
	in  syscall.RawConn // nil if the process could not open a pipe
	out *os.File
}

func newRounds() rounds {
	in, out, err := os.Pipe() // The garbage collector closes both ends.
	if err != nil {
		return rounds{}
	}
	raw, _ := in.SyscallConn() // It fails only for a nil file.
	return rounds{raw, out}
}

// await returns once the work that was ready when it was called has had its turn. Only one goroutine may call it at a time.
func (r rounds) await() {
	if r.in == nil {
		runtime.Gosched()
		return
	}
	var signal [1]byte
	sent := false
	_ = r.in.Read(func(fd uintptr) (done bool) { // Nobody closes the pipe or sets a deadline on it.
		if !sent {
			_, err := r.out.Write(signal[:])
			sent = true
			return err != nil // Returning false parks us until the poller finds the byte.
		}
		n, _ := syscall.Read(int(fd), signal[:])
		return n > 0
	})
}

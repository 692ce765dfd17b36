// Package stack spares a short-lived goroutine the repeated growth of its stack.
//
// A goroutine starts with 2 or 4 KB. Each time that runs out, the runtime doubles it, and walks and copies every frame.
// That was a fifteenth of an edge's CPU (journal/cost-of-a-viewer.md).
package stack

// frameSize needs a stack of 8 KB, which is enough for a call through TLS.
const frameSize = 6 << 10

// Grow gives the calling goroutine its stack in one step. Call it first, while there is only one frame to copy.
func Grow() { reserve(-1) }

// reserve touches its frame only for an index within that, but the runtime must make space for the frame in any case.
//
//go:noinline
func reserve(i int) byte {
	if i < 0 {
		return 0
	}
	var frame [frameSize]byte
	frame[i/2] = 1
	return frame[i]
}

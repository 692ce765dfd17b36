package mixer

import (
	"sync"
	"sync/atomic"
)

// A roomLock guards one room. One goroutine reads a trunk for all of a mixer's rooms, so it must never wait for a room
// that is being cut: on a busy mixer those waits would take all its time, and the rooms that await their replay would get none.
// It leaves its delivery with the lock instead, and whoever takes the lock next carries that out first.
type roomLock struct {
	mu   sync.Mutex
	left pile[func()]
	// owes is set after anything is left, and spares nearly every holder a look at the pile.
	owes atomic.Bool
}

func (l *roomLock) Lock() {
	l.mu.Lock()
	l.catchUp()
}

func (l *roomLock) TryLock() bool {
	if !l.mu.TryLock() {
		return false
	}
	l.catchUp()
	return true
}

func (l *roomLock) Unlock() { l.mu.Unlock() }

// held reports whether Lock would wait.
func (l *roomLock) held() bool {
	free := l.mu.TryLock()
	if free {
		l.mu.Unlock()
	}
	return !free
}

// leave has the lock's next holder call f.
func (l *roomLock) leave(f func()) {
	l.left.add(f)
	l.owes.Store(true)
}

func (l *roomLock) catchUp() {
	if !l.owes.Load() {
		return
	}
	l.owes.Store(false)
	for _, f := range l.left.take() {
		f()
	}
}

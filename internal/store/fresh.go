package store

import (
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/store/disk"
)

// Edges ask for a part within a second of its commit, or for a new viewer within
// three, so the packs that have just arrived are served from memory. Whatever
// falls out by age or by bulk is on the disk.
const (
	freshFor = 3 * time.Second
	maxFresh = 256 << 20
)

type freshPacks struct {
	mu       sync.Mutex
	buffers  map[feed.PackID]*disk.Buffer
	arrivals []arrival
	size     int
}

type arrival struct {
	id feed.PackID
	at time.Time
}

// add holds buf for a while.
func (f *freshPacks) add(id feed.PackID, buf *disk.Buffer, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.buffers[id] != nil {
		return
	}
	buf.Hold()
	f.buffers[id], f.arrivals, f.size = buf, append(f.arrivals, arrival{id, now}), f.size+len(buf.Data)
	for f.size > maxFresh || now.Sub(f.arrivals[0].at) > freshFor {
		old := f.buffers[f.arrivals[0].id]
		delete(f.buffers, f.arrivals[0].id)
		f.arrivals, f.size = f.arrivals[1:], f.size-len(old.Data)
		old.Release()
	}
}

// get returns a pack for the caller to release, or nil.
func (f *freshPacks) get(id feed.PackID) *disk.Buffer {
	f.mu.Lock()
	defer f.mu.Unlock()
	buf := f.buffers[id]
	if buf != nil {
		buf.Hold()
	}
	return buf
}

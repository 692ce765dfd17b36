package member

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// hungAfter is how long a write may be pending before the member falls silent. No commit that waited for it would be in time.
const hungAfter = 3 * time.Second

// A diskProbe writes to the member's disk, to time it and to notice that it hangs.
//
// Raft stands still in a write that hangs, so the vote and the lead that the member has in memory never change. If it went on
// reporting them, the others would count on it and wait for it. Silence is always safe, and they know how to do without it.
type diskProbe struct {
	dir   string
	began atomic.Pointer[time.Time] // of the write that is pending, if any
	// overran says that the last write took over hungAfter. A disk whose every write does must not answer between them.
	overran atomic.Bool
}

// syncOneByte times one write. A disk on which the member has not run may be the wrong one, so it only has its byte written back.
func (p *diskProbe) syncOneByte(own bool) error {
	p.began.Store(new(time.Now()))
	defer p.finish()
	flags, b := os.O_RDWR, []byte{byte(time.Now().Nanosecond())}
	if own {
		flags |= os.O_CREATE
	}
	f, err := os.OpenFile(filepath.Join(p.dir, "pace"), flags, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	if !own {
		if _, err := f.ReadAt(b, 0); err != nil {
			return err
		}
	}
	if _, err := f.WriteAt(b, 0); err != nil {
		return err
	}
	return f.Sync()
}

func (p *diskProbe) finish() {
	p.overran.Store(time.Since(*p.began.Load()) > hungAfter)
	p.began.Store(nil)
}

// hung returns an error from when a write has long been pending until one ends in time.
func (p *diskProbe) hung() error {
	if began := p.began.Load(); p.overran.Load() || began != nil && time.Since(*began) > hungAfter {
		return fmt.Errorf("its disk hangs: a write in %s has taken over %v; mend or replace that disk", p.dir, hungAfter)
	}
	return nil
}

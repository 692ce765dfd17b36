package poll

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// StreakLength is how many requests in a row decide whether their connection is relaxed.
	StreakLength = 12
	// Those must be at least leastPeriods apart on average. A client that asks faster would be slowed by the waits.
	leastPeriods = 4
)

// A Streak relaxes a connection while its client sends only requests that can wait, and sends them at leisure.
// It is safe for concurrent use. The zero Streak, and a nil one, have no connection and do nothing.
type Streak struct {
	mu      sync.Mutex
	relaxed bool
	length  int
	conn    Conn
	began   time.Time
}

// Follow gives the Streak the Conn beneath a connection, if there is one.
func (s *Streak) Follow(conn net.Conn) { s.conn = Beneath(conn) }

// Note counts a request that could have waited for a Period, or ends the streak for one that could not.
// It reports whether the connection is now relaxed.
func (s *Streak) Note(patient bool) (relaxed bool) {
	if s == nil || s.conn == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.length++; {
	case !patient:
		s.relaxed, s.length = false, 0
		s.conn.Relax(false)
	case s.length == 1:
		s.began = time.Now()
	case s.length == StreakLength:
		s.relaxed, s.length = time.Since(s.began) >= StreakLength*leastPeriods*Period, 0
		s.conn.Relax(s.relaxed)
	}
	return s.relaxed
}

type streakKey struct{}

// ConnContext is for the field of that name in http.Server. It makes [StreakOf] work.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	if beneath := Beneath(conn); beneath != nil {
		return context.WithValue(ctx, streakKey{}, &Streak{conn: beneath})
	}
	return ctx
}

// StreakOf returns the Streak of the connection on which a request came, or nil.
func StreakOf(ctx context.Context) *Streak {
	s, _ := ctx.Value(streakKey{}).(*Streak)
	return s
}

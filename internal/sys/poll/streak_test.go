package poll

import (
	"testing"
	"testing/synctest"
	"time"
)

type pacedConn struct {
	Conn
	relaxed bool
}

func (c *pacedConn) Relax(relaxed bool) { c.relaxed = relaxed }

func TestOnlyALeisurelyStreakOfPatientRequestsRelaxes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, streak := new(pacedConn), new(Streak)
		streak.Follow(conn)
		for i, step := range []struct {
			requests         int
			apart            time.Duration
			patient, relaxed bool
		}{
			{StreakLength - 1, time.Second, true, false},
			{1, time.Second, true, true},
			{1, time.Second, false, false},
			{StreakLength, time.Second / 4, true, true},
			{StreakLength, Period, true, false}, // A client whom only the period holds back.
			{10 * StreakLength, 0, true, false},
			{StreakLength, time.Second / 4, true, true},
		} {
			var said bool
			for range step.requests {
				time.Sleep(step.apart)
				said = streak.Note(step.patient)
			}
			if said != step.relaxed || conn.relaxed != step.relaxed {
				t.Errorf("after step %d it says %v, and the connection's pace is %v", i, said, conn.relaxed)
			}
		}
	})
}

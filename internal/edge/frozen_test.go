package edge

import (
	"net/http"
	"testing"
	"time"
	"unsafe"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// The deletion's wait passes on no clock of the edge's, and the edge hears nothing meanwhile.
func TestAnEdgeWhoseClockStoodStillServesNoDeletedRecording(t *testing.T) {
	bug := knownbug.Expect(t, "An edge whose clocks all stood still can serve a deleted recording for 3 s")
	withOrigin(t, func(o *origin) {
		far, _ := twoCells(o)
		o.mix(4)
		o.head.Ended = true
		o.commit()
		o.expect(get(far, "r/0.m4s"), http.StatusOK, "<0><1>")
		if err := ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r"); err != nil {
			o.t.Fatal(err)
		}
		if get(far, "r/0.m4s").Code == http.StatusOK {
			bug.Errorf("a segment is served when it wakes")
		}
		time.Sleep(ledger.HeadLease + time.Millisecond)
		o.expect(get(far, "r/0.m4s"), http.StatusNotFound, "no such room")
	})
}

// beforeASuspend returns a reading of time.Now from just before the machine was suspended for a while, and has just woken.
func beforeASuspend(t *testing.T, slept time.Duration) time.Time {
	then := time.Now().Add(-slept)
	(*struct { // The standard library has no way to set the two clocks apart.
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&then)).monotonic += slept
	if time.Since(then) >= slept || time.Since(then.Round(0)) < slept {
		t.Fatal("time.Time has another layout")
	}
	return then
}

func TestLeasesEndWhileTheMachineIsSuspended(t *testing.T) {
	then := beforeASuspend(t, time.Hour)
	if left := (&watched{view: &view{}, read: then}).lease(); left > 0 {
		t.Errorf("a head may be served for %v more", left)
	}
	if a := (answer{lease: then.Add(time.Minute)}); !a.expiredBy(time.Now()) {
		t.Error("another cell's file may still be served")
	}
	if !(&banLookup{began: then}).outlivedInASuspend() {
		t.Error("a room's bans are not looked up again")
	}
	if (&banLookup{began: time.Now().Add(-2 * bans.LookupLife)}).outlivedInASuspend() {
		t.Error("a slow lookup is taken for one from before a suspend")
	}
}

package edge

import (
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// The deletion's wait passes on no clock of the edge's, and the edge hears nothing meanwhile.
func TestAnEdgeWhoseClockStoodStillServesNoDeletedRecording(t *testing.T) {
	bug := knownbug.Expect(t, "An edge that was frozen with its clock can serve a deleted recording for 3 s")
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

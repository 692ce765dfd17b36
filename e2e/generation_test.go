package e2e

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// sleepThroughARecovery has the mixers wake after a recovery with packs that an outage has kept them from saving.
// A second recovery must find nothing new.
func (c *manualCell) sleepThroughARecovery(outage func(down bool), recoverCell func()) {
	id, mixers := c.openShow(1), c.ofRole(ledger.Mixer)
	c.letRun(id, 2)
	outage(true)
	time.Sleep(2 * time.Second)
	signalNodes(syscall.SIGSTOP, mixers...)
	c.loseLedger()
	outage(false)
	recovered := func() []byte {
		recoverCell()
		signalNodes(syscall.SIGCONT, mixers...)
		awaitReady(c.nodes...)
		c.awaitEnded(id)
		return download(c.t, c.file(id, "recording.mp4"))
	}
	first := recovered()
	c.letRun(c.openShow(1), 1) // The mixers have started anew.
	c.loseLedger()
	if second := recovered(); !bytes.Equal(first, second) {
		c.t.Errorf("the recording had ended with %d bytes, and now has %d", len(first), len(second))
	}
}

//e2e:shared 2
func TestAMixerThatSleepsThroughARecoveryLengthensNoRecording(t *testing.T) {
	c := startManualCell(t)
	c.sleepThroughARecovery(func(down bool) {
		if down {
			killNodes(c.ofRole(ledger.Store)...)
		} else {
			startNodes(c.ofRole(ledger.Store)...)
		}
	}, func() { must(c.recover()) })
}

//e2e:shared 2
func TestAMixerThatSleepsThroughARecoveryLengthensNoRecordingOnS3(t *testing.T) {
	bucket := startMemoryBucket(t)
	var down atomic.Bool
	c := startManualCell(t, "--s3", bucket.balance(t, func(w http.ResponseWriter, r *http.Request, _ []byte) {
		if down.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			bucket.ServeHTTP(w, r)
		}
	}))
	c.sleepThroughARecovery(down.Store, func() { must(c.recoverOnBucket(c.flags[1])) })
}

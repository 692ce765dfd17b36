package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// After a recovery a room's head is in the catalog, until a relay hands in late media. That brings it back to the ledger.
func TestLateMediaDoesNotSettleAChangeWhoseAnswerARecoveryLost(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	const id = "recovered"
	for age, want := range map[time.Duration]api.Code{0: api.Unavailable, time.Hour: api.Ended} {
		must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{
			ledger.Put(ledger.HeadKey(id), (&feed.Head{Ended: true}).Encode()),
			ledger.PutJSON("recovered", clock.At(time.Now().Add(-age))),
		}}))
		refused(t, want)(f.operator.EndRoom(ctx, id))
	}
}

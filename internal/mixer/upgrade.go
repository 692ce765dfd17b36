package mixer

import (
	"context"
	"errors"
	"path/filepath"

	"kiteline.dev/kiteline/internal/mixer/spool"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// commitOldBacklog returns once what a mixer of format 5 left in our folder is in the feeds. We must be given no room before that.
func (m *mixer) commitOldBacklog(ctx context.Context) {
	n := m.node
	upgrade := spool.Upgrade{Dir: filepath.Join(n.Dir, spool.Folder), Ledger: n.Ledger, Bucket: m.bucket, Clock: n.Clock}
	upgrade.Init = func(p room.Placement) []byte {
		if engine := m.engines.of(p); engine != nil { // If not, it is being made for the next try.
			return engine.Init()
		}
		return nil
	}
	for err := upgrade.Run(ctx); err != nil && clock.Sleep(ctx, feed.SegmentDuration); err = upgrade.Run(ctx) {
		if errors.Is(err, spool.ErrOvertaken) {
			n.Log.Error("the spool's files are kept, as they have parts that no recording does; remove them by hand",
				"dir", upgrade.Dir, "err", err)
			return
		}
		n.Log.Warn("this mixer takes no room until its backlog from before the upgrade is saved", "dir", upgrade.Dir, "err", err)
	}
}

package federation

import "kiteline.dev/kiteline/internal/wire/api"

// Builds of format 6 may record idempotency keys in a quorum of cells, of which the home knows nothing. So in a rolling upgrade:
//
//   - A cell says that a key is new, or gives its keys to the home, only once its own upgrade is finished. No older node can
//     open a room in it after that, and the home needs the word of every cell.
//   - A try that an older node has planned finds its room at a newer one, but opens none.

// olderPlanHeader is on an opening that such a build has planned.
const olderPlanHeader = "Kiteline-Lineage"

// checkUpgraded refuses work on idempotency keys while the cell may have older control nodes.
func (f *Federation) checkUpgraded() error {
	if f.config.Upgrading == nil || !f.config.Upgrading() {
		return nil
	}
	return api.Refusal(api.Unavailable, "cell %s is being upgraded", f.Name())
}

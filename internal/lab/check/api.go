package check

import (
	"slices"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

// reachesSpeakersThroughAPI reports whether a member of the ledger is of use to speakers by way of some API node.
func (m moment) reachesSpeakersThroughAPI(member string) bool {
	return slices.ContainsFunc(m.nodes(scenario.API), func(node string) bool {
		return !m.stopped(node) && !m.cut(node, member) && !m.cut(node, string(scenario.AllSpeakers))
	})
}

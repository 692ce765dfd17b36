package edge

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestOfTwoEdgesThatStandInOnlyOneGivesWay(t *testing.T) {
	earlier, later, lasting := ledger.Node{Rev: 2}, ledger.Node{Rev: 3}, ledger.Node{Rev: 1, RTMP: "rtmp://edge/live"}
	if !isRelieved(earlier, []ledger.Node{later}) || isRelieved(later, []ledger.Node{earlier}) {
		t.Error("it is not just the earlier one that gives way")
	}
	if !isRelieved(later, []ledger.Node{earlier, lasting}) {
		t.Error("an edge that takes encoders relieves nobody")
	}
}

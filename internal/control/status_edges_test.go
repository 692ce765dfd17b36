package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

func TestTheStatusTellsThatNoEdgeCanServe(t *testing.T) {
	bug := knownbug.Expect(t, "The status takes any node that sends heartbeats for a working one")
	f := newFront(t, Config{Admission: "off"})
	edge := must(ledger.Register(t.Context(), f.kv, ledger.Node{Name: "edge-0", Role: ledger.Edge, State: ledger.Up}))
	must(f.operator.Status(t.Context())) // The node that answers has then heard of the edge.
	for _, s := range f.servers {
		s.hear(heartbeat.Heartbeat{Node: edge.Name, Run: edge.Run, Report: heartbeat.Report{LedgerLost: time.Minute}}, 0)
	}
	namesEdge := func(f api.Finding) bool { return strings.Contains(f.Message, "edge") }
	if status := must(f.operator.Status(t.Context())); !slices.ContainsFunc(status.Findings, namesEdge) {
		bug.Errorf("the only edge has lost the ledger, and the findings are %v", status.Findings)
	}
}

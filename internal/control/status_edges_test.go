package control

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

func (f *front) finds(severity api.Health, message string) bool {
	return slices.Contains(must(f.operator.Status(f.Context())).Findings, api.Finding{Severity: severity, Message: message})
}

func TestTheStatusTellsThatNoEdgeCanServe(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	edge := must(ledger.Register(t.Context(), f.kv, ledger.Node{Name: "edge-0", Role: ledger.Edge, State: ledger.Up}))
	for _, s := range f.servers {
		_, _ = s.ownStatus(t.Context()) // The node has then heard of the edge.
	}
	for i, report := range []heartbeat.Report{{LedgerLost: time.Minute}, {}, {Unready: true}, {}} {
		for _, s := range f.servers {
			s.hear(heartbeat.Heartbeat{Node: edge.Name, Run: edge.Run, Sent: time.Duration(i + 1), Report: report}, 0)
		}
		critical := f.finds(api.HealthCritical, "No edge is ready.")
		named := f.finds(api.HealthWarning, "Not ready, as each one's /readyz explains: edge-0.")
		if want := i%2 == 0; critical != want || named != want {
			t.Errorf("after report %d, the status is critical: %v, and names the edge: %v", i, critical, named)
		}
	}
}

func TestTheStatusTellsOfAFailingBucketWithNoRoom(t *testing.T) {
	s := newFront(t, Config{Admission: "off"}).servers[0]
	s.onS3 = true
	working, _ := s.ownStatus(t.Context())
	s.bucketFails = func() bool { return true }
	failing, _ := s.ownStatus(t.Context())
	news := slices.DeleteFunc(failing.Findings, func(f api.Finding) bool { return slices.Contains(working.Findings, f) })
	if len(news) != 1 || news[0].Severity != api.HealthCritical {
		t.Errorf("the bucket's failure adds %v", news)
	}
}

func TestRoomsOnADeadNodeAreCounted(t *testing.T) {
	for _, role := range []ledger.Role{ledger.Mixer, ledger.Relay} {
		f := newFront(t, Config{Admission: "off"})
		must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic}))
		const finding = "Rooms whose mixer, or whose every relay, is down: 1."
		if f.finds(api.HealthCritical, finding) {
			t.Error("a room on running nodes is counted")
		}
		// Nothing moves rooms here, so the room stays with the run that has ended.
		must(ledger.Register(t.Context(), f.kv, ledger.Node{Name: string(role) + "-0", Role: role}))
		if !f.finds(api.HealthCritical, finding) {
			t.Errorf("the room of a dead %s is not counted", role)
		}
	}
}

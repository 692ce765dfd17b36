package e2e

import (
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An encodedShow is a cell with one room, whose guest is an RTMP encoder. It began at edge, which was then the only one.
type encodedShow struct {
	*manualCell
	id      room.ID
	guest   room.Speaker
	film    string
	edge    *manualNode
	encoder *broadcaster
}

func startEncodedShow(t *testing.T) *encodedShow {
	film, c := broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	s := &encodedShow{manualCell: c, id: openRealRoom(c, cheapRealRoom).ID, film: film, edge: c.ofRole(ledger.Edge)[0]}
	s.guest = must(c.operator.Invite(t.Context(), s.id)).Speaker
	s.broadcast("at first")
	return s
}

func (s *encodedShow) broadcast(when string) {
	key := must(s.operator.StreamKey(s.t.Context(), s.id, api.StreamKeyRequest{Speaker: s.guest}))
	s.encoder = startBroadcaster(s.t, s.film, key.URL+"/"+key.Key)
	awaitBroadcast(s.manualCell, s.id, when)
}

func (s *encodedShow) expectUnbroken(when string) {
	s.t.Helper()
	if awaitBroadcast(s.manualCell, s.id, when); !s.encoder.running() || !s.edge.running() {
		s.t.Fatal("the encoder or its edge has stopped " + when)
	}
}

// drainEdge starts a second edge, and drains the encoder's.
func (s *encodedShow) drainEdge() (second *manualNode) {
	second = s.add(ledger.Edge)
	startNodes(second)
	awaitReady(second)
	s.Edges = s.Edges[1:]
	must(s.operator.DrainUntilConfirmed(s.t.Context(), s.edge.name))
	s.expectUnbroken("in its edge's drain")
	return second
}

//e2e:shared 3
func TestAnEdgesDrainWaitsForItsEncoderAndTheLastEdgesIsRefused(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), startEncodedShow(t)
	second := s.drainEdge()
	check(s.encoder.cmd.Process.Kill())
	s.edge.awaitStop()

	s.broadcast("at the last edge")
	if _, err := s.operator.Drain(ctx, second.name); api.CodeOf(err) != api.Unsafe {
		t.Fatalf("the drain of the last edge gives %v", err)
	}
	check(s.encoder.cmd.Process.Kill())
	await(t, "its drain with no encoder", func() (api.Drain, error) { return s.operator.DrainUntilConfirmed(ctx, second.name) })
	second.awaitStop()
}

//e2e:shared 3
func TestADrainingEdgeThatBecomesTheLastKeepsItsEncoderAndServesViewers(t *testing.T) {
	t.Parallel()
	s := startEncodedShow(t)
	draining := s.Edges[:1]
	second := s.drainEdge()
	killNodes(second)
	s.Edges = draining
	awaitReady(s.edge)
	eventually(t, "the room to list the feed at the draining edge", func() bool {
		r, _ := s.operator.Room(t.Context(), s.id)
		return len(r.Feeds) == 1 && strings.HasPrefix(r.Feeds[0], s.file(s.id, ""))
	})
	s.expectUnbroken("after the other edge's death")
	second.start()
	eventually(t, "the edge that stood in to be listed as draining again", func() bool {
		nodes, _ := s.operator.Nodes(t.Context())
		return slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Name == s.edge.name && n.State == "draining" })
	})
	s.expectUnbroken("after the other edge's return")
	check(s.encoder.cmd.Process.Kill())
	s.edge.awaitStop()
}

//e2e:shared 3
func TestTheOnlyEdgeKeepsItsEncoderAsItTakesItsNameBack(t *testing.T) {
	t.Parallel()
	s := startEncodedShow(t)
	stopNodes(s.displace(s.edge))
	s.Edges = s.Edges[:1]
	awaitReady(s.edge)
	s.expectUnbroken("when its edge has its name back")
}

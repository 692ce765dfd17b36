package e2e

import (
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
)

//e2e:cores 3
func TestAnEdgesDrainWaitsForItsEncoderAndTheLastEdgesIsRefused(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	guest := must(c.operator.Invite(ctx, id)).Speaker
	broadcast := func(when string) *broadcaster {
		key := must(c.operator.StreamKey(ctx, id, api.StreamKeyRequest{Speaker: guest}))
		encoder := startBroadcaster(t, film, key.URL+"/"+key.Key)
		awaitBroadcast(c, id, when)
		return encoder
	}
	encoder, first := broadcast("at first"), c.ofRole(ledger.Edge)[0]
	second := c.add(ledger.Edge)
	startNodes(second)
	awaitReady(second)
	c.Edges = c.Edges[1:]

	must(c.operator.DrainUntilConfirmed(ctx, first.name))
	if awaitBroadcast(c, id, "in its edge's drain"); !encoder.running() || !first.running() {
		t.Fatal("the encoder or its edge has stopped")
	}
	check(encoder.cmd.Process.Kill())
	first.awaitStop()

	encoder = broadcast("at the last edge")
	if _, err := c.operator.Drain(ctx, second.name); api.CodeOf(err) != api.Unsafe {
		t.Fatalf("the drain of the last edge gives %v", err)
	}
	check(encoder.cmd.Process.Kill())
	await(t, "its drain with no encoder", func() (api.Drain, error) { return c.operator.DrainUntilConfirmed(ctx, second.name) })
	second.awaitStop()
}

//e2e:cores 3
func TestADrainingEdgeStopsWaitingForItsEncoderOnceItIsTheLast(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	key := must(c.operator.StreamKey(ctx, id, api.StreamKeyRequest{Speaker: must(c.operator.Invite(ctx, id)).Speaker}))
	encoder := startBroadcaster(t, film, key.URL+"/"+key.Key)
	awaitBroadcast(c, id, "at first")
	first := c.ofRole(ledger.Edge)[0]
	second := c.add(ledger.Edge)
	startNodes(second)
	awaitReady(second)
	c.Edges = c.Edges[1:]

	must(c.operator.DrainUntilConfirmed(ctx, first.name))
	if awaitBroadcast(c, id, "in its edge's drain"); !encoder.running() || !first.running() {
		t.Fatal("the encoder or its edge has stopped")
	}
	killNodes(second)
	first.awaitStop()
}

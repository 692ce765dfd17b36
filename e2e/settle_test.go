package e2e

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// settle waits until each control node of a new cell has every node as up.
//
// A node may be ready a moment before all control nodes know of it. A room that opens in that moment is placed without it,
// and so may have no standby at first, or another relay or mixer than it asked for.
func (c *manualCell) settle() {
	c.t.Helper()
	for _, url := range c.API {
		await(c.t, url+" to know its cell", func() (any, error) { return nil, c.unknownTo(url) })
	}
}

// unknownTo returns an error that names a node which a control node does not have as up, if there is one.
func (c *manualCell) unknownTo(url string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	listed, err := api.NewClient([]string{url}, c.AdminToken, nil).Nodes(ctx) // It is partial while another cell is away.
	for _, n := range c.nodes {
		if !slices.ContainsFunc(listed, func(l api.Node) bool { return l.Name == n.name && l.State == string(ledger.Up) }) {
			return fmt.Errorf("%s is not up in %+v (%v)", n.name, listed, err) //nolint:errorlint // It may be nil.
		}
	}
	return nil
}

// createRoom opens a room for a test that is not about admission. A cell rightly refuses rooms
// for a moment after its start, and whenever a busy machine has made its relays or mixers late. That may last 15 s.
func (c *cell) createRoom(terms api.NewRoom) api.CreatedRoom {
	c.t.Helper()
	began := time.Now()
	return await(c.t, "a room to be admitted", func() (api.CreatedRoom, error) {
		r, err := c.operator.CreateRoom(c.t.Context(), terms)
		if err != nil && (api.CodeOf(err) != api.AtCapacity || time.Since(began) > 15*time.Second) {
			c.t.Fatalf("open a room: %v", err)
		}
		return r, err
	})
}

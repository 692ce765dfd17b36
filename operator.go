package kiteline

import "context"

// Capacity says how many more rooms the service will admit.
func (c *Client) Capacity(ctx context.Context) (Capacity, error) { return c.api.Capacity(ctx) }

// Status returns the service's own verdict on its health.
func (c *Client) Status(ctx context.Context) (Status, error) { return c.api.Status(ctx) }

// Nodes lists the nodes.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) { return c.api.Nodes(ctx) }

// DrainNode has a node hand over its work and stop. It asks until the node has confirmed that, or ctx ends.
func (c *Client) DrainNode(ctx context.Context, name string) (Drain, error) {
	return c.api.DrainUntilConfirmed(ctx, name)
}

// RemoveNode makes a cell forget a node that is down.
func (c *Client) RemoveNode(ctx context.Context, name string) (Removal, error) {
	return c.api.RemoveNode(ctx, name)
}

// Members lists the control nodes that hold a cell's ledger.
func (c *Client) Members(ctx context.Context) (MemberList, error) { return c.api.Members(ctx) }

// ChangeMembers starts a change of those, and does not wait for its end.
func (c *Client) ChangeMembers(ctx context.Context, change MemberChange) (MemberList, error) {
	return c.api.ChangeMembers(ctx, change)
}

// Cells lists the service's cells.
func (c *Client) Cells(ctx context.Context) ([]Cell, error) { return c.api.Cells(ctx) }

// AddCell adds the cell that has a control node at a HOST:PORT.
func (c *Client) AddCell(ctx context.Context, peer string) (Cell, error) {
	return c.api.AddCell(ctx, peer)
}

// DrainCell keeps new rooms out of a cell.
func (c *Client) DrainCell(ctx context.Context, name string) (Cell, error) {
	return c.api.DrainCell(ctx, name)
}

// UndrainCell lets them in again.
func (c *Client) UndrainCell(ctx context.Context, name string) (Cell, error) {
	return c.api.UndrainCell(ctx, name)
}

// RemoveCell takes a cell out of the service.
func (c *Client) RemoveCell(ctx context.Context, name string, how CellRemoval) (Removal, error) {
	return c.api.RemoveCell(ctx, name, how)
}

// ForgetCell gives up the idempotency keys that only a removed cell knew.
func (c *Client) ForgetCell(ctx context.Context, name string) (Removal, error) {
	return c.api.ForgetCell(ctx, name)
}

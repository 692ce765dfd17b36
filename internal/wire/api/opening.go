package api

import (
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/room"
)

// RoomID is the id of a room that has yet to be opened. It reserves nothing.
type RoomID struct {
	ID           room.ID  `json:"id" doc:"Open the room with PUT /v1/rooms/ID. It is good until its cell is recovered or removed."`
	Cell         string   `json:"cell" doc:"The only cell in which the id opens a room."`
	Control      []string `json:"control" doc:"The URLs of that cell's API nodes, or of its control nodes if it has none. Any other node forwards to them."`
	Fallback     []string `json:"fallback,omitempty" doc:"In a cell with API nodes, the URLs to ask if none in control answers."`
	Alternatives []string `json:"alternatives,omitempty" doc:"Other cells with space, best first, to ask for an id if this one is full."`
}

// NewRoomID returns an id in a cell that suits the room. It takes the operator's token.
func (c *Client) NewRoomID(ctx context.Context, r NewRoom) (RoomID, error) {
	return c.newRoomID(ctx, c.cell, r)
}

func (c *Client) newRoomID(ctx context.Context, cell string, r NewRoom) (RoomID, error) {
	id, err := call[RoomID](ctx, c, http.MethodPost, c.In(cell).inCell("/v1/room-ids"), r)
	if _, known := c.homes.Load(id.Cell); !known {
		c.learn(id.ID, "", ControlNodes{id.Control, id.Fallback})
	}
	return id, err
}

// OpenRoom opens the room of an id from [Client.NewRoomID], or returns it if it is open. It takes the operator's token.
// A caller that saves the id first can repeat the call after a crash.
func (c *Client) OpenRoom(ctx context.Context, id room.ID, r NewRoom) (CreatedRoom, error) {
	return call[CreatedRoom](ctx, c, http.MethodPut, roomPath(id), r)
}

// CreateRoom takes an id and opens its room. If the id's cell is full or does not answer, it takes one in another cell.
// The first may have opened a room in a cell that did not answer. That one stays empty, and ends by itself.
func (c *Client) CreateRoom(ctx context.Context, r NewRoom) (CreatedRoom, error) {
	first, err := c.NewRoomID(ctx, r)
	if err != nil {
		return CreatedRoom{}, err
	}
	created, err := c.OpenRoom(ctx, first.ID, r)
	for _, cell := range first.Alternatives {
		if CodeOf(err) != AtCapacity && instead(err) == "" {
			break
		}
		var next RoomID
		if next, err = c.newRoomID(ctx, cell, r); err == nil {
			created, err = c.OpenRoom(ctx, next.ID, r)
		}
	}
	return created, err
}

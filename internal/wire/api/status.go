package api

import (
	"context"
	"net/http"
	"time"
)

// Health says how well the service works.
type Health string

// The levels of health, from the best to the worst.
const (
	HealthOK       Health = "ok"
	HealthWarning  Health = "warning"
	HealthCritical Health = "critical"
)

// Status is the service's own verdict on its health.
type Status struct {
	Time     time.Time    `json:"time" doc:"By the clock of the node that was asked."`
	Health   Health       `json:"health" enum:"ok,warning,critical" doc:"The worst severity among the findings, or ok if there is none."`
	Findings []Finding    `json:"findings" doc:"By cell, with causes before their effects."`
	Rooms    []RoomStatus `json:"rooms" doc:"A sample: the first 20 live rooms of each cell, by id."`
}

// A Finding is one thing that is wrong.
type Finding struct {
	Severity Health `json:"severity" enum:"warning,critical" doc:"Critical means that shows cannot be opened, saved or watched. With a warning they can, unless the cell is full or draining."`
	Cell     string `json:"cell,omitempty" doc:"Absent in a service of one cell."`
	Message  string `json:"message" doc:"A sentence for people."`
}

// FeedState says how a room's feed is doing.
type FeedState string

// The states of a feed.
const (
	FeedRehearsal FeedState = "rehearsal"
	FeedStarting  FeedState = "starting"
	FeedLive      FeedState = "live"
	FeedStalled   FeedState = "stalled"
)

// RoomStatus is a live room with the state of its feed.
type RoomStatus struct {
	Room
	Feed        FeedState `json:"feed" enum:"rehearsal,starting,live,stalled" doc:"A feed is starting until its first part is saved, and stalled while it is over 4 s behind."`
	BehindS     float64   `json:"behind_s" doc:"The seconds since the end of the saved feed was captured, or since the room went live if nothing is saved yet."`
	ViewerToken string    `json:"viewer_token,omitempty" doc:"Of a private room: a token with which the operator can watch it."`
}

// Status returns the service's verdict on its health. A cell that does not answer is among the findings. It takes the operator's token.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, c.inCell("/v1/status"), nil)
}

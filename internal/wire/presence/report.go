// Package presence decides which seated speakers are disconnected, when their
// seats are freed, and when a room that nobody is in ends.
//
// It has one rule. A speaker's time of absence counts only while every relay of the room keeps reporting them absent, the ledger
// is available, and nothing suggests that the relays are unreachable. If any of those stops being true, the count starts
// again from zero. So an outage of the cell frees no seat and ends no room.
//
// Relays and mixers serve a [Report] on the mesh, and each control node feeds those to a
// [Tracker]. Nothing is written to the ledger until a timeout expires.
package presence

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/problem"
)

const (
	// Silence is how long a relay must receive nothing from a speaker before it reports
	// them. A browser that has no media to send still sends a STUN check every 2.5 s.
	Silence = 3 * time.Second
	// MaxReportAge is how long a report is valid. A speaker who is heard is left out of the
	// reports for Silence, which is longer, so an unbroken run of reports cannot miss a return.
	MaxReportAge = 2 * time.Second

	// Path is where a node serves its report on the mesh.
	Path = "/presence"
)

// A Report is what one relay knows of its speakers just now. It names only the
// exceptions, so it is a few bytes long while everyone is connected.
type Report struct {
	// Run is the relay's incarnation.
	Run uint64 `json:"run"`
	// Silent lists, by room, the seated speakers from whom the relay has received nothing
	// for Silence. A room in which no seat is taken is included, with an empty list.
	Silent map[room.ID][]room.Speaker `json:"silent,omitempty"`
	// Codecs has the choices for the rooms of which the relay is the primary, and whose clients differ in their video codecs.
	Codecs map[room.ID][]room.CodecChoice `json:"codecs,omitempty"`
	// Problems says whose media the node does not carry. A mixer reports nothing else.
	Problems problem.Report `json:"problems,omitempty"`
	// OfEncoders says that those are an edge's, whose RTMP encoders may be in any room.
	OfEncoders bool `json:"of_encoders,omitempty"`
	// Receiving says that some speaker, in any room, has reached the relay within Silence.
	Receiving bool `json:"receiving,omitempty"`
	// Expecting says that some speaker was connected, or sent an SDP offer, so recently
	// that they may still be trying to reach the relay.
	Expecting bool `json:"expecting,omitempty"`
}

// unreachable reports whether the relay may be cut off from the speakers: some
// may be trying to reach it, and none does.
func (r *Report) unreachable() bool { return r.Expecting && !r.Receiving }

// Fetch returns the report of the node at the mesh address addr. A dead relay
// does not answer, so ctx needs a deadline.
func Fetch(ctx context.Context, client *http.Client, addr string) (r Report, _ error) {
	body, err := fetch.Get(ctx, client, "https://"+addr+Path)
	if err == nil {
		err = json.Unmarshal(body, &r)
	}
	if err != nil {
		return Report{}, fmt.Errorf("ask the node at %s about its speakers: %w", addr, err)
	}
	return r, nil
}

// Handler serves [Path] with what report returns.
func Handler(report func(context.Context) (Report, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r, err := report(req.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(r) // If control has gone, it asks again.
	})
}

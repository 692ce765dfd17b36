package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// PingInterval is the longest that a healthy signaling stream is silent.
	PingInterval = time.Second
	// silence allows for a ping that TCP has to send again, and still finds a dead
	// node soon enough to hear of a kick within 5 s.
	silence = 2500 * time.Millisecond
	// A first retry is spread over minBackoff, so that a dead node's speakers do
	// not reach the next as one. Further ones spread out up to maxBackoff.
	minBackoff = 400 * time.Millisecond
	maxBackoff = 3 * time.Second
)

// A Signal is one message of a room's signaling. Exactly one field is set.
type Signal struct {
	Seats    *room.Seats `json:"seats,omitempty" doc:"The whole state. It opens a new stream, and one that is too far behind to resume."`
	Event    *room.Event `json:"event,omitempty" doc:"The next change in the room's order."`
	Relays   *Relays     `json:"relays,omitempty" doc:"Sent at the start, and whenever the relays change."`
	Notice   *Notice     `json:"notice,omitempty" doc:"Sent to the speaker whom it is about, and to the host."`
	Presence *Presence   `json:"presence,omitempty" doc:"Sent at the start, and whenever it changes."`
}

// Presence says who has a seat but no media connection. It is an observation, and has
// no place in the room's order.
type Presence struct {
	Disconnected []room.Speaker `json:"disconnected" nullable:"false" doc:"The seated speakers from whom no relay has received anything for 3 s. Each keeps their seat until the cell's seat timeout, a minute by default."`
}

// Relays names the two relays to which a speaker holds connections. A connection
// stays good for as long as its Post is one of them, in either place.
type Relays struct {
	Version uint64    `json:"version"`
	Primary room.Post `json:"primary,omitzero"`
	Standby room.Post `json:"standby,omitzero"`
	TurnMS  int64     `json:"turn_ms,omitempty" doc:"Paces the offers to a relay that is new to a connected speaker. The room's speakers take turns of this length, in the order of their seats, with the muted last. Each offers at a random moment of their turn. If a later message names that relay as the primary with shorter turns, what is left of the wait shrinks in proportion."`
}

// A Notice says that a speaker's frames have begun, or ceased, to come always
// too late for the feed. It lapses with its stream; the next repeats it if it holds.
type Notice struct {
	Speaker room.Speaker `json:"speaker"`
	Late    bool         `json:"late"`
}

// AppendSignal appends s to b as a server-sent event. Its id is the version of
// the seats, so that a browser's EventSource resumes by itself.
func AppendSignal(b []byte, s Signal) []byte {
	switch {
	case s.Seats != nil:
		b = fmt.Appendf(b, "id: %d\n", s.Seats.Version)
	case s.Event != nil:
		b = fmt.Appendf(b, "id: %d\n", s.Event.Version)
	}
	data, _ := json.Marshal(s) // A Signal always encodes.
	return fmt.Appendf(b, "data: %s\n\n", data)
}

// Follow calls hear with a room's signals, one at a time: first the Seats, then
// every Event once and in order, whichever control nodes fail meanwhile. Seats
// comes again only after a gap of more than room.Remembered changes.
//
// It returns nil after the event that ends the room or kicks the token's holder.
// Otherwise it returns ctx's error, or a refusal that no other node would undo.
func (c *Client) Follow(ctx context.Context, id room.ID, hear func(Signal)) error {
	f := follower{client: c, room: id, hear: hear}
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		node, heard, err := f.listen(ctx)
		if !passing(err) {
			return err
		}
		if heard {
			backoff = minBackoff
		}
		c.node.CompareAndSwap(node, c.after(node))
		if !clock.Sleep(ctx, rand.N(backoff)) {
			return ctx.Err()
		}
	}
}

// A follower is what one stream hands on to the next.
type follower struct {
	client *Client
	room   room.ID
	hear   func(Signal)
	resume http.Header // nil until the seats are known
	relays uint64      // the version last heard, since another node may be behind
	late   []room.Speaker
}

// An opening is one node's answer to the request for a stream.
type opening struct {
	node int32
	body io.ReadCloser
	err  error
}

// open asks for the stream, and asks the next node too whenever patience runs
// out, so that a dead node does not hold up a join. The first stream wins, and
// lasts until ctx ends.
func (f *follower) open(ctx context.Context) opening {
	c, req := f.client, request{method: http.MethodGet, path: roomPath(f.room) + "/signals", header: f.resume}
	openings := make(chan opening, len(c.urls))
	abandon := map[int32]context.CancelFunc{}
	defer func() {
		for _, cancel := range abandon {
			cancel()
		}
	}()
	next := time.NewTimer(0)
	defer next.Stop()
	for node, asked, failed := c.node.Load(), 0, 0; ; {
		select {
		case <-next.C:
			attempt, cancel := context.WithCancel(ctx)
			abandon[node] = cancel
			go func(node int32) {
				body, err := c.open(attempt, node, req)
				openings <- opening{node, body, err}
			}(node)
			if node, asked = c.after(node), asked+1; asked < len(c.urls) {
				next.Reset(patience)
			}
		case o := <-openings:
			if failed++; o.err == nil || !passing(o.err) || failed == asked {
				delete(abandon, o.node)
				c.node.Store(o.node)
				return o
			}
		}
	}
}

// listen follows one stream to its end, and reports whose it was and whether it ever spoke.
func (f *follower) listen(ctx context.Context) (node int32, heard bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The first wait includes the handshakes, which a bad link makes long.
	watchdog := time.AfterFunc(2*silence, cancel)
	defer watchdog.Stop()
	stream := f.open(ctx)
	if stream.err != nil {
		return stream.node, false, stream.err
	}
	defer stream.body.Close()
	for _, who := range f.late {
		f.hear(Signal{Notice: &Notice{Speaker: who}})
	}
	f.late = nil

	for lines := bufio.NewScanner(stream.body); lines.Scan(); {
		heard = true
		watchdog.Stop()
		if string(lines.Bytes()) == Farewell {
			return stream.node, true, nil
		}
		if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
			if err := f.receive(data); err != nil {
				return stream.node, true, err
			}
		}
		watchdog.Reset(silence)
	}
	return stream.node, heard, io.ErrUnexpectedEOF
}

// Farewell is the line with which a node closes a stream that has nothing more
// to say, as opposed to one that should be resumed elsewhere.
const Farewell = "event: farewell"

func (f *follower) receive(data []byte) error {
	var s Signal
	if err := json.Unmarshal(data, &s); err != nil {
		return fmt.Errorf("read a signal of room %s: %w", f.room, err)
	}
	switch {
	case s.Seats != nil:
		f.resumeAfter(s.Seats.Version)
	case s.Event != nil:
		f.resumeAfter(s.Event.Version)
	case s.Relays != nil && s.Relays.Version <= f.relays:
		return nil
	case s.Relays != nil:
		f.relays = s.Relays.Version
	case s.Notice != nil:
		f.late = slices.DeleteFunc(f.late, func(who room.Speaker) bool { return who == s.Notice.Speaker })
		if s.Notice.Late {
			f.late = append(f.late, s.Notice.Speaker)
		}
	}
	f.hear(s)
	return nil
}

func (f *follower) resumeAfter(version uint64) {
	f.resume = http.Header{"Last-Event-Id": {strconv.FormatUint(version, 10)}}
}

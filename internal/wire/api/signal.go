package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/problem"
)

const (
	// PingInterval is the longest that a healthy signaling stream is silent.
	PingInterval = time.Second
	// silence allows for a ping that TCP has to send again, and still finds a dead
	// node soon enough to hear of a kick within 5 s.
	silence = 2500 * time.Millisecond
)

// MaxSignal bounds the size of one signal. The largest is the state of a full room in which all text is as long as it may be, and escaped.
const MaxSignal = 512 << 10

// BookmarkComment begins a line that says where the next seats or events are in the ledger's history.
// A client that resumes after those sends the rest of that line in BookmarkHeader.
const (
	BookmarkComment = ":bookmark "
	BookmarkHeader  = "Last-Bookmark"
)

// BusyPing begins the ping of a node that is short of CPU. The number that
// follows is how many times PingInterval its next ping may take.
const BusyPing = ":busy "

// A Signal is one message of a room's signaling. Exactly one field is set.
type Signal struct {
	Seats    *room.Seats `json:"seats,omitempty" doc:"The whole state. It opens a new stream, and one that is too far behind to resume. After a resume with no bookmark it may also follow the missed events."`
	Event    *room.Event `json:"event,omitempty" doc:"The next change in the room's order."`
	Relays   *Relays     `json:"relays,omitempty" doc:"Sent at the start, and whenever the relays change."`
	Sites    *Sites      `json:"sites,omitempty" doc:"Only in a cell with far relays. Sent before the first relays, and whenever it changes."`
	Notice   *Notice     `json:"notice,omitempty" doc:"Sent to the speaker whom it is about, and to the host."`
	Presence *Presence   `json:"presence,omitempty" doc:"Sent at the start, and whenever it changes."`
	Viewers  *int        `json:"viewers,omitempty" doc:"How many are watching. A stream that asks for it gets it at the start, and whenever it changes."`
	Token    string      `json:"token,omitempty" doc:"A new token, to use from now on. A seated speaker gets one when theirs has under 12 hours left. A stream ends when its client's newest token expires."`
}

// Presence says who has a seat but no media connection, whose video codecs differ, and whose media
// is not carried. It is an observation, and has no place in the room's order.
type Presence struct {
	Disconnected []room.Speaker     `json:"disconnected" nullable:"false" doc:"The seated speakers from whom no relay has received anything for 3 s. Each keeps their seat until the cell's seat timeout, a minute by default."`
	Codecs       []room.CodecChoice `json:"codecs,omitempty" doc:"Has an entry for each speaker who offered to send a video codec that another cannot decode. Any other speaker may send any of theirs."`
	Problems     []problem.Problem  `json:"problems,omitempty" doc:"What is not carried just now, and why. A guest's signal has only their own."`
}

// Equal reports whether p and q say the same.
func (p Presence) Equal(q Presence) bool {
	return slices.Equal(p.Disconnected, q.Disconnected) && slices.Equal(p.Problems, q.Problems) &&
		slices.EqualFunc(p.Codecs, q.Codecs, room.CodecChoice.Equal)
}

// DefaultEncoding is the longest that a frame is taken to need from its capture until it is sent, unless an [Offer] says
// otherwise. After an unmute the relay leaves out that much, so that nothing captured under the mute goes on air.
const DefaultEncoding = time.Second

// Relays names the two relays to which a speaker holds connections. A connection
// stays good for as long as its Assignment is one of them, in either place.
type Relays struct {
	Version uint64          `json:"version"`
	Primary room.Assignment `json:"primary,omitzero"`
	Standby room.Assignment `json:"standby,omitzero"`
	TurnMS  int64           `json:"turn_ms,omitempty" doc:"Paces the offers to a relay that is new to a connected speaker. The room's speakers take turns of this length, in the order of their seats, with the muted last. Each offers at a random moment of their turn. If a later message names that relay as the primary with shorter turns, what is left of the wait shrinks in proportion."`
}

// A Notice says that a speaker's frames have begun, or ceased, to miss
// the feed, wholly or in part, which is a [problem.Late].
// It lapses with its stream; the next repeats it if it holds.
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
// comes again only after a gap of more than room.Remembered changes, or a rollback
// of the ledger that undid an Event. The client adopts any Token that comes.
//
// It returns nil after the event that ends the room or kicks the token's holder.
// Otherwise it returns ctx's error, or a refusal that no other node would undo.
func (c *Client) Follow(ctx context.Context, id room.ID, hear func(Signal)) error {
	return (&follower{client: c, room: id, hear: hear}).run(ctx)
}

// FollowWithViewers is like Follow, with the count of the room's viewers among the signals.
func (c *Client) FollowWithViewers(ctx context.Context, id room.ID, hear func(Signal)) error {
	return (&follower{client: c, room: id, query: "?viewers=true", hear: hear}).run(ctx)
}

// run follows one stream after another, until the last or a refusal.
func (f *follower) run(ctx context.Context) error {
	for failures := 0; ; failures++ {
		heard, err := f.listen(ctx)
		if errors.Is(err, errMoved) {
			failures = -1
			continue
		}
		if !passing(err) {
			return err
		}
		if heard {
			failures = 0
		}
		wait := retry.Backoff(failures)
		if failures+1 >= len(f.client.urls) { // The next node has been asked before.
			wait += RetryAfter(err)
		}
		if !clock.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
}

// A follower is what one stream hands on to the next.
type follower struct {
	client   *Client
	room     room.ID
	query    string
	hear     func(Signal)
	resume   http.Header // nil until the seats are known
	relays   uint64      // the version last heard, since another node may be behind
	sites    uint64      // likewise
	late     []room.Speaker
	bookmark string // of the next seats or event
	// moves counts the moves since a preferred node last spoke. So many requests to move are ignored on each stream.
	// A member asks ever more rarely, so a client that cannot reach the API nodes is seldom interrupted.
	moves int
}

// errMoved says that the client has left a stream, to resume at once at a better node.
var errMoved = errors.New("moved to another control node")

// maxIgnoredMoves makes a client try the API nodes at least every few minutes.
const maxIgnoredMoves = 6

// listen follows one stream to its end, and reports whether it ever spoke. After a failure, the client turns to the next node.
func (f *follower) listen(parent context.Context) (heard bool, err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	// The first wait includes the handshakes, which a bad link makes long.
	watchdog := time.AfterFunc(2*silence, cancel)
	defer watchdog.Stop()
	c, req := f.client.toward(f.room), request{method: http.MethodGet, path: roomPath(f.room) + "/signals" + f.query, header: f.resume}
	open := func(ctx context.Context, node int32) (io.ReadCloser, error) { return c.open(ctx, node, req) }
	stream := race[io.ReadCloser]{try: open, hedgeAfter: HedgeAfter, once: true}.run(ctx, c)
	defer func() {
		if passing(err) && !errors.Is(err, errMoved) {
			f.client.toward(f.room).passOver(c.urls[stream.node]) // The stream's own answer may have changed the order.
		}
	}()
	if stream.err != nil {
		return false, stream.err
	}
	defer stream.answer.Close()
	url, home, ignore := c.urls[stream.node], c.homeOf(f.room), f.moves
	if c == f.client && home != nil && !home.has(url) { // Another cell forwards this stream, and need not.
		return false, errMoved
	}
	for _, who := range f.late {
		f.hear(Signal{Notice: &Notice{Speaker: who}})
	}
	f.late = nil

	lines := bufio.NewScanner(stream.answer)
	for lines.Buffer(nil, MaxSignal); lines.Scan(); {
		line, limit := lines.Bytes(), silence
		if !heard && home != nil && slices.Contains(home.Control, url) {
			f.moves = 0
		}
		if heard = true; len(line) == 0 {
			continue
		}
		watchdog.Stop()
		switch data, isSignal := bytes.CutPrefix(line, []byte("data: ")); {
		case isSignal:
			if err := f.receive(data); err != nil {
				return true, err
			}
		case string(line) == Farewell:
			return true, nil
		case bytes.HasPrefix(line, []byte(BookmarkComment)):
			f.bookmark = string(line[len(BookmarkComment):])
		case bytes.HasPrefix(line, []byte(MoveComment)):
			if ignore--; ignore < 0 && f.move(c, url, line[len(MoveComment):]) {
				return true, errMoved
			}
		case bytes.HasPrefix(line, []byte(BusyPing)):
			intervals, _ := strconv.ParseUint(string(line[len(BusyPing):]), 10, 4)
			limit += time.Duration(max(intervals, 1)-1) * PingInterval
		}
		watchdog.Reset(limit)
	}
	return heard, io.ErrUnexpectedEOF
}

// move turns the client to the nodes that the member at a URL has named, and reports whether it could.
func (f *follower) move(c *Client, from string, text []byte) bool {
	var named ControlNodes
	if json.Unmarshal(text, &named) != nil || slices.Contains(named.Control, from) || !c.reorder(f.room, from, named) {
		return false
	}
	f.moves = min(f.moves+1, maxIgnoredMoves)
	return true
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
	case s.Sites != nil && s.Sites.Version < f.sites:
		return nil
	case s.Sites != nil:
		f.sites = s.Sites.Version
	case s.Token != "":
		f.client.token.Store(&s.Token)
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
	if f.bookmark != "" {
		f.resume.Set(BookmarkHeader, f.bookmark)
	}
}

package api

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// patience is how long a node may be silent before the next is asked too. It
	// lets a change that met a dead node still succeed within a second.
	patience = 400 * time.Millisecond
	// maxPatience keeps a client from sleeping through the end of an outage.
	maxPatience = 2 * time.Second
	// offerPatience is longer, since offers come by the thousand when a relay dies. It
	// lets a join that met a dead node still show within two seconds.
	offerPatience = 600 * time.Millisecond
	// offerLimit allows for a bad mobile link, which takes seconds for one offer.
	offerLimit = 5 * time.Second
	// callLimit ends a call well within the time for which its key is remembered.
	callLimit = 30 * time.Second
)

// A Client speaks to a cell's control nodes with one token. It stays with the
// node that last answered. It is safe for concurrent use.
type Client struct {
	urls  []string
	token string
	http  *http.Client
	node  *atomic.Int32 // the index in urls to try first
}

// NewClient returns a client of the control nodes at urls, of which there must
// be at least one. It starts at a random one. A nil hc is http.DefaultClient;
// any other must have no timeout, since signaling is one long response.
func NewClient(urls []string, token string, hc *http.Client) *Client {
	c := &Client{urls: urls, token: token, http: cmp.Or(hc, http.DefaultClient)}
	return c.Via(rand.IntN(len(urls)))
}

// As returns a client with another token, which shares c's choice of node.
func (c *Client) As(token string) *Client {
	as := *c
	as.token = token
	return &as
}

// Via returns a client that tries urls[node mod len(urls)] first.
func (c *Client) Via(node int) *Client {
	via := *c
	via.node = new(atomic.Int32)
	via.node.Store(int32(node % len(c.urls)))
	return &via
}

// CreateRoom opens a room. It takes the operator's token.
func (c *Client) CreateRoom(ctx context.Context, r NewRoom) (CreatedRoom, error) {
	return call[CreatedRoom](ctx, c, http.MethodPost, "/v1/rooms", r)
}

// Rooms lists the live rooms. It takes the operator's token.
func (c *Client) Rooms(ctx context.Context) ([]Room, error) {
	list, err := call[RoomList](ctx, c, http.MethodGet, "/v1/rooms", nil)
	return list.Rooms, err
}

// Room shows one room.
func (c *Client) Room(ctx context.Context, id room.ID) (RoomDetail, error) {
	return call[RoomDetail](ctx, c, http.MethodGet, roomPath(id), nil)
}

// EndRoom empties a room and ends its feed. The recording stays.
func (c *Client) EndRoom(ctx context.Context, id room.ID) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodDelete, roomPath(id), nil)
}

// DeleteRecording deletes an ended room's feed for good. It takes the operator's token.
func (c *Client) DeleteRecording(ctx context.Context, id room.ID) (Deletion, error) {
	return call[Deletion](ctx, c, http.MethodDelete, roomPath(id)+"/recording", nil)
}

// Recordings lists up to limit recordings, oldest first. It takes the operator's token.
func (c *Client) Recordings(ctx context.Context, limit int) ([]Recording, error) {
	list, err := call[RecordingList](ctx, c, http.MethodGet, fmt.Sprint("/v1/recordings?limit=", limit), nil)
	return list.Recordings, err
}

// Invite names a new guest. It takes the host's token, or the operator's.
func (c *Client) Invite(ctx context.Context, id room.ID) (Invitation, error) {
	return call[Invitation](ctx, c, http.MethodPost, roomPath(id)+"/invitations", nil)
}

// Ask asks the host for a seat. It takes the audience's token, or a viewer's.
func (c *Client) Ask(ctx context.Context, id room.ID, name string) (Invitation, error) {
	return call[Invitation](ctx, c, http.MethodPost, roomPath(id)+"/asks", SeatRequest{Name: name, Secret: cryptorand.Text()})
}

// Change does op to who, and returns the change's place in the room's order.
// Nobody stands for whoever holds the token.
func (c *Client) Change(ctx context.Context, id room.ID, op room.Op, who room.Speaker) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPost, roomPath(id)+"/changes", SeatChange{Op: op, Speaker: who})
}

// JoinAs takes a seat under a name.
func (c *Client) JoinAs(ctx context.Context, id room.ID, name string) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPost, roomPath(id)+"/changes", SeatChange{Op: room.Join, Name: name})
}

// Token returns a fresh token for who, or with Nobody for the audience. It takes
// the host's token, or the operator's.
func (c *Client) Token(ctx context.Context, id room.ID, who room.Speaker) (Token, error) {
	return call[Token](ctx, c, http.MethodPost, roomPath(id)+"/tokens", TokenRequest{Speaker: who})
}

// ViewerToken returns an audience token for one viewer, under the application's own id
// for them. It takes the host's token, or the operator's.
func (c *Client) ViewerToken(ctx context.Context, id room.ID, viewer string) (Token, error) {
	return call[Token](ctx, c, http.MethodPost, roomPath(id)+"/tokens", TokenRequest{Viewer: viewer})
}

// Nodes lists the cell's nodes. It takes the operator's token.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	list, err := call[NodeList](ctx, c, http.MethodGet, "/v1/nodes", nil)
	return list.Nodes, err
}

// Drain asks a node to hand over its work and stop, and returns without waiting
// for that. It takes the operator's token.
func (c *Client) Drain(ctx context.Context, name string) (Node, error) {
	return call[Node](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/drain", nil)
}

// RemoveNode makes the cell forget a node that is down. It takes the operator's token.
func (c *Client) RemoveNode(ctx context.Context, name string) (Removal, error) {
	return call[Removal](ctx, c, http.MethodDelete, "/v1/nodes/"+url.PathEscape(name), nil)
}

// Members lists the ledger's members. It takes the operator's token.
func (c *Client) Members(ctx context.Context) (MemberList, error) {
	return call[MemberList](ctx, c, http.MethodGet, "/v1/members", nil)
}

// ChangeMembers starts a change of the ledger's members, and returns without waiting
// for its end. It takes the operator's token.
func (c *Client) ChangeMembers(ctx context.Context, change MemberChange) (MemberList, error) {
	return call[MemberList](ctx, c, http.MethodPost, "/v1/members", change)
}

// Capacity says how much more the cell will admit. It takes the operator's token.
func (c *Client) Capacity(ctx context.Context) (Capacity, error) {
	return call[Capacity](ctx, c, http.MethodGet, "/v1/capacity", nil)
}

// Offer passes a seated speaker's SDP offer to one of the room's relays. It replaces
// their connection there. After a failure, wait a while and make a fresh offer.
func (c *Client) Offer(ctx context.Context, id room.ID, relay, sdp string) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, offerLimit)
	defer cancel()
	return hedge[Answer](ctx, c, request{method: http.MethodPost, path: roomPath(id) + "/offers", body: Offer{relay, sdp}}, true)
}

func roomPath(id room.ID) string { return "/v1/rooms/" + url.PathEscape(string(id)) }

func (c *Client) after(node int32) int32 { return (node + 1) % int32(len(c.urls)) }

type request struct {
	method, path string
	body         any
	header       http.Header
}

func call[T any](ctx context.Context, c *Client, method, path string, body any) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return hedge[T](ctx, c, request{method: method, path: path, body: body}, false)
}

// hedge asks one node after another, under one idempotency key, until one gives a definite
// answer. A silent node is not hung up on: it may only be far away. If sparing, each
// is asked at most once, and only while another is silent. The caller must end ctx.
func hedge[T any](ctx context.Context, c *Client, req request, sparing bool) (answer T, err error) {
	req.header = http.Header{KeyHeader: {cryptorand.Text()}}

	type reply struct {
		node   int32
		answer T
		err    error
	}
	replies := make(chan reply)
	try := func(node int32) {
		answer, err := ask[T](ctx, c, node, req)
		select {
		case replies <- reply{node, answer, err}:
		case <-ctx.Done():
		}
	}
	next := time.NewTimer(0)
	defer next.Stop()
	for node, tries, failed := c.node.Load(), 0, 0; ; {
		select {
		case <-next.C:
			go try(node)
			if !sparing {
				next.Reset(min(patience*time.Duration(1+tries/len(c.urls)), maxPatience))
			} else if tries+1 < len(c.urls) {
				next.Reset(offerPatience)
			}
			node, tries = c.after(node), tries+1
		case r := <-replies:
			if err = r.err; !passing(err) {
				c.node.Store(r.node)
				return r.answer, err
			}
			switch failed++; {
			case sparing && failed == tries:
				c.node.CompareAndSwap(r.node, c.after(r.node))
				return answer, err
			case !sparing && tries < len(c.urls):
				next.Reset(0)
			}
		case <-ctx.Done():
			return answer, fmt.Errorf("%s %s: no control node answered: %w", req.method, req.path, cmp.Or(err, ctx.Err()))
		}
	}
}

// ask makes one request of one node.
func ask[T any](ctx context.Context, c *Client, node int32, req request) (answer T, err error) {
	body, err := c.open(ctx, node, req)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	if err != nil {
		return answer, fmt.Errorf("read the answer of %s: %w", c.urls[node], err)
	}
	return answer, nil
}

// open returns the body of a successful response, or else the refusal.
func (c *Client) open(ctx context.Context, node int32, req request) (io.ReadCloser, error) {
	var body []byte
	if req.body != nil {
		body, _ = json.Marshal(req.body) // Our request types always encode.
	}
	r, err := http.NewRequestWithContext(ctx, req.method, c.urls[node]+req.path, bytes.NewReader(body))
	if err != nil {
		return nil, &Error{Code: BadRequest, Reason: err.Error()}
	}
	if req.header != nil {
		r.Header = req.header.Clone()
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	r.Header.Set("Content-Type", "application/json")
	res, err := c.http.Do(r)
	if err != nil {
		return nil, err
	}
	if res.StatusCode >= http.StatusMultipleChoices {
		defer res.Body.Close()
		return nil, readRefusal(res)
	}
	return res.Body, nil
}

func readRefusal(res *http.Response) *Error {
	const longest = 64 << 10
	refusal := &Error{Status: res.StatusCode}
	text, _ := io.ReadAll(io.LimitReader(res.Body, longest))
	if json.Unmarshal(text, refusal) != nil || refusal.Code == "" {
		// This is not one of ours. A proxy may stand in front of the node.
		refusal.Code, refusal.Reason = BadRequest, "the server answered "+res.Status+"; is this a control node's URL?"
		if res.StatusCode >= http.StatusInternalServerError {
			refusal.Code = Unavailable
		}
	}
	seconds, _ := strconv.Atoi(res.Header.Get("Retry-After"))
	refusal.RetryAfter = time.Duration(seconds) * time.Second
	return refusal
}

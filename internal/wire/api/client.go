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
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// offerPatience is longer than HedgeAfter, since offers come by the thousand when a relay dies. It
	// lets a join that met a dead node still show within two seconds.
	offerPatience = 600 * time.Millisecond
	// offerLimit allows for a bad mobile link, which takes seconds for one offer.
	offerLimit = 5 * time.Second
)

const (
	// TimeoutHeader says for how many milliseconds the client will wait. Control does no work on the request after that.
	TimeoutHeader = "Request-Timeout-Ms"
	// RelayParam repeats an offer's relay in its URL, so that an overloaded node can rank the offer without reading it.
	RelayParam = "relay"
)

// A Client speaks to a service's control nodes with one token. It stays with the node
// that last answered, and learns to ask a room's own cell. It is safe for concurrent use.
type Client struct {
	urls  []string
	token *atomic.Pointer[string] // Signaling renews it.
	http  *http.Client
	cell  string        // See In.
	homes *sync.Map     // From the name of a cell to its *home.
	node  *atomic.Int32 // the index in urls to try first
	// downloads makes the requests that cannot be repeated cheaply, and so wait out a longer silence than a ping would.
	downloads *http.Client
	// homeFirst says that urls is in an order of this client's own, with the preferred nodes first. See toward.
	homeFirst bool
	// backward reverses the order in which nodes are tried. See ViaAny.
	backward bool
	// budget limits the hedges and prompt retries.
	budget *retry.Budget
}

// NewClient returns a client of the control nodes at urls, of which there must
// be at least one. It starts at a random one. A nil hc is [DefaultHTTP];
// any other must have no timeout, since signaling is one long response.
func NewClient(urls []string, token string, hc *http.Client) *Client {
	c := &Client{urls: urls, http: cmp.Or(hc, DefaultHTTP()), downloads: cmp.Or(hc, http.DefaultClient)}
	return c.As(token).ViaAny(rand.IntN)
}

// As returns a client with another token, which shares c's choice of node and its retry budget.
func (c *Client) As(token string) *Client {
	as := *c
	as.token = new(atomic.Pointer[string])
	as.token.Store(&token)
	return &as
}

// Via returns a client that tries urls[node mod len(urls)] first.
func (c *Client) Via(node int) *Client {
	via := *c
	via.node, via.homes, via.budget = new(atomic.Int32), new(sync.Map), retry.NewBudget(hedgeReserve)
	via.node.Store(int32(node % len(c.urls)))
	via.backward = false
	return &via
}

// ViaAny returns a client that draws its first node, and its direction through the others. If all went the
// same way, a dead node's clients would all turn to one survivor. The function draw must be like [rand.IntN].
func (c *Client) ViaAny(draw func(n int) int) *Client {
	choice := draw(2 * len(c.urls))
	via := c.Via(choice / 2)
	via.backward = choice%2 == 1
	return via
}

// Rooms lists the live rooms. It takes the operator's token. Like every list,
// it comes with a [*PartialError] if some cell could not be asked.
func (c *Client) Rooms(ctx context.Context) ([]Room, error) {
	list, err := call[RoomList](ctx, c, http.MethodGet, c.inCell("/v1/rooms"), nil)
	return list.Rooms, list.or(err)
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

// Recordings lists up to limit recordings, oldest first, in as many pages as that needs. It takes the operator's token.
func (c *Client) Recordings(ctx context.Context, limit int) ([]Recording, error) {
	const maxPage = 1000
	all := []Recording{}
	var partial error
	for after := ""; ; {
		path := fmt.Sprintf("/v1/recordings?limit=%d&after=%s", min(limit-len(all), maxPage), after)
		page, err := call[RecordingList](ctx, c, http.MethodGet, c.inCell(path), nil)
		if err != nil {
			return nil, err
		}
		if len(all) > 0 { // A room that has ended meanwhile may come again.
			again := map[room.ID]bool{}
			for _, r := range page.Recordings {
				again[r.ID] = true
			}
			all = slices.DeleteFunc(all, func(r Recording) bool { return again[r.ID] })
		}
		all, after, partial = append(all, page.Recordings...), page.Next, cmp.Or(partial, page.or(nil))
		if after == "" || len(all) >= limit {
			return all, partial
		}
	}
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
	return c.RequestToken(ctx, id, TokenRequest{Speaker: who})
}

// RequestToken is like Token, with all of a request's fields.
func (c *Client) RequestToken(ctx context.Context, id room.ID, r TokenRequest) (Token, error) {
	return call[Token](ctx, c, http.MethodPost, roomPath(id)+"/tokens", r)
}

// Nodes lists the cell's nodes. It takes the operator's token.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	list, err := call[NodeList](ctx, c, http.MethodGet, c.inCell("/v1/nodes"), nil)
	return list.Nodes, list.or(err)
}

// RemoveNode makes the cell forget a node that is down. It takes the operator's token.
func (c *Client) RemoveNode(ctx context.Context, name string) (Removal, error) {
	return call[Removal](ctx, c, http.MethodDelete, c.inCell("/v1/nodes/"+url.PathEscape(name)), nil)
}

// Members lists the ledger's members. It takes the operator's token.
func (c *Client) Members(ctx context.Context) (MemberList, error) {
	return call[MemberList](ctx, c, http.MethodGet, c.inCell("/v1/members"), nil)
}

// ChangeMembers starts a change of the ledger's members, and returns without waiting
// for its end. It takes the operator's token.
func (c *Client) ChangeMembers(ctx context.Context, change MemberChange) (MemberList, error) {
	return call[MemberList](ctx, c, http.MethodPost, c.inCell("/v1/members"), change)
}

// Capacity says how much more the cell will admit. It takes the operator's token.
func (c *Client) Capacity(ctx context.Context) (Capacity, error) {
	capacity, err := call[Capacity](ctx, c, http.MethodGet, c.inCell("/v1/capacity"), nil)
	return capacity, capacity.or(err)
}

// Offer passes a seated speaker's SDP offer to one of the room's relays. It replaces
// their connection there. After a failure, wait a while and make a fresh offer.
// It states no encoding time, so the speaker must send each frame as it is captured, or none while muted.
func (c *Client) Offer(ctx context.Context, id room.ID, relay, sdp string) (Answer, error) {
	return c.SendOffer(ctx, id, Offer{Relay: relay, SDP: sdp, EncodingMS: new(int64(0))})
}

// SendOffer is like Offer, with all of an offer's fields.
func (c *Client) SendOffer(ctx context.Context, id room.ID, offer Offer) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, offerLimit)
	defer cancel()
	path := roomPath(id) + "/offers?" + url.Values{RelayParam: {offer.Relay}}.Encode()
	return hedge(ctx, c, request{method: http.MethodPost, path: path, body: offer}, race[Answer]{hedgeAfter: offerPatience, once: true})
}

func roomPath(id room.ID) string { return "/v1/rooms/" + url.PathEscape(string(id)) }

// usualControls is how many control nodes a cell usually has.
const usualControls = 3

// after returns the node to ask when one has failed. Following it visits every node once.
func (c *Client) after(node int32) int32 {
	for before := range int32(len(c.urls)) {
		if c.backward && !c.homeFirst && c.forwardFrom(before) == node {
			return before
		}
	}
	return c.forwardFrom(node)
}

// passOver turns from a node that has failed, unless another request has done so.
func (c *Client) passOver(url string) {
	if node := c.node.Load(); c.urls[node] == url {
		c.node.CompareAndSwap(node, c.after(node))
	}
}

// forwardFrom returns the node that follows one in the forward direction.
//
// A service's URLs usually come cell by cell, and a cell can be lost whole. So in a list that may be of several,
// it goes back and forth between the two halves: of six nodes, 0, 3, 1, 4, 2, 5.
func (c *Client) forwardFrom(node int32) int32 {
	n := int32(len(c.urls))
	switch half := (n + 1) / 2; {
	case c.homeFirst || n <= usualControls:
		return (node + 1) % n
	case node < half:
		return (node + half) % n
	default:
		return (node - half + 1) % half
	}
}

type request struct {
	method, path string
	body         any
	header       http.Header
	download     bool
	sending      *progress // or nil
}

func call[T any](ctx context.Context, c *Client, method, path string, body any) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, room.AnswerLife/2) // No try may come after its key has been forgotten.
	defer cancel()
	return hedge(ctx, c, request{method: method, path: path, body: body}, race[T]{hedgeAfter: HedgeAfter})
}

// hedge makes all the tries of a request under one idempotency key.
func hedge[T any](ctx context.Context, c *Client, req request, k race[T]) (T, error) {
	c = c.toward(req.room())
	req.header, req.sending = http.Header{KeyHeader: {cryptorand.Text()}}, k.sending
	var tries outcome
	_, tries.keyless = req.body.(file)
	k.try = func(ctx context.Context, node int32) (answer T, err error) {
		if req.method == http.MethodGet || k.once {
			return ask[T](ctx, c, node, req)
		}
		err = tries.try(ctx, func() error {
			answer, err = ask[T](ctx, c, node, req)
			return err
		})
		return answer, err
	}
	r := k.run(ctx, c)
	r.err = tries.qualify(r.err)
	if r.err != nil && ctx.Err() != nil {
		r.err = fmt.Errorf("%s %s: %w", req.method, req.path, r.err)
	}
	return r.answer, r.err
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
	body, isFile := req.body.(file)
	if req.body != nil && !isFile {
		body, _ = json.Marshal(req.body) // Our request types always encode.
	}
	r, err := http.NewRequestWithContext(ctx, req.method, c.urls[node]+req.path, bytes.NewReader(body))
	if err != nil {
		return nil, &Error{Code: BadRequest, Reason: err.Error()}
	}
	if req.sending != nil && len(body) > 0 {
		r.Body = req.sending.follow(r.Body, len(body))
	}
	if req.header != nil {
		r.Header = req.header.Clone()
	}
	SetTimeout(ctx, r.Header)
	r.Header.Set("Authorization", "Bearer "+*c.token.Load())
	r.Header.Set("Content-Type", "application/json")
	via := c.http
	if req.download {
		via, r.Close = c.downloads, true // Nothing would find the connection dead, so it is not used again.
	}
	res, err := via.Do(r)
	if err != nil {
		return nil, err
	}
	if named := (ControlNodes{res.Header[ControlHeader], res.Header[FallbackHeader]}); len(named.Control) > 0 {
		c.learn(req.room(), c.urls[node], named)
	}
	if res.StatusCode >= http.StatusMultipleChoices {
		defer res.Body.Close()
		return nil, ReadRefusal(res)
	}
	return res.Body, nil
}

// SetTimeout puts what is left of ctx's time into a request's header.
func SetTimeout(ctx context.Context, h http.Header) {
	if deadline, ok := ctx.Deadline(); ok {
		h.Set(TimeoutHeader, strconv.FormatInt(max(0, time.Until(deadline).Milliseconds()), 10))
	}
}

// ReadRefusal returns the refusal in a response that is no success.
func ReadRefusal(res *http.Response) *Error {
	const longest = 64 << 10
	refusal := &Error{Status: res.StatusCode}
	text, _ := io.ReadAll(io.LimitReader(res.Body, longest))
	if json.Unmarshal(text, refusal) != nil || refusal.Code == "" || refusal.Reason == "" {
		// This is not one of ours. A proxy may stand in front of the node, and what it says tells nothing of the request's outcome.
		refusal.Code, refusal.Reason = Unavailable, "the server answered "+res.Status+"; is this a control node's URL?"
	}
	seconds, _ := strconv.Atoi(res.Header.Get("Retry-After"))
	refusal.RetryAfter = time.Duration(seconds) * time.Second
	return refusal
}

// Bearer returns the client's present token.
func (c *Client) Bearer() string { return *c.token.Load() }

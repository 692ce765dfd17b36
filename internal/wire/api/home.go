package api

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/room"
)

// An answer about a room has these headers, which hold a [ControlNodes], if the room's cell has API nodes.
// One that came from another cell than the node that was asked always has ControlHeader.
const (
	ControlHeader  = "Kiteline-Control"
	FallbackHeader = "Kiteline-Fallback"
)

// MoveComment begins a line with which a member of the ledger asks a stream's client to resume at an API node.
// A [ControlNodes] follows, as JSON. The stream goes on if the client stays.
const MoveComment = ":move "

// ControlNodes has the URLs of a cell's control nodes.
type ControlNodes struct {
	Control  []string `json:"control"`  // those that a client should ask
	Fallback []string `json:"fallback"` // those to ask if none of Control answers
}

func (n ControlNodes) has(url string) bool {
	return slices.Contains(n.Control, url) || slices.Contains(n.Fallback, url)
}

// order returns the URLs in the order in which one client tries them. Each client draws its own, so that the clients of a
// dead node spread over the survivors. One fallback comes early, as it would take too long to wait for each of many dead nodes.
func (n ControlNodes) order(known []string, first string) []string {
	var preferred, fallback, others []string
	for _, url := range known {
		switch {
		case slices.Contains(n.Fallback, url):
			fallback = append(fallback, url)
		case slices.Contains(n.Control, url):
			preferred = append(preferred, url)
		default:
			others = append(others, url)
		}
	}
	rand.Shuffle(len(preferred), reflect.Swapper(preferred))
	rand.Shuffle(len(fallback), reflect.Swapper(fallback))
	if i := slices.Index(preferred, first); i > 0 {
		preferred[0], preferred[i] = first, preferred[0]
	}
	early, one := min(len(preferred), usualControls), min(len(fallback), 1)
	return slices.Concat(preferred[:early], fallback[:one], preferred[early:], fallback[one:], others)
}

// WithFallback returns a client that turns to further nodes, such as a room's Fallback, if its own do not answer.
func (c *Client) WithFallback(urls []string) *Client {
	if len(urls) == 0 {
		return c
	}
	with := c.Via(0)
	with.urls, with.homeFirst = ControlNodes{c.urls, urls}.order(union(c.urls, urls), ""), true
	return with
}

func union(urls, more []string) []string {
	urls = slices.Clone(urls)
	for _, url := range more {
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// A home is the order in which a client asks its control nodes about one cell's rooms: that cell's own come first.
type home struct {
	ControlNodes // as the cell last named them
	urls         []string
	node         atomic.Int32
}

func (c *Client) homeOf(id room.ID) *home {
	if h, ok := c.homes.Load(id.Cell()); ok && id != "" {
		return h.(*home)
	}
	return nil
}

// learn takes note of what the node at a URL has said of a room's cell. A client that is using a node of that cell keeps
// its order until the cell names other nodes, since the client may have failed to reach the preferred ones.
func (c *Client) learn(id room.ID, from string, named ControlNodes) {
	if h := c.homeOf(id); h == nil || !named.has(from) || !slices.Equal(h.Control, named.Control) {
		c.reorder(id, from, named)
	}
}

// reorder puts the preferred nodes of a room's cell first, and reports whether the client has any of them.
//
// A token goes to a URL that the client was not given only if the cell has API nodes, and the client has just reached one of
// the cell's nodes at the URL that the cell names. So a client that was given a proxy stays with it. None goes from HTTPS to HTTP.
func (c *Client) reorder(id room.ID, from string, named ControlNodes) bool {
	if id == "" || id.Cell() == "" && len(named.Fallback) == 0 {
		return false
	}
	known := c.urls
	if len(named.Fallback) > 0 && named.has(from) {
		known = union(known, slices.DeleteFunc(slices.Concat(named.Control, named.Fallback), func(url string) bool {
			return !strings.HasPrefix(url, "https://") && (strings.HasPrefix(from, "https://") || !strings.HasPrefix(url, "http://"))
		}))
	}
	isPreferred := func(url string) bool { return slices.Contains(named.Control, url) }
	if !slices.ContainsFunc(known, isPreferred) || !slices.ContainsFunc(known, func(url string) bool { return !isPreferred(url) }) {
		return false
	}
	c.homes.Store(id.Cell(), &home{ControlNodes: named, urls: named.order(known, from)})
	return true
}

// toward returns a client that asks a room's own cell first, or c if it has not learned which nodes those are.
func (c *Client) toward(id room.ID) *Client {
	h := c.homeOf(id)
	if h == nil {
		return c
	}
	near := *c
	near.urls, near.node, near.homeFirst = h.urls, &h.node, true
	return &near
}

// room returns the room that a request is about, or "".
func (r request) room() room.ID {
	rest, inRoom := strings.CutPrefix(r.path, roomPath(""))
	if id, _, _ := strings.Cut(rest, "/"); inRoom {
		return room.ID(id)
	}
	return ""
}

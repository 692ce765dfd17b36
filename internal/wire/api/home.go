package api

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/room"
)

// ControlHeader is on an answer that came from another cell than the node that was asked. It has the URL
// of each of that cell's control nodes, which a client may ask directly the next time.
const ControlHeader = "Kiteline-Control"

// A home is the order in which a client asks its control nodes about one cell's rooms: that cell's own come first.
type home struct {
	urls []string
	node atomic.Int32
}

// learn takes note of the control nodes of a room's cell. It only reorders the URLs that
// the client was given, so a token goes nowhere new, and the others remain to fall back on.
func (c *Client) learn(id room.ID, urls []string) {
	if len(urls) == 0 || id.Cell() == "" {
		return
	}
	var own, others []string
	for _, url := range c.urls {
		if slices.Contains(urls, url) {
			own = append(own, url)
		} else {
			others = append(others, url)
		}
	}
	if len(own) > 0 && len(others) > 0 {
		rand.Shuffle(len(own), reflect.Swapper(own)) // See ViaAny.
		h := &home{urls: append(own, others...)}
		h.node.Store(int32(rand.IntN(len(own))))
		c.homes.Store(id.Cell(), h)
	}
}

// toward returns a client that asks a room's own cell first, or c if it has not learned which nodes those are.
func (c *Client) toward(id room.ID) *Client {
	learned, ok := c.homes.Load(id.Cell())
	if !ok {
		return c
	}
	near := *c
	near.urls, near.node = learned.(*home).urls, &learned.(*home).node
	near.homeFirst = true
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

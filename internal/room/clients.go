package room

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// Several clients may join with one speaker's token: a second device, a reloaded page, or a component that is mounted twice.
// A join gives a client only a claim on the seat. The seat passes to the client when that connects to a relay.
// See journal/whose-seat.md.

const (
	// ConnectTime is how long a client that has joined keeps a seat from being freed without having connected.
	ConnectTime = 20 * time.Second
	// maxClients bounds each list of a seat's clients.
	maxClients = 8
)

// A Client is one tab, device or encoder that has joined in a seat.
type Client struct {
	// ID is a hash of the name that the client gave itself, or 0 if it gave none.
	ID uint64 `json:"id,omitempty"`
	// JoinedAt is 0 for the client that had the seat to itself before the others came.
	JoinedAt  clock.Time `json:"joined_at,omitempty"`
	Connected bool       `json:"connected,omitempty"`
	// Left says that the client has asked to leave while a later one was connecting.
	Left bool `json:"left,omitempty"`
}

// holds reports whether the client keeps the seat from being freed.
func (c Client) holds(now clock.Time) bool {
	return !c.Left && (c.Connected || c.JoinedAt == 0 || now.Sub(c.JoinedAt) < ConnectTime)
}

// Clients are those of one seat. The zero value is for a seat that has had only one. No method writes to its receiver's lists.
type Clients struct {
	// Present are in the order of their joins. Only the first can be Connected, since a client that connects replaces all earlier ones.
	Present []Client `json:"present,omitempty"`
	// Gone are the IDs of the latest clients that were replaced or gave up, oldest first.
	Gone []uint64 `json:"gone,omitempty"`
}

// Contested reports whether the seat has a client that may yet replace another.
func (cs Clients) Contested() bool { return len(cs.Present) > 1 }

// Latest returns the client that joined last, if the seat has had several.
func (cs Clients) Latest() (latest Client) {
	if len(cs.Present) > 0 {
		latest = cs.Present[len(cs.Present)-1]
	}
	return latest
}

// Find returns a client that is present.
func (cs Clients) Find(id uint64) (_ Client, present bool) {
	if i := cs.index(id); i >= 0 {
		return cs.Present[i], true
	}
	return Client{}, false
}

func (cs Clients) index(id uint64) int {
	return slices.IndexFunc(cs.Present, func(c Client) bool { return c.ID == id })
}

// Equal reports whether two records say the same.
func (cs Clients) Equal(other Clients) bool {
	return slices.Equal(cs.Present, other.Present) && slices.Equal(cs.Gone, other.Gone)
}

// Joined returns the clients after one more join. If there are too many, the oldest but the first gives way.
// A connected client that joins again ends the time of the later ones, though each can still replace it by connecting.
func (cs Clients) Joined(id uint64, now clock.Time) Clients {
	if c, present := cs.Find(id); present && !c.Left && c.Connected {
		cs.Present = slices.Clone(cs.Present)
		for i := 1; i < len(cs.Present); i++ {
			cs.Present[i].JoinedAt = min(cs.Present[i].JoinedAt, now.Add(-ConnectTime))
		}
		return cs
	}
	cs.Present = slices.Concat(withoutAny(cs.Present, func(c Client) bool { return c.ID == id }), []Client{{ID: id, JoinedAt: now}})
	cs.Gone = withoutAny(cs.Gone, func(gone uint64) bool { return gone == id })
	if len(cs.Present) > maxClients {
		return cs.without(1)
	}
	return cs
}

// Connected returns the clients after a relay has had a connection from one. A connection whose offer named no client has the ID 0.
// If every client gave a name when it joined, such a connection is taken for the latest client's.
func (cs Clients) Connected(id uint64) Clients {
	i := cs.index(id)
	if i < 0 && id == 0 {
		i = len(cs.Present) - 1
	}
	if i < 0 {
		return cs
	}
	for range i {
		cs = cs.without(0)
	}
	cs.Present = slices.Clone(cs.Present)
	cs.Present[0].Connected = true
	return cs
}

// Left returns the clients after one has asked to leave. The first client stays listed, so that it is known whose leave is waiting.
func (cs Clients) Left(id uint64) Clients {
	switch i := cs.index(id); {
	case i == 0:
		cs.Present = slices.Clone(cs.Present)
		cs.Present[0].Left = true
	case i > 0:
		cs = cs.without(i)
	}
	return cs
}

func (cs Clients) without(i int) Clients {
	gone := slices.Concat(cs.Gone, []uint64{cs.Present[i].ID})
	return Clients{Present: without(cs.Present, i), Gone: gone[max(0, len(gone)-maxClients):]}
}

// Held reports whether any client keeps the seat from being freed.
func (cs Clients) Held(now clock.Time) bool {
	return slices.ContainsFunc(cs.Present, func(c Client) bool { return c.holds(now) })
}

// Owner returns the client that has connected. If none has, it returns the latest that may yet.
func (cs Clients) Owner(now clock.Time) (id uint64, ok bool) {
	for _, c := range cs.Present {
		if c.holds(now) {
			if id, ok = c.ID, true; c.Connected {
				break
			}
		}
	}
	return id, ok
}

// Successor returns the latest client that has joined after another, and is still given time to connect.
func (cs Clients) Successor(id uint64, now clock.Time) (_ Client, ok bool) {
	latest := cs.Latest()
	return latest, cs.index(id) >= 0 && latest.ID != id && latest.holds(now)
}

// forgetClients drops the clients of each seat whose speaker a change has replaced.
func (s *Seats) forgetClients(earlier *Seats) {
	for i := range s.Seat {
		if s.Seat[i].Speaker != earlier.Seat[i].Speaker {
			s.Clients[i] = Clients{}
		}
	}
}

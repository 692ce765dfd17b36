// Package bans brings the bans of each cell's live private rooms to every edge of the service, which then refuses those users' tokens.
//
// An edge asks for a cell's list twice a second: first that cell's control nodes, and then its edges, which pass their own copy on.
// So the list travels by any way that the feed can. A source answers only with a list that is fresh, and an edge
// that gets no answer keeps the last.
package bans

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// Interval is how often a list is renewed.
	Interval = 500 * time.Millisecond
	// LookupLife is how long an edge may keep its own lookup of one room's bans. An ended room stays in its cell's list
	// for longer, so the list still has any room that such a lookup found live.
	LookupLife = 20 * time.Second
	// maxAge is the age up to which a list is passed on. Copies keep their age, so edges cannot keep an old one going round.
	maxAge = 3 * Interval
	// hedgeAfter is how long a source may be silent before the next is asked too, and askTimeout how long each has in all.
	hedgeAfter, askTimeout = 200 * time.Millisecond, 2 * time.Second
)

// Rooms has the banned users of each private room that has any.
type Rooms map[room.ID][]room.UserKey

// Path returns where nodes serve the list of a cell on the mesh.
func Path(cellID string) string { return "/bans/" + cellID }

// A List is one node's copy of one cell's bans. The zero value bans nobody, and is not passed on. One goroutine may write it.
type List struct{ latest atomic.Pointer[snapshot] }

// A snapshot is also a source's answer, which has no Rooms if the request named their Digest.
type snapshot struct {
	Rooms  Rooms         `json:"rooms,omitempty"`
	Digest string        `json:"digest"`
	Age    time.Duration `json:"age"` // since a control node vouched for it, as of at
	at     time.Time
}

// In returns the users who are banned from a room. The caller must not change them.
func (l *List) In(id room.ID) []room.UserKey {
	if s := l.latest.Load(); s != nil {
		return s.Rooms[id]
	}
	return nil
}

// NewerThan reports whether the list has all that was in the ledger at a time.
// A control node that vouches for it may be a little behind the ledger, for which this allows maxAge.
func (l *List) NewerThan(t time.Time) bool {
	s := l.latest.Load()
	return s != nil && s.at.Sub(t) > s.Age+maxAge
}

// Set replaces the list by one that is up to date, which must not be changed afterwards.
func (l *List) Set(rooms Rooms) {
	text, _ := json.Marshal(rooms) // It has no type that can fail.
	l.latest.Store(&snapshot{Rooms: rooms, Digest: strconv.FormatUint(xxhash.Sum64(text), 16), at: time.Now()})
}

// ServeHTTP passes the list on, if it is fresh.
func (l *List) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s := l.latest.Load()
	if s == nil || s.Age+time.Since(s.at) > maxAge {
		http.Error(w, "this node has no fresh list of bans", http.StatusServiceUnavailable)
		return
	}
	answer := snapshot{Digest: s.Digest, Age: s.Age + time.Since(s.at)}
	if r.URL.Query().Get("have") != s.Digest {
		answer.Rooms = s.Rooms
	}
	_ = json.NewEncoder(w).Encode(answer) // If the peer has gone, it asks again.
}

// Renew takes the list from the first of some URLs to answer, beginning with preferred if that is among them.
// It returns that URL, or "" if none answers.
func (l *List) Renew(ctx context.Context, client *http.Client, urls []string, preferred string) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		url string
		got *snapshot
	}
	if i := slices.Index(urls, preferred); i > 0 {
		urls = slices.Concat(urls[i:i+1], urls[:i], urls[i+1:])
	}
	outcomes := make(chan outcome, len(urls))
	for i, url := range urls {
		go func() {
			o := outcome{url: url}
			if clock.Sleep(ctx, time.Duration(i)*hedgeAfter) {
				o.got = l.ask(ctx, client, url)
			}
			outcomes <- o
		}()
	}
	for range urls {
		if o := <-outcomes; o.got != nil {
			l.latest.Store(o.got)
			return o.url
		}
	}
	return ""
}

// ask returns the list at a URL, or nil.
func (l *List) ask(ctx context.Context, client *http.Client, url string) *snapshot {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	have, got := l.latest.Load(), &snapshot{at: time.Now()}
	if have != nil {
		url += "?have=" + have.Digest
	}
	if body, err := fetch.Get(ctx, client, url); err != nil || json.Unmarshal(body, got) != nil {
		return nil
	}
	if have != nil && got.Digest == have.Digest {
		got.Rooms = have.Rooms
	}
	return got
}

// Package catalog holds the heads of rooms that have ended, so that the ledger's
// size follows the number of live rooms.
//
// The catalog is a tree of pages, saved in packs like the parts themselves, and the
// ledger holds only its root. Pages never change: an amendment writes new ones, from
// the changed heads up to a new root, and takes effect in the transaction that takes
// those heads out of the ledger. So a head is always in one place or the other.
//
// What the ledger says of a room overrules the catalog, and must be read first.
package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/maypok86/otter/v2"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// With sixteen slots a page is under a kilobyte, and a million rooms are five pages deep.
	pageSlots = 16
	// The pages near the root are on the way to every room, and worth keeping. The first four levels have 4,369.
	cachedPages = 8192
)

// A Key leads to a room, by one hex digit for each page on the way. It is a hash,
// so that pages that have been replaced do not name a recording that was deleted.
type Key [16]byte

// KeyOf returns a room's key.
func KeyOf(id room.ID) Key {
	sum := sha256.Sum256([]byte(id))
	return Key(sum[:len(Key{})])
}

func (k Key) digit(depth int) int { return int(k[depth/2]>>(4*(depth%2))) % pageSlots }

// A slot is empty, or leads to a room's entry, or to a page. One with a key alone is of
// a recording that was deleted, whose name must not be used again.
type slot struct {
	Key Key // of the room; zero for a page
	Ref feed.Ref
	// Ended is when the room ended, or the earliest of those behind the page.
	Ended clock.Time
}

func (s slot) empty() bool { return s == slot{} }

func (s slot) recorded() bool { return s.Ref != feed.Ref{} }

func (s slot) deleted() bool { return !s.empty() && !s.recorded() }

func (s slot) isPage() bool { return !s.empty() && s.Key == Key{} }

type page [pageSlots]slot

var order = binary.BigEndian

// A Catalog reads and amends the tree under any root. It is safe for concurrent use.
// As with a bucket, an error means "not now", never "no such room".
type Catalog struct {
	read  func(context.Context, feed.Ref) ([]byte, error)
	pages *otter.Cache[feed.Ref, *page]
}

// New returns a catalog that gets saved bytes from read.
func New(read func(context.Context, feed.Ref) ([]byte, error)) *Catalog {
	return &Catalog{read, otter.Must(&otter.Options[feed.Ref, *page]{MaximumSize: cachedPages})}
}

func (c *Catalog) page(ctx context.Context, ref feed.Ref) (*page, error) {
	if p, ok := c.pages.GetIfPresent(ref); ok {
		return p, nil
	}
	p := new(page)
	data, err := c.read(ctx, ref)
	if err == nil {
		err = p.decode(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read a page of the catalog of recordings: %w", err)
	}
	c.pages.Set(ref, p)
	return p, nil
}

// An entry is a room's id, after its length, and then its head.
func encodeEntry(id room.ID, h *feed.Head) []byte {
	return append(append([]byte{byte(len(id))}, id...), h.Encode()...)
}

func (c *Catalog) entry(ctx context.Context, ref feed.Ref) (room.ID, feed.Head, error) {
	data, err := c.read(ctx, ref)
	if err != nil {
		return "", feed.Head{}, fmt.Errorf("read an entry of the catalog of recordings: %w", err)
	}
	return DecodeEntry(data)
}

// DecodeEntry returns the room and the head in a pack's entry of the kind [pack.Head].
func DecodeEntry(data []byte) (room.ID, feed.Head, error) {
	end := min(1+int(data[0]), len(data))
	h, err := feed.DecodeHead(data[end:])
	return room.ID(data[1:end]), h, err
}

// find returns a room's slot, which is empty if the room is not known.
func (c *Catalog) find(ctx context.Context, root feed.Ref, id room.ID) (slot, error) {
	return c.findKey(ctx, root, KeyOf(id))
}

func (c *Catalog) findKey(ctx context.Context, root feed.Ref, k Key) (slot, error) {
	s := slot{Ref: root}
	for depth := 0; s.isPage(); depth++ {
		p, err := c.page(ctx, s.Ref)
		if err != nil {
			return slot{}, err
		}
		s = p[k.digit(depth)]
	}
	if s.Key != k {
		return slot{}, nil
	}
	return s, nil
}

// Knows reports whether a room has ever been in the catalog.
func (c *Catalog) Knows(ctx context.Context, root feed.Ref, id room.ID) (bool, error) {
	s, err := c.find(ctx, root, id)
	return !s.empty(), err
}

// Deleted reports whether the catalog has the room with that key as deleted.
func (c *Catalog) Deleted(ctx context.Context, root feed.Ref, k Key) (bool, error) {
	s, err := c.findKey(ctx, root, k)
	return s.deleted(), err
}

// Head returns a room's head, and whether the catalog has a recording of it.
func (c *Catalog) Head(ctx context.Context, root feed.Ref, id room.ID) (feed.Head, bool, error) {
	h, found, err := c.AnyHead(ctx, root, id)
	return h, found && !h.Unaired(), err
}

// AnyHead is Head, but also finds a head that is [feed.Head.Unaired].
func (c *Catalog) AnyHead(ctx context.Context, root feed.Ref, id room.ID) (feed.Head, bool, error) {
	s, err := c.find(ctx, root, id)
	if !s.recorded() {
		return feed.Head{}, false, err
	}
	_, h, err := c.entry(ctx, s.Ref)
	return h, true, err
}

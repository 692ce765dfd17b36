package catalog

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// The timeline is a second tree of the same pages. It leads to the same entries by their [Position], and has no slot for
// a deleted recording. Its root follows the catalog's root page, as JSON. A catalog of format 5 or before has none.

// A Position orders the recordings: when the room ended, and then the first half of its [Key]. The zero one precedes all.
type Position [16]byte

func positionOf(ended clock.Time, k Key) (p Position) {
	order.PutUint64(p[:], uint64(max(ended, 0)))
	copy(p[8:], k[:])
	return p
}

func (p Position) room() uint64 { return order.Uint64(p[8:]) }

func (p Position) compare(other Position) int { return bytes.Compare(p[:], other[:]) }

// String returns a text that sorts as p does.
func (p Position) String() string { return hex.EncodeToString(p[:]) }

// ParsePosition undoes [Position.String]. The empty text is the zero position.
func ParsePosition(text string) (p Position, _ error) {
	data, err := hex.DecodeString(text)
	if err != nil || text != "" && len(data) != len(p) {
		return p, errors.New("it is not the cursor of a recording")
	}
	copy(p[:], data)
	return p, nil
}

// swapDigits turns a position into a key and back. A key's path takes the low digit of each byte first.
func swapDigits(b [16]byte) [16]byte {
	for i := range b {
		b[i] = bits.RotateLeft8(b[i], 4)
	}
	return b
}

// onTimeline returns the timeline's slot for a recorded room's.
func (s slot) onTimeline() slot {
	s.Key = swapDigits(positionOf(s.Ended, s.Key))
	return s
}

// position returns that of a room's slot on the timeline.
func (s slot) position() Position { return swapDigits(s.Key) }

// HasTimeline reports whether a catalog needs no [Catalog.AddTimeline].
func HasTimeline(root feed.Ref) bool {
	return int(root.Size) != pageSize && int(root.Size) != widePageSize
}

// trees is what follows the catalog's root page: the roots of the timeline and of the expiries.
type trees struct {
	feed.Ref
	Expiries feed.Ref `json:",omitzero"`
}

func (c *Catalog) trees(ctx context.Context, root feed.Ref) (t trees, _ error) {
	if root == (feed.Ref{}) {
		return trees{}, nil
	}
	data, err := c.read(ctx, root)
	if err == nil {
		err = json.Unmarshal(data[min(pageSize, len(data)):], &t)
	}
	if err != nil {
		return trees{}, fmt.Errorf("read the root of the catalog of recordings: %w", err)
	}
	return t, nil
}

func saveRoot(p *page, timeline, expiries slot, b *pack.Builder) feed.Ref {
	text, _ := json.Marshal(trees{timeline.Ref, expiries.Ref}) // Numbers always encode.
	return b.Add(pack.Label{Kind: pack.CatalogPage}, append(p.encode(), text...))
}

// amendTimeline returns the timeline for a catalog that has had some changes.
func (c *Catalog) amendTimeline(ctx context.Context, root feed.Ref, top slot, changes []slot, b *pack.Builder) (slot, error) {
	keys := make([]Key, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	replaced, err := c.findAll(ctx, root, keys)
	if err != nil {
		return slot{}, err
	}
	var moves []slot
	for _, change := range changes {
		if old := replaced[change.Key]; old.recorded() && old.onTimeline().Key != change.onTimeline().Key {
			moves = append(moves, removalOf(old.onTimeline().Key))
		}
		if change.recorded() {
			moves = append(moves, change.onTimeline())
		}
	}
	return c.amend(ctx, top, 0, moves, b)
}

// inOrder turns the recorded ones among some rooms' slots into the timeline's, and sorts them.
func inOrder(slots []slot) []slot {
	slots = slices.DeleteFunc(slots, slot.deleted)
	for i, s := range slots {
		slots[i] = s.onTimeline()
	}
	slices.SortFunc(slots, func(a, b slot) int { return a.position().compare(b.position()) })
	return slots
}

// following returns the timeline's first slots after a position that are wanted, up to limit.
func (c *Catalog) following(ctx context.Context, root feed.Ref, after Position, limit int, wanted func(Position) bool) ([]slot, error) {
	todo, err := c.rightOf(ctx, root, after)
	var found []slot
	for err == nil && len(todo) > 0 && len(found) < limit {
		if s := todo[0]; !s.isPage() {
			if todo = todo[1:]; s.position().compare(after) > 0 && wanted(s.position()) {
				found = append(found, s)
			}
			continue
		}
		// The lowest pages hold a few rooms each. To read further ahead would save round trips, and waste more reads at the end.
		todo, err = c.expand(ctx, todo, 1+(limit-len(found))/16)
	}
	return found, err
}

// expand replaces the first count pages among some slots by the slots that they hold.
func (c *Catalog) expand(ctx context.Context, slots []slot, count int) (expanded []slot, _ error) {
	end := 0
	for ; end < len(slots) && count > 0; end++ {
		if slots[end].isPage() {
			count--
		}
	}
	pages, err := c.pagesOf(ctx, slots[:end])
	if err != nil {
		return nil, err
	}
	for _, s := range slots[:end] {
		if s.isPage() {
			expanded = append(expanded, pages[s.Ref][:]...)
		} else {
			expanded = append(expanded, s)
		}
	}
	return append(slices.DeleteFunc(expanded, slot.empty), slots[end:]...), nil
}

// rightOf returns, in order, slots of the timeline that lead to all that follows a position. With no timeline, it must read every page.
func (c *Catalog) rightOf(ctx context.Context, root feed.Ref, after Position) (slots []slot, _ error) {
	if !HasTimeline(root) {
		all, err := c.search(ctx, root, slot.recorded)
		return inOrder(all), err
	}
	trees, err := c.trees(ctx, root)
	s := slot{Ref: trees.Ref}
	for depth := 0; s.isPage(); depth++ {
		p, err := c.page(ctx, s.Ref)
		if err != nil {
			return nil, err
		}
		digit := Key(swapDigits(after)).digit(depth)
		s, slots = p[digit], slices.Concat(p[digit+1:], slots)
	}
	return slices.DeleteFunc(append([]slot{s}, slots...), slot.empty), err
}

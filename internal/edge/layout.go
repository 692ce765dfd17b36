package edge

import (
	"cmp"
	"context"
	"slices"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// locators read a recording's index side by side, each a run of locatorParts.
	locators     = 8
	locatorParts = 256
	// maxLayoutParts bounds the cached layouts at about 100 MB, or twelve days of recordings.
	maxLayoutParts = 2 << 20
)

// A layout says where each piece of a recording's file is saved: first the initialization
// section, and then the parts. Its elements never change, so downloads share them.
type layout struct {
	refs []feed.Ref
	ends []int64 // of each piece, in the file
}

// layouts works out each recording's layout once. That takes a store read for every four
// seconds of the recording, and one for each bundled part, which a HEAD or a range of one byte would otherwise cost each time.
type layouts struct {
	cache     *cache
	known     *otter.Cache[room.ID, layout]
	extending singleflight.Group // by room, so that only one goroutine appends to a layout
}

func newLayouts(c *cache) *layouts {
	return &layouts{cache: c, known: otter.Must(&otter.Options[room.ID, layout]{
		MaximumWeight: maxLayoutParts,
		Weigher:       func(_ room.ID, l layout) uint32 { return uint32(len(l.refs)) },
	})}
}

// get returns the layout of a feed's first parts, which head must hold.
func (ls *layouts) get(ctx context.Context, id room.ID, head *feed.Head, parts feed.Part) (layout, error) {
	l, _ := ls.known.GetIfPresent(id)
	for pieces := 1 + int(parts); len(l.refs) < pieces; {
		// The work goes on if this client leaves, or each next one would begin it again.
		extended := ls.extending.DoChan(string(id), func() (any, error) { return ls.extend(context.WithoutCancel(ctx), id, head, parts) })
		select {
		case <-ctx.Done():
			return layout{}, ctx.Err()
		case result := <-extended:
			if result.Err != nil {
				return layout{}, result.Err
			}
			l = result.Val.(layout)
		}
	}
	return layout{l.refs[:1+parts], l.ends[:1+parts]}, nil
}

// extend locates the parts that the cached layout lacks.
func (ls *layouts) extend(ctx context.Context, id room.ID, head *feed.Head, parts feed.Part) (layout, error) {
	l, ok := ls.known.GetIfPresent(id)
	if !ok {
		l = layout{[]feed.Ref{head.Init}, []int64{int64(head.Init.Size)}}
	}
	located := feed.Part(len(l.refs) - 1)
	if located >= parts {
		return l, nil
	}
	l.refs = slices.Grow(l.refs, int(parts-located))[:1+parts]

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(locators)
	page := func(ref feed.Ref) ([]byte, error) { return ls.cache.readCold(ctx, ref) }
	for first := located; first < parts; first += locatorParts {
		group.Go(func() (err error) {
			for part := first; part < min(first+locatorParts, parts) && err == nil && ctx.Err() == nil; part++ {
				l.refs[1+part], err = feed.LocateMix(head, part, page)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	if err := group.Wait(); err != nil {
		return layout{}, err
	}
	for _, ref := range l.refs[len(l.ends):] {
		l.ends = append(l.ends, l.ends[len(l.ends)-1]+int64(ref.Size))
	}
	ls.known.Set(id, l)
	return l, nil
}

package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// locators look up a recording's parts side by side, each those of one index page. An hour has 900 pages.
	locators, locatorParts = 512, 8
	// indexReads is how many of them read at once. The rest of the cold reads are left to replays.
	indexReads = maxColdReads * 3 / 4
	// maxLayoutKB bounds the cached layouts. An hour of a recording takes up to 7 MB.
	maxLayoutKB = 256 << 10
	// pieceBytes is about the memory of a layout's Ref, end and sample table.
	pieceBytes = 256
)

// A layout says how a recording's file is put together. Its elements never change, so downloads share them.
//
// The file is a movie's header, and then the parts. A recording that formats 1 to 5 made has no movie, since its
// file must keep its bytes: those of its initialization section, and then the parts.
type layout struct {
	movie *media.Movie
	parts feed.Part
	refs  []feed.Ref // the saved pieces; that of a lost part is zero
	ends  []int64    // of each, counted from the start of the first

	// A movie's layout keeps what its clips are made from.
	init    []byte
	samples []media.SampleTable // by part
}

func (l *layout) addPart(part locatedPart) error {
	l.add(part.mix)
	if l.parts++; l.movie == nil {
		return nil
	}
	l.samples = append(l.samples, part.samples)
	if part.mix == (feed.Ref{}) {
		l.movie.SkipTo(time.Duration(l.parts) * feed.PartLength)
		return nil
	}
	return l.movie.Add(part.samples, part.mix.Size)
}

// clip returns the layout of a file that has only the parts from one, which opens a segment, up to another. It reads nothing.
func (l *layout) clip(from, to feed.Part) (c layout, err error) {
	mixes := l.refs[len(l.refs)-int(l.parts):]
	if l.movie == nil {
		c.add(l.refs[0])
	} else if c, err = newMovieLayout(l.init); err != nil {
		return c, err
	}
	for part := from; part < to && err == nil; part++ {
		located := locatedPart{mix: mixes[part]}
		if l.movie != nil {
			located.samples = l.samples[part]
		}
		err = c.addPart(located)
	}
	return c, err
}

func newMovieLayout(initSection []byte) (layout, error) {
	movie, err := media.NewMovie(initSection)
	return layout{movie: &movie, init: initSection}, err
}

func (l *layout) add(ref feed.Ref) {
	l.refs, l.ends = append(l.refs, ref), append(l.ends, l.savedSize()+int64(ref.Size))
}

// etag differs between two layouts of a feed that have other parts.
func (l *layout) etag() string {
	tag := fmt.Sprintf("%x-%d", l.refs[len(l.refs)-1].CRC, 1+l.parts)
	if slices.Contains(l.refs, feed.Ref{}) { // A lost part may turn up.
		tag += fmt.Sprint("-", l.savedSize())
	}
	return `"` + tag + `"`
}

func (l *layout) headerSize() int64 {
	if l.movie == nil {
		return 0
	}
	return l.movie.HeaderSize()
}

func (l *layout) savedSize() int64 {
	if len(l.ends) == 0 {
		return 0
	}
	return l.ends[len(l.ends)-1]
}

// layouts works out each recording's layout once. That takes a store read for every four seconds of the
// recording, which a HEAD, a range of one byte or a clip would otherwise cost each time.
type layouts struct {
	cache     *cache
	known     *otter.Cache[room.ID, layout]
	extending singleflight.Group // by room, so that only one goroutine appends to a layout
	// givenUp is nil in a cell that has never been recovered.
	givenUp func() *bucket.GivenUp
}

func newLayouts(c *cache) *layouts {
	return &layouts{cache: c, known: otter.Must(&otter.Options[room.ID, layout]{
		MaximumWeight: maxLayoutKB,
		Weigher: func(_ room.ID, l layout) uint32 {
			return uint32((l.headerSize()+int64(len(l.refs))*pieceBytes)>>10) + 1
		},
	})}
}

// get returns a layout of at least so many of a feed's parts, which head must hold.
func (ls *layouts) get(ctx context.Context, id room.ID, head *feed.Head, parts feed.Part) (layout, error) {
	l, _ := ls.known.GetIfPresent(id)
	for l.parts < parts {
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
	return l, nil
}

// extend locates the parts that the cached layout lacks.
func (ls *layouts) extend(ctx context.Context, id room.ID, head *feed.Head, parts feed.Part) (layout, error) {
	l, ok := ls.known.GetIfPresent(id)
	if l.parts >= parts {
		return l, nil
	}
	if continued := l.movie == nil && !head.BeforeFormat6(); !ok || continued {
		var err error
		if l, err = ls.begin(ctx, head); err != nil {
			return layout{}, err
		}
	}
	located, err := ls.locate(ctx, head, l.parts, parts)
	if err != nil {
		return layout{}, err
	}
	// A lost part may turn up, so a layout with a gap is not cached. It must then not grow in the memory of the one that is.
	gapped := slices.ContainsFunc(located, func(part locatedPart) bool { return part.mix == feed.Ref{} })
	if gapped {
		if l, err = l.clip(0, l.parts); err != nil {
			return layout{}, err
		}
	} else if l.movie != nil {
		l.movie = new(*l.movie) // Downloads under way keep the shorter one.
	}
	for _, part := range located {
		if err := l.addPart(part); err != nil {
			return layout{}, fmt.Errorf("part %d of room %s: %w", l.parts-1, id, err)
		}
	}
	if !gapped {
		ls.known.Set(id, l)
	}
	return l, nil
}

// begin returns a feed's layout with no parts.
func (ls *layouts) begin(ctx context.Context, head *feed.Head) (l layout, err error) {
	if head.BeforeFormat6() {
		l.add(head.Init)
		return l, nil
	}
	section, err := ls.cache.readCold(ctx, head.Init)
	if err != nil {
		return l, err
	}
	return newMovieLayout(section)
}

// A locatedPart is zero if a forced recovery has gone on without the part.
type locatedPart struct {
	mix     feed.Ref
	samples media.SampleTable
}

// locate finds the parts from one up to another.
func (ls *layouts) locate(ctx context.Context, head *feed.Head, from, to feed.Part) ([]locatedPart, error) {
	located := make([]locatedPart, to-from)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(locators)
	// Many locators wait for the same page, on their way down the index. Only the one that reads it takes a turn.
	var reading singleflight.Group
	turns := semaphore.NewWeighted(indexReads)
	read := func(ref feed.Ref) ([]byte, error) {
		if data, ok := ls.cache.saved.GetIfPresent(ref); ok {
			return data, nil
		}
		data, err, _ := reading.Do(fmt.Sprint(ref), func() (any, error) {
			if err := turns.Acquire(ctx, 1); err != nil {
				return []byte(nil), err
			}
			defer turns.Release(1)
			return ls.cache.readCold(ctx, ref)
		})
		return data.([]byte), err
	}
	locateOne := locatePart
	if ls.givenUp != nil {
		locateOne = skippingLost(ctx, ls.givenUp().For(head))
	}
	// The last parts are in no page, and each takes two reads of its own. So they go first, one to a locator.
	for end, paged := to, head.Next-feed.Part(len(head.Recent)); end > from; {
		first, last := end-1, end
		if first < paged {
			first = max(from, first-first%locatorParts)
		}
		end = first
		group.Go(func() (err error) {
			for part := first; part < last && err == nil && ctx.Err() == nil; part++ {
				located[part-from], err = locateOne(head, part, read)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return located, group.Wait()
}

type readFunc = func(feed.Ref) ([]byte, error)

// locatePart reads the part itself only if the index lacks its sample table.
// That is so for the feed's last few seconds, and for those before each change of mixer.
func locatePart(head *feed.Head, part feed.Part, read readFunc) (locatedPart, error) {
	ref, samples, err := feed.LocateSamples(head, part, read)
	if err != nil || samples != nil || head.BeforeFormat6() {
		return locatedPart{ref, slices.Clone(samples)}, err // The table would keep its whole page in memory.
	}
	fragment, err := read(ref)
	return locatedPart{ref, media.AppendSampleTable(nil, fragment)}, err
}

var errGivenUp = errors.New("a recovery has gone on without the pack")

// givingUp returns a read that fails with errGivenUp if a recovery has given up the pack, and that pack is still lost.
func givingUp(ctx context.Context, givenUp *bucket.GivenUp, read readFunc) readFunc {
	return func(ref feed.Ref) ([]byte, error) {
		if givenUp.LostFromDisks(ctx, ref.Pack) {
			return nil, errGivenUp
		}
		data, err := read(ref)
		if err != nil && !errors.Is(err, errColdReads) && ctx.Err() == nil && givenUp.Lost(ctx, ref.Pack) {
			return nil, errGivenUp
		}
		return data, err
	}
}

// skippingLost returns a locatePart that finds nothing of a part if a pack of it is given up.
func skippingLost(ctx context.Context, givenUp *bucket.GivenUp) func(*feed.Head, feed.Part, readFunc) (locatedPart, error) {
	return func(head *feed.Head, part feed.Part, read readFunc) (locatedPart, error) {
		readOrGiveUp := givingUp(ctx, givenUp, read)
		located, err := locatePart(head, part, readOrGiveUp)
		if err == nil {
			// Without the recovery's record, only the part itself shows that it is there.
			if doubtful, unknown := givenUp.Has(ctx, located.mix.Pack); doubtful || unknown != nil {
				_, err = readOrGiveUp(located.mix)
			}
		}
		if errors.Is(err, errGivenUp) {
			return locatedPart{}, nil
		}
		return located, err
	}
}

package edge

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A view is one committed head, with its playlists rendered at most once.
type view struct {
	feed.Head
	room       room.ID
	renditions []renditionView
	// The replays' URIs are relative, so all renditions share them.
	replay, keyframeReplay lazyText
	lent                   lazyText // the head, as other edges get it
}

// A renditionView is what an edge has done for the viewers of one rendition of a view.
type renditionView struct {
	live      lazyText
	readAhead atomic.Bool // its last parts have been fetched
	stocked   atomic.Bool // and all that a new viewer needs
	stocking  singleflight.Group
}

func newView(id room.ID, head feed.Head) *view {
	return &view{Head: head, room: id, renditions: make([]renditionView, renditions(&head))}
}

// has reports whether the feed has a rendition. Until its first part it has only the best.
func (v *view) has(rendition int) bool { return rendition < len(v.renditions) }

func (v *view) live(rendition int) *text {
	return v.renditions[rendition].live.get(func() []byte { return livePlaylist(&v.Head, rendition) })
}

func (v *view) encoded() []byte { return v.lent.get(v.Encode).plain }

// A lazyText is a playlist that is rendered when it is first needed.
type lazyText struct {
	rendered sync.Once
	text
}

func (l *lazyText) get(render func() []byte) *text {
	l.rendered.Do(func() { l.plain = render() })
	return &l.text
}

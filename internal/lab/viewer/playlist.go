package viewer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"kiteline.dev/kiteline/internal/lab/record"
)

// A listing is a playlist as a player needs it. It never changes, so all viewers that got the same bytes share one.
type listing struct {
	holdBack, partTarget time.Duration
	// startBack is how far before the end EXT-X-START has a player start, or 0.
	startBack time.Duration

	init     string  // the path of the initialization section
	pieces   []piece // the feed in order: parts where they are listed, and whole segments elsewhere
	segments []piece // those that are complete
	next     record.File
	reload   string // the path of the blocking reload for next
	ended    bool

	stanzas []stanza
}

// A piece is a part or a whole segment.
type piece struct {
	file        record.File
	path        string
	captured    record.Span
	independent bool
	after       record.File // the part that follows it
}

// openSegment closes the segment that a live playlist leaves open. Without it, the parser would drop that segment's
// date, which is the only sign of a new anchor.
const openSegment = "\n#EXTINF:1,\nopen\n"

// parseListing reads a media playlist that was found at base. The stanzas of an earlier one from there only save time.
func parseListing(body []byte, base *url.URL, clock record.Clock, known ...stanza) (*listing, error) {
	if bytes.IndexByte(body, 0) >= 0 {
		known = nil
	}
	head, texts := splitAtDates(body)
	var m playlist.Media
	if err := m.Unmarshal(append(abridge(head, texts, known), openSegment...)); err != nil {
		return nil, fmt.Errorf("the playlist is malformed: %w", err)
	}
	if m.Map == nil || m.Segments[0].DateTime == nil && stoodFor(m.Segments[0], known) == nil {
		return nil, errors.New("the playlist lacks EXT-X-MAP or EXT-X-PROGRAM-DATE-TIME")
	}
	l := &listing{init: resolve(base, m.Map.URI), ended: m.Endlist}
	if m.ServerControl != nil && m.ServerControl.PartHoldBack != nil && m.PartInf != nil {
		l.holdBack, l.partTarget = *m.ServerControl.PartHoldBack, m.PartInf.PartTarget
	}
	l.pieces, l.segments = make([]piece, 0, len(m.Segments)+8), make([]piece, 0, len(m.Segments))
	l.stanzas = make([]stanza, 0, len(texts))
	var at record.Time
	for i, s := range m.Segments {
		if old := stoodFor(s, known); old != nil {
			if old.whole.file.Segment != m.MediaSequence+i || len(s.Parts) > 0 {
				return parseListing(body, base, clock)
			}
			l.pieces, l.segments, l.stanzas = append(l.pieces, old.pieces...), append(l.segments, old.whole), append(l.stanzas, *old)
			at = old.whole.captured.To
			continue
		}
		if s.DateTime != nil {
			at = clock.Of(*s.DateTime)
		}
		first, complete := len(l.pieces), i < len(m.Segments)-1
		l.add(m.MediaSequence+i, s, at, base, complete)
		// The i-th segment has the i-th text only if all before it were stanzas.
		if at += s.Duration; complete && len(l.stanzas) == i && i < len(texts) && isStanza(texts[i], s) {
			l.stanzas = append(l.stanzas, stanza{string(texts[i]), slices.Clone(l.pieces[first:]), l.segments[i]})
		}
	}
	if m.Start != nil {
		if l.startBack = -m.Start.TimeOffset; l.startBack <= 0 { // It counts from the playlist's beginning.
			l.startBack = max(0, length(l.pieces)-m.Start.TimeOffset)
		}
	}
	l.reload = fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=%d", base.Path, l.next.Segment, l.next.Part)
	return l, nil
}

func (l *listing) add(number int, s *playlist.MediaSegment, at record.Time, base *url.URL, complete bool) {
	whole := piece{
		file: record.File{Segment: number, Part: record.Whole}, path: resolve(base, s.URI), independent: true,
		captured: record.Span{From: at, To: at + s.Duration}, after: record.File{Segment: number + 1},
	}
	l.next = record.File{Segment: number}
	for i, p := range s.Parts {
		l.next.Part++
		l.pieces = append(l.pieces, piece{
			file: record.File{Segment: number, Part: i}, path: resolve(base, p.URI), independent: i == 0 || p.Independent,
			captured: record.Span{From: at, To: at + p.Duration}, after: l.next,
		})
		at += p.Duration
	}
	if complete {
		if len(s.Parts) == 0 {
			l.pieces = append(l.pieces, whole)
		}
		l.pieces[len(l.pieces)-1].after = whole.after
		l.segments = append(l.segments, whole)
	}
}

// resolve returns what to ask an edge for. A reference that does not parse is passed on, for the edge to refuse.
func resolve(base *url.URL, reference string) string {
	if folder, _ := path.Split(base.Path); isFileName(reference) {
		return folder + reference
	}
	u, err := base.Parse(reference)
	if err != nil {
		return url.PathEscape(reference)
	}
	return u.RequestURI()
}

// isFileName reports whether a reference is a name that needs no parsing or escaping, as nearly all are.
func isFileName(reference string) bool {
	special := func(c rune) bool {
		letter, digit := 'a' <= c && c <= 'z', '0' <= c && c <= '9'
		return !letter && !digit && c != '.'
	}
	return reference != "" && reference[0] != '.' && !strings.ContainsFunc(reference, special)
}

func before(a, b record.File) bool {
	return a.Segment < b.Segment || a.Segment == b.Segment && a.Part < b.Part
}

// reaches reports whether the listing has announced the part.
func (l *listing) reaches(part record.File) bool { return before(part, l.next) }

// from returns the pieces from the one that holds the part on. It returns none if the part has slid out of the
// listing, or has yet to come.
func (l *listing) from(part record.File) []piece {
	if len(l.pieces) == 0 || part.Segment < l.pieces[0].file.Segment {
		return nil
	}
	i := len(l.pieces)
	for i > 0 && before(part, l.pieces[i-1].after) {
		i--
	}
	return l.pieces[i:]
}

// running reports whether the listing spans its hold-back.
func (l *listing) running() bool { return l.holdBack > 0 && length(l.pieces) >= l.holdBack }

// start returns the capture time at which a player starts, and the part from which to decode for it.
func (l *listing) start() (record.Time, record.File) {
	i, rest := len(l.pieces)-1, cmp.Or(l.startBack, l.holdBack)
	for ; i > 0 && l.pieces[i].captured.Length() < rest; i-- {
		rest -= l.pieces[i].captured.Length()
	}
	at := max(l.pieces[i].captured.From, l.pieces[i].captured.To-rest)
	for !l.pieces[i].independent {
		i--
	}
	return at, record.File{Segment: l.pieces[i].file.Segment, Part: max(0, l.pieces[i].file.Part)}
}

func length(pieces []piece) (total time.Duration) {
	for _, p := range pieces {
		total += p.captured.Length()
	}
	return total
}

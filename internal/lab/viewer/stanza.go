package viewer

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// A live playlist lists twelve segments, and all but one or two have the same lines as in the playlist before. Parsing them again
// was most of a thin lab's garbage. So the parser is given a short stand-in for each segment whose lines it has already passed.

// A stanza is the lines of one complete segment, from its date to its URI, and what they say.
type stanza struct {
	text   string
	pieces []piece
	whole  piece
}

const (
	dateTag = "#EXT-X-PROGRAM-DATE-TIME:"
	// standIn is followed by the index of a stanza. No playlist of an edge has that byte, and one that does is parsed whole.
	standIn = "#EXTINF:1,\n\x00"
)

// splitAtDates cuts a playlist before each line that has a date.
func splitAtDates(body []byte) (head []byte, texts [][]byte) {
	texts = make([][]byte, 0, 16)
	for {
		end := bytes.Index(body, []byte("\n"+dateTag)) + 1
		if end == 0 {
			texts = append(texts, body)
			return texts[0], texts[1:]
		}
		texts, body = append(texts, body[:end]), body[end:]
	}
}

// abridge returns a playlist in which the known stanzas have stand-ins.
func abridge(head []byte, texts [][]byte, known []stanza) []byte {
	abridged := append(make([]byte, 0, 1024), head...)
	for _, text := range texts {
		if i := slices.IndexFunc(known, func(s stanza) bool { return s.text == string(text) }); i >= 0 {
			abridged = append(strconv.AppendInt(append(abridged, standIn...), int64(i), 10), '\n')
		} else {
			abridged = append(abridged, text...)
		}
	}
	return abridged
}

// stoodFor returns the stanza for which a segment stands, or nil.
func stoodFor(s *playlist.MediaSegment, known []stanza) *stanza {
	index, isStandIn := strings.CutPrefix(s.URI, "\x00")
	if !isStandIn || len(known) == 0 {
		return nil
	}
	i, _ := strconv.Atoi(index) // abridge has written it.
	return &known[i]
}

// isStanza reports whether a text has all the lines of a segment, and no others.
func isStanza(text []byte, s *playlist.MediaSegment) bool {
	count := func(what string) int { return bytes.Count(text, []byte(what)) }
	return count("\n") == len(s.Parts)+3 && count("\n#EXT-X-PART:") == len(s.Parts) && count("\n#EXTINF:") == 1 &&
		bytes.HasSuffix(text, []byte("\n"+s.URI+"\n"))
}

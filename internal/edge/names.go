package edge

import (
	"cmp"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// The files of a feed, beside its segments, N.m4s, and its parts, N.P.m4s. The best rendition's lie at the top, and
// each other's in a folder that is named by its number, so all use the same relative URIs.
const (
	mainName       = "main.m3u8"
	mainReplayName = "main-replay.m3u8"
	liveName       = "index.m3u8"
	replayName     = "replay.m3u8"
	initName       = "init.mp4"
	viewersName    = "viewers.json"
	clockName      = "clock.json"
	// keyframesFolder holds the I-frame playlists, whose segments are the first frames of the smallest video's.
	keyframesFolder = "keyframes"
)

// maxRenditions is a full ladder, and the audio alone.
const maxRenditions = feed.MaxRungs + 1

type fileKind uint8

const (
	mainFile fileKind = iota + 1
	mainReplayFile
	liveFile
	replayFile
	initFile
	mediaFile
	viewersFile
	clockFile
)

// A file is a parsed path within a feed.
type file struct {
	kind        fileKind
	rendition   int
	keyframes   bool      // it is in keyframesFolder
	first, last feed.Part // that make up a mediaFile
}

// folder returns what comes before the names of a rendition's files.
func folder(rendition int) string {
	if rendition == 0 {
		return ""
	}
	return strconv.Itoa(rendition) + "/"
}

// parseFile reports whether a feed could have a file at path. Each file has one spelling, so a cache in front holds it once.
func parseFile(path string) (f file, ok bool) {
	dir, name, nested := strings.Cut(path, "/")
	switch {
	case path == mainName:
		return file{kind: mainFile}, true
	case path == mainReplayName:
		return file{kind: mainReplayFile}, true
	case path == viewersName:
		return file{kind: viewersFile}, true
	case path == clockName:
		return file{kind: clockFile}, true
	case !nested:
		name = path
	case dir == keyframesFolder:
		f.keyframes = true
	default:
		n, ok := parseNumber(dir)
		if !ok || n == 0 || n >= maxRenditions {
			return f, false
		}
		f.rendition = int(n)
	}
	switch name {
	case liveName:
		f.kind = liveFile
	case replayName:
		f.kind = replayFile
	case initName:
		f.kind = initFile
	default:
		f.kind = mediaFile
		f.first, f.last, ok = parseName(name)
		return f, ok && (f.first != f.last || !f.keyframes)
	}
	return f, true
}

// contentType returns the media type of a rendition's initialization section, parts and segments.
func contentType(h *feed.Head, rendition int) string {
	if rendition < len(h.Variants) && h.Variants[rendition].AudioOnly() {
		return "audio/mp4"
	}
	return "video/mp4"
}

// renditions returns how many renditions a feed has.
func renditions(h *feed.Head) int { return cmp.Or(len(h.Variants), 1) }

// initOf returns where a rendition's initialization section is.
func initOf(h *feed.Head, rendition int) feed.Ref {
	if rendition == 0 {
		return h.Init
	}
	return h.Variants[rendition].Init
}

// isReload reports whether a request for a live playlist is a blocking reload.
// Other delivery directives are ignored. The playlists offer no skipping, so _HLS_skip gets a whole one.
func isReload(query string) bool {
	for pair := range strings.SplitSeq(query, "&") {
		if name, _, _ := strings.Cut(pair, "="); name == "_HLS_msn" || name == "_HLS_part" {
			return true
		}
	}
	return false
}

// parseName returns the parts that make up the file N.m4s or N.P.m4s.
func parseName(file string) (first, last feed.Part, ok bool) {
	stem, isMedia := strings.CutSuffix(file, ".m4s")
	number, index, isPart := strings.Cut(stem, ".")
	segment, ok := parseNumber(number)
	first, last = feed.FirstPart(segment), feed.FirstPart(segment+1)-1
	if !isPart {
		return first, last, ok && isMedia
	}
	i, indexOK := parseNumber(index)
	return first + feed.Part(i), first + feed.Part(i), ok && isMedia && indexOK && i < feed.PartsPerSegment
}

// parseReload returns the part that a blocking reload waits for. With no part
// named, that is the segment's last; one past its end is the next segment's first.
func parseReload(query string) (feed.Part, bool) {
	segment, index, hasSegment, indexOK := uint64(0), uint64(feed.PartsPerSegment-1), false, true
	for pair := range strings.SplitSeq(query, "&") {
		switch name, value, _ := strings.Cut(pair, "="); name {
		case "_HLS_msn":
			segment, hasSegment = parseNumber(value)
		case "_HLS_part":
			index, indexOK = parseNumber(value)
		}
	}
	return feed.FirstPart(segment) + feed.Part(min(index, feed.PartsPerSegment)), hasSegment && indexOK
}

// parseNumber takes only the spelling that our playlists use, so that a cache in
// front holds each file once. 32 bits of segments last for 136 years.
func parseNumber(s string) (uint64, bool) {
	n, err := strconv.ParseUint(s, 10, 32)
	return n, err == nil && (s == "0" || s[0] != '0')
}

package edge

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// holdBack is how far behind the playlist's end a player starts. A part is
	// announced some 0.6 s after its capture, and a stock player adds up to 0.9 s,
	// so this is the most that keeps it under 4 s behind. It hides a pause of the
	// feed of 1.6 s: itself, less one part.
	holdBack = 2200 * time.Millisecond
	// A player that starts its hold-back into a feed that is pausedAt behind the present plays nearly 4 s from live. So
	// it is told to start startDelay behind the present, but no less than leastStart before the end, which is what Chromium needs to begin.
	// Past stalledAt every viewer is over 4 s behind, and the player keeps its whole buffer.
	pausedAt, stalledAt    = 1500 * time.Millisecond, 4 * time.Second
	startDelay, leastStart = 3400 * time.Millisecond, 300 * time.Millisecond
	// window is how many segments the live playlist lists. A viewer may be 7 s
	// behind after a failover, and must still find its place.
	window = 12
	// partWindow is how many of those are listed as parts too.
	partWindow = 4
)

const (
	// opening begins the live playlists. Players measure their patience in target durations: Apple's complain after 1.5
	// without a new part, and Media3 gives up after 3.5. With twice a segment's length, both sit through a failover's 3 s.
	opening  = "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:2\n#EXT-X-INDEPENDENT-SEGMENTS\n"
	eventTag = "#EXT-X-PLAYLIST-TYPE:EVENT\n"
	initTag  = "#EXT-X-MAP:URI=\"" + initName + "\"\n"
	endTag   = "#EXT-X-ENDLIST\n"
)

// livePlaylist renders the LL-HLS playlist of one rendition. It needs no more than the
// head's numbers: durations and names all follow from them.
func livePlaylist(h *feed.Head, rendition int) []byte {
	first, whole := firstListed(h), h.Next.Segment()
	b := fmt.Appendf(make([]byte, 0, 2048), opening+"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.1f\n"+
		"#EXT-X-PART-INF:PART-TARGET=%.5f\n", holdBack.Seconds(), h.Profile.Duration(0).Seconds())
	b = appendSequence(b, h, first)
	for part := feed.FirstPart(first); part < h.Next; part++ {
		if part.Index() == 0 {
			b = appendDate(b, h, part)
		}
		if part.Segment()+partWindow >= whole {
			b = appendPart(b, h.Profile, part)
		}
		if part.Index() == feed.PartsPerSegment-1 {
			b = appendSegment(b, part.Segment())
		}
	}
	if h.Ended {
		return append(b, endTag...)
	}
	b = append(appendPartURI(append(b, "#EXT-X-PRELOAD-HINT:TYPE=PART,"...), h.Next), '\n')
	// All renditions share a commit, so they end at the same part.
	for other, last := 0, h.Next-1; other < len(h.Variants); other++ {
		uri := folder(other) + liveName
		if rendition > 0 {
			uri = "../" + uri
		}
		if other != rendition {
			b = fmt.Appendf(b, "#EXT-X-RENDITION-REPORT:URI=%q,LAST-MSN=%d,LAST-PART=%d\n", uri, last.Segment(), last.Index())
		}
	}
	return b
}

// firstListed returns the first segment of the live playlists.
func firstListed(h *feed.Head) uint64 { return h.Next.Segment() - min(h.Next.Segment(), window) }

// appendSequence appends what comes before a playlist's first segment.
func appendSequence(b []byte, h *feed.Head, first uint64) []byte {
	return fmt.Appendf(b, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n"+initTag, first, setBacks(h, 0, first))
}

// withStart returns a live playlist for a new viewer of a feed whose end is so far behind the present.
//
// The offset counts from the playlist's beginning. Shaka Player would keep one from its end as its delay for good.
func withStart(h *feed.Head, live *text, behind time.Duration) *text {
	if behind <= pausedAt || behind >= stalledAt {
		return live
	}
	listed := h.Profile.Start(h.Next) - h.Profile.Start(feed.FirstPart(firstListed(h)))
	offset := max(0, listed-max(leastStart, startDelay-behind))
	start := fmt.Appendf(nil, "#EXT-X-START:TIME-OFFSET=%.2f,PRECISE=YES\n%s", offset.Seconds(), initTag)
	return &text{plain: bytes.Replace(live.plain, []byte(initTag), start, 1)}
}

// replayPlaylist lists every whole segment from the first. If the feed was cut short inside
// a segment, that one's part follows under its own name, since no segment has those bytes.
func replayPlaylist(h *feed.Head, lost map[uint64]bool) []byte {
	// An ended feed's replay keeps its bytes from build to build, as its segments do.
	b := []byte("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:1\n" + eventTag +
		"#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-INDEPENDENT-SEGMENTS\n" + initTag)
	anchors := h.Anchors
	for part := feed.Part(0); part < recorded(h); part += feed.PartsPerSegment {
		if len(anchors) > 0 && anchors[0].Segment <= part.Segment() {
			b, anchors = appendDate(b, h, part), anchors[1:]
		}
		if lost[part.Segment()] {
			b = append(b, "#EXT-X-GAP\n"...)
		}
		if part.Segment() < h.Next.Segment() {
			b = appendSegment(b, part.Segment())
		} else {
			b = fmt.Appendf(b, "#EXTINF:%.3f,\n%d.0.m4s\n", h.Profile.Duration(part).Seconds(), part.Segment())
		}
	}
	if h.Ended {
		b = append(b, endTag...)
	}
	return b
}

// recorded returns how many parts the replay and the download hold: the whole segments of a live feed, and all of an ended one.
func recorded(h *feed.Head) feed.Part {
	if h.Ended {
		return h.Next
	}
	return feed.FirstPart(h.Next.Segment())
}

// setBacks counts the segments, from one up to another, whose date is earlier than the end of the segment before.
// That happens when the room clock is set back, and HLS allows it only at a discontinuity.
func setBacks(h *feed.Head, from, to uint64) (n int) {
	for _, a := range h.Anchors {
		if max(1, from) <= a.Segment && a.Segment < to && a.At < h.CapturedAt(feed.FirstPart(a.Segment-1)).Add(feed.SegmentDuration) {
			n++
		}
	}
	return n
}

func appendDate(b []byte, h *feed.Head, part feed.Part) []byte {
	if setBacks(h, part.Segment(), part.Segment()+1) > 0 {
		b = append(b, "#EXT-X-DISCONTINUITY\n"...)
	}
	b = append(b, "#EXT-X-PROGRAM-DATE-TIME:"...)
	at := h.CapturedAt(part).UTC()
	b, ms := at.AppendFormat(b, time.RFC3339), at.Nanosecond()/1e6 // Only this layout has a fast path. Its last byte is the Z.
	return append(b[:len(b)-1], '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10), 'Z', '\n')
}

func appendPart(b []byte, profile feed.Profile, part feed.Part) []byte {
	// A part lasts under a second. Formatting that as a float would take most of a playlist's time.
	fraction := profile.Duration(part).Round(10*time.Microsecond).Microseconds() / 10
	b = strconv.AppendInt(append(b, "#EXT-X-PART:DURATION=0"...), 100_000+fraction, 10)
	b[len(b)-len("100000")] = '.'
	b = appendPartURI(append(b, ','), part)
	if part.Index() == 0 {
		b = append(b, ",INDEPENDENT=YES"...)
	}
	return append(b, '\n')
}

func appendPartURI(b []byte, part feed.Part) []byte {
	b = strconv.AppendUint(append(b, `URI="`...), part.Segment(), 10)
	return append(strconv.AppendInt(append(b, '.'), int64(part.Index()), 10), `.m4s"`...)
}

func appendSegment(b []byte, segment uint64) []byte {
	return append(strconv.AppendUint(append(b, "#EXTINF:1.000,\n"...), segment, 10), ".m4s\n"...)
}

// mediaSequence returns the first segment that a playlist of ours lists.
func mediaSequence(playlist []byte) uint64 {
	_, rest, _ := bytes.Cut(playlist, []byte("#EXT-X-MEDIA-SEQUENCE:"))
	digits, _, _ := bytes.Cut(rest, []byte("\n"))
	first, _ := strconv.ParseUint(string(digits), 10, 64) // Any number will do for one that is not ours.
	return first
}

package edge

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// maxBackups is how many other edges a multivariant playlist names. FFmpeg opens every variant before it plays one.
	maxBackups = 2
	// measuredSegments is how many of its last segments give the bit rate of a feed whose head does not.
	measuredSegments = 3

	// A browser's player takes 0.3 s to begin, and the playlist's end is up to a part older for one viewer than for another. Both
	// add to the hold-back for good. So the multivariant playlist has a player aim at aimedDelay behind the present, which leaves
	// it the buffer that the hold-back is meant to. It is never told to start nearer to the end than three parts (journal/viewer-delay.md).
	aimedDelay, nearestStart = 2500 * time.Millisecond, 1600 * time.Millisecond

	variantTag, startTag = "#EXT-X-STREAM-INF:", "#EXT-X-START:"
)

// multivariant answers with the playlist of a feed's renditions, whose own playlists have a name: the live one's or the replay's.
func (s *hls) multivariant(ctx context.Context, p pass, name string) (answer, error) {
	v, err := s.begun(ctx, p)
	if err != nil {
		return answer{}, err
	}
	variants := v.Variants
	if len(variants) == 0 {
		variant, err := s.measure(ctx, v)
		if err != nil {
			return answer{}, err
		}
		variants = []feed.Variant{variant}
	}
	b := []byte("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	// In a pause the rendition's own playlist says where to start, and this would overrule it.
	if behind := s.behind(v); name == liveName && !v.Ended && behind <= pausedAt {
		b = fmt.Appendf(b, startTag+"TIME-OFFSET=-%.2f,PRECISE=YES\n", min(max(aimedDelay-behind, nearestStart), holdBack).Seconds())
	}
	return playlist(&text{plain: appendVariants(b, variants, name)}, never), nil
}

// appendVariants lists the smallest video first. Players start with the first variant, so a
// slow link does not stall, and a fast one has its first picture sooner and moves up within seconds.
func appendVariants(b []byte, variants []feed.Variant, name string) []byte {
	smallest := smallestVideo(variants)
	for i := range variants {
		rendition := i
		if i <= smallest {
			rendition = smallest - i
		}
		v := variants[rendition]
		b = fmt.Appendf(b, "%sBANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS=%q", variantTag, v.Peak, v.Average, v.Codecs)
		if !v.AudioOnly() {
			b = fmt.Appendf(b, ",RESOLUTION=%dx%d,FRAME-RATE=%d.000", v.Width, v.Height, v.FrameRate)
		}
		b = fmt.Appendf(b, ",CLOSED-CAPTIONS=NONE\n%s%s\n", folder(rendition), name)
	}
	// A keyframe is never larger than its segment.
	v := variants[smallest]
	video, _, _ := strings.Cut(v.Codecs, ",")
	return fmt.Appendf(b, "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=%d,CODECS=%q,RESOLUTION=%dx%d,URI=\"%s/%s\"\n",
		v.Peak, video, v.Width, v.Height, keyframesFolder, name)
}

// smallestVideo returns the last rendition that has a picture.
func smallestVideo(variants []feed.Variant) (rendition int) {
	for rendition+1 < len(variants) && !variants[rendition+1].AudioOnly() {
		rendition++
	}
	return rendition
}

// measure describes the one rendition of a feed that has no ladder, from its initialization section and its last segments.
func (s *hls) measure(ctx context.Context, v *view) (feed.Variant, error) {
	if v.Next == 0 {
		return feed.Variant{}, errNoFile
	}
	read := func(ref feed.Ref) ([]byte, error) { return s.cache.readLive(ctx, v.room, ref) }
	section, err := read(v.Init)
	if err != nil {
		return feed.Variant{}, err
	}
	variant, err := describe(section)
	if err != nil {
		return variant, fmt.Errorf("the feed's initialization section is damaged: %w", err)
	}
	variant.FrameRate = v.Profile.FrameRate()

	end := recorded(&v.Head)
	var bits []int // of each segment
	for part := feed.FirstPart(end.Segment() - min(end.Segment(), measuredSegments)); part < end; part++ {
		ref, err := feed.LocateMix(&v.Head, part, read)
		if err != nil {
			return variant, err
		}
		if part.Index() == 0 {
			bits = append(bits, 0)
		}
		bits[len(bits)-1] += 8 * int(ref.Size)
		variant.Average += 8 * int(ref.Size)
	}
	variant.Peak, variant.Average = slices.Max(bits), variant.Average/len(bits)
	return variant, nil
}

// describe returns the size and the codecs of a feed with no ladder. All such feeds are H.264 and FLAC.
func describe(section []byte) (feed.Variant, error) {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(section)); err != nil {
		return feed.Variant{}, err
	}
	for _, track := range init.Tracks {
		if video, ok := track.Codec.(*codecs.H264); ok {
			var sps h264.SPS
			if err := sps.Unmarshal(video.SPS); err != nil {
				return feed.Variant{}, err
			}
			return feed.Variant{Width: sps.Width(), Height: sps.Height(), Codecs: fmt.Sprintf("avc1.%x,fLaC", video.SPS[1:4])}, nil
		}
	}
	return feed.Variant{}, errNoVideo
}

// backups returns the URLs of a few other edges that are up. Edges behind one CDN or balancer share a URL, and have none.
func (s *hls) backups() (urls []string) {
	self, _ := s.cell.Node(s.name)
	for _, n := range s.cell.Nodes(ledger.Edge) {
		if n.State == ledger.Up && n.URL != self.URL && !slices.Contains(urls, n.URL) {
			urls = append(urls, n.URL)
		}
	}
	// A dead edge's viewers should not all turn to the same one.
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls[:min(len(urls), maxBackups)]
}

// withBackups repeats a multivariant playlist's variants for each of some edges. A player turns to those when its own fail.
// It moves the start tag behind them all, since FFmpeg 9 reads no variant after that.
func withBackups(playlist []byte, r request, edges []string) []byte {
	var b, start []byte
	for line := range bytes.Lines(playlist) {
		if bytes.HasPrefix(line, []byte(startTag)) {
			start = line
		} else {
			b = append(b, line...)
		}
	}
	for _, edge := range edges {
		var tag []byte
		for line := range bytes.Lines(playlist) {
			if bytes.HasPrefix(tag, []byte(variantTag)) {
				b = fmt.Appendf(b, "%s%s%s", tag, api.FeedURL(edge, r.token, r.room), line)
			}
			tag = line
		}
	}
	return append(b, start...)
}

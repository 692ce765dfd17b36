package player

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/api"
)

var errLost = errors.New("player: a recovery has gone on without this segment")

var gapMark = regexp.MustCompile(`(?m)^#EXT-X-GAP\n#EXTINF:.*\n(\d+)\.`)

// whyAbsent asks the playlists about the next part, which no edge has given. It returns nil if the part may yet come.
//
// An edge never denies a part that is lost, since that may turn up. And a CDN may put its own page in place of the denial of
// the part after a feed's last.
func (p *Player) whyAbsent(ctx context.Context) error {
	playlist, err := p.edges.get(ctx, p.folder+"index.m3u8")
	if err != nil || !bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) {
		return nil //nolint:nilerr // The request for the part meets the same failure.
	}
	if endsBefore(playlist, p.next) {
		return api.Refusal(api.NotFound, "%v", api.ErrNoFile)
	}
	replay, _ := p.edges.get(ctx, p.folder+"replay.m3u8") // Without it, nothing is known to be lost.
	for _, gap := range gapMark.FindAllSubmatch(replay, -1) {
		if string(gap[1]) == strconv.FormatUint(p.next.Segment(), 10) {
			return errLost
		}
	}
	return nil
}

// endsBefore reports whether the last part of a live playlist comes before another. Only an empty feed's lists none.
func endsBefore(playlist []byte, part feed.Part) bool {
	last := bytes.LastIndex(playlist, []byte("#EXT-X-PART:"))
	if last < 0 {
		return !bytes.Contains(playlist, []byte("#EXTINF"))
	}
	var segment uint64
	var index feed.Part
	_, name, _ := bytes.Cut(playlist[last:], []byte(`URI="`))
	_, err := fmt.Sscanf(string(name), "%d.%d.", &segment, &index)
	return err == nil && part > feed.FirstPart(segment)+index
}

package viewer

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// slidingPlaylist returns the lines of a live playlist of six segments that ends before a part.
func slidingPlaylist(next int) []string {
	first := max(0, next/2-6)
	lines := []string{
		"#EXTM3U", "#EXT-X-VERSION:9", "#EXT-X-TARGETDURATION:2", "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=2.2",
		"#EXT-X-PART-INF:PART-TARGET=0.5", fmt.Sprint("#EXT-X-MEDIA-SEQUENCE:", first), `#EXT-X-MAP:URI="init.mp4"`,
	}
	for part := 2 * first; part < next; part++ {
		if part%2 == 0 {
			lines = append(lines, fmt.Sprintf("%s2027-01-01T00:00:%02d.000Z", dateTag, part/2))
		}
		if part/2+2 >= next/2 {
			lines = append(lines, fmt.Sprintf(`#EXT-X-PART:DURATION=0.5,URI="%d.%d.m4s"`, part/2, part%2))
		}
		if part%2 == 1 {
			lines = append(lines, "#EXTINF:1.000,", fmt.Sprint(part/2, ".m4s"))
		}
	}
	return append(lines, "")
}

// damage drops, repeats or changes a line.
func damage(lines []string, draw *rand.Rand) []string {
	i := draw.IntN(len(lines))
	switch other := lines[draw.IntN(len(lines))]; draw.IntN(5) {
	case 0:
		return slices.Delete(lines, i, i+1)
	case 1:
		return slices.Insert(lines, i, other)
	case 2:
		lines[i] = strings.Replace(lines[i], "1", "2", 1)
	case 3:
		lines[i] = []string{"#EXT-X-ENDLIST", "#EXTINF:x,", "\x000", "#EXT-X-DISCONTINUITY"}[draw.IntN(4)]
	default:
		lines[i] = other
	}
	return lines
}

func TestKnownStanzasChangeNothingThatAPlaylistSays(t *testing.T) {
	base, draw, reused := &url.URL{Path: "/live/r/index.m3u8"}, rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		var known []stanza
		for next := 1; next < 40; next++ {
			lines := slidingPlaylist(next)
			for draw.IntN(3) == 0 {
				lines = damage(lines, draw)
			}
			body := []byte(strings.Join(lines, "\n"))
			want, wantErr := parseListing(body, base, epoch)
			got, err := parseListing(body, base, epoch, known...)
			if (err == nil) != (wantErr == nil) {
				t.Fatalf("got %v, and alone %v, for\n%s", err, wantErr, body)
			} else if err != nil {
				continue
			}
			head, texts := splitAtDates(body)
			reused += strings.Count(string(abridge(head, texts, known)), standIn)
			known, got.stanzas, want.stanzas = got.stanzas, nil, nil
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("got\n%+v\nand alone\n%+v\nfor\n%s", got, want, body)
			}
		}
	}
	if reused < 300*40*2 {
		t.Errorf("only %d stanzas were known", reused)
	}
}

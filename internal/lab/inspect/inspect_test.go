package inspect

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func part(t *testing.T) []byte {
	engine := synthetic.NewEngine(feed.Thin)
	_, payloads := synthetic.NewCamera(feed.Thin, 7).Capture(0)
	picture, err1 := engine.NewVideoDecoder().Decode(media.H264, payloads)
	sound, err2 := engine.NewAudioDecoder().Decode(synthetic.NewMicrophone(feed.Thin, 7).Capture(nil, 5, 0), false)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	shown, held := []media.Tile{{Seat: 2, Picture: picture}}, []media.Tile{{Seat: 2, Picture: picture, Held: true}}
	return engine.NewEncoder().Encode(nil, &media.Composition{
		Part: 6, At: 1.8e18, Frames: [][]media.Tile{shown, held, held}, Spans: []media.Span{{Seat: 2, Sound: sound, Len: 480}},
	})
}

func TestAPlaylistLeadsToItsLastSegment(t *testing.T) {
	edge := httptest.NewServer(http.FileServerFS(fstest.MapFS{
		"r/index.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n2.m4s\n#EXTINF:1,\n3.m4s\n")},
		"r/3.m4s":      {Data: part(t)},
	}))
	defer edge.Close()
	var out strings.Builder
	if err := Print(t.Context(), &out, edge.URL+"/r/index.m3u8"); err != nil {
		t.Fatal(err)
	}
	const want = `segment 3, part 0: thin, 8872 bytes, 3 frames from 2027-01-15 08:00:00.000 UTC, opening with a keyframe
  timestamps: video 270000 to 324000, audio 24000 to 28800
  seat  source  pictures               sound
  2     7       frames 0 to 0, 2 held  packets 5 to 5, 60 ms
  verified: pictures, samples and fixed work are those of the inputs

`
	if out.String() != want {
		t.Errorf("got\n%swant\n%s", &out, want)
	}
	if err := Print(t.Context(), &out, edge.URL+"/r/9.m4s"); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("an unknown segment: %v", err)
	}
}

func TestAnAlteredFileIsWrong(t *testing.T) {
	data, file := part(t), filepath.Join(t.TempDir(), "3.0.m4s")
	data[300]++
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Print(t.Context(), new(strings.Builder), file); !errors.Is(err, ErrWrong) {
		t.Errorf("got %v", err)
	}
}

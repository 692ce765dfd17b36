package edge

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// ladder commits some parts of a feed of three renditions. Part p of rendition r is "<r/p>".
func (o *origin) ladder(parts int) {
	o.head.Variants = []feed.Variant{
		{Width: 1280, Height: 720, FrameRate: 30, Codecs: "avc1.64001f,mp4a.40.2", Peak: 2300000, Average: 2100000, Init: o.head.Init},
		{Width: 640, Height: 360, FrameRate: 30, Codecs: "avc1.64001e,mp4a.40.2", Peak: 480000, Average: 440000, Init: o.save([]byte("init 1"))},
		{Codecs: "mp4a.40.2", Peak: 80000, Average: 70000, Init: o.save([]byte("init 2"))},
	}
	for range parts {
		var table feed.Bundle
		var tracks []byte
		for rendition := range o.head.Variants {
			track := fmt.Appendf(nil, "<%d/%d>", rendition, o.head.Next)
			table.Add(feed.Rendition, uint32(rendition), "", track)
			tracks = append(tracks, track...)
		}
		b := pack.NewBuilder(feed.PackID{Writer: 3, Seq: uint64(o.head.Next)})
		ref := b.AddBundle(pack.Label{}, table, tracks)
		data := slices.Concat(b.Finish().Chunks...)
		entries, _ := pack.Contents(ref.Pack, data)
		for _, e := range append(entries, pack.Entry{Ref: ref}) {
			o.saved.Store(e.Ref, pack.Slice(data, e.Ref))
		}
		o.head.Recent, o.head.Next = append(o.head.Recent, ref), o.head.Next+1
	}
	o.commit()
}

// list puts edges in the cell's ledger, and has the mirror follow it.
func (o *origin) list(edges ...ledger.Node) {
	var update ledger.Update
	for _, n := range edges {
		n.Role = ledger.Edge
		put := ledger.PutJSON(ledger.NodesPrefix+n.Name, n)
		update.Events = append(update.Events, ledger.Event{Entry: ledger.Entry{Key: put.Key, Value: put.Value, Rev: o.cell.Rev() + 1}})
	}
	update.Rev = o.cell.Rev() + 1
	o.cell.Apply(update)
}

func TestTheMultivariantPlaylistHasEachRenditionAtThisEdgeAndAtAnother(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.ladder(4)
		o.list(ledger.Node{Name: "a", URL: "https://a", State: ledger.Up}, ledger.Node{Name: "twin", URL: "https://a", State: ledger.Up},
			ledger.Node{Name: "b", URL: "https://b", State: ledger.Up}, ledger.Node{Name: "dead", URL: "https://dead", State: ledger.Down})
		s := o.start(nil)
		s.name = "a"
		time.Sleep(time.Minute) // so that it says nothing of where to start
		const (
			small = variantTag + `BANDWIDTH=480000,AVERAGE-BANDWIDTH=440000,CODECS="avc1.64001e,mp4a.40.2",` +
				"RESOLUTION=640x360,FRAME-RATE=30.000,CLOSED-CAPTIONS=NONE\n"
			best = variantTag + `BANDWIDTH=2300000,AVERAGE-BANDWIDTH=2100000,CODECS="avc1.64001f,mp4a.40.2",` +
				"RESOLUTION=1280x720,FRAME-RATE=30.000,CLOSED-CAPTIONS=NONE\n"
			audio = variantTag + `BANDWIDTH=80000,AVERAGE-BANDWIDTH=70000,CODECS="mp4a.40.2",CLOSED-CAPTIONS=NONE` + "\n"
			want  = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n" +
				small + "1/index.m3u8\n" + best + "index.m3u8\n" + audio + "2/index.m3u8\n" +
				`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=480000,CODECS="avc1.64001e",RESOLUTION=640x360,URI="keyframes/index.m3u8"` + "\n" +
				small + "https://b/live/r/1/index.m3u8\n" + best + "https://b/live/r/index.m3u8\n" + audio + "https://b/live/r/2/index.m3u8\n"
		)
		for name, want := range map[string]string{mainName: want, mainReplayName: strings.ReplaceAll(want, liveName, replayName)} {
			body := get(s, "r/"+name).Body
			if diff := cmp.Diff(want, body.String()); diff != "" {
				t.Error(name, diff)
			}
			if err := new(m3u8.Multivariant).Unmarshal(body.Bytes()); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestTheMultivariantPlaylistStartsEveryViewerEquallyFarBehind(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.ladder(8)
		get := o.edge()
		for _, tt := range []struct {
			behind time.Duration
			offset string
		}{{100, "-2.20"}, {600, "-1.90"}, {800, "-1.70"}, {1400, "-1.60"}, {1600, ""}} {
			time.Sleep(time.Until(o.head.End().Add(tt.behind * time.Millisecond).UTC()))
			_, rest, _ := strings.Cut(get("r/main.m3u8").Body.String(), "#EXT-X-START:TIME-OFFSET=")
			if offset, _, _ := strings.Cut(rest, ","); offset != tt.offset || strings.Contains(get("r/main-replay.m3u8").Body.String(), "START") {
				t.Errorf("%d ms behind, the offset is %q; want %q, and none in the replay", tt.behind, offset, tt.offset)
			}
		}
	})
}

// FFmpeg 9 reads no variant after that tag.
func TestTheMultivariantPlaylistEndsWithItsStart(t *testing.T) {
	const start, variant = "#EXT-X-START:TIME-OFFSET=-2\n", variantTag + "BANDWIDTH=1\n"
	got := withBackups([]byte("#EXTM3U\n"+start+variant+"index.m3u8\n"), request{room: "r"}, []string{"https://b"})
	if want := "#EXTM3U\n" + variant + "index.m3u8\n" + variant + "https://b/live/r/index.m3u8\n" + start; string(got) != want {
		t.Errorf("it is:\n%s", got)
	}
}

func TestEachRenditionHasItsOwnFilesAtAnyCellsEdge(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, _ := twoCells(o)
		o.ladder(5)
		for _, s := range []*hls{o.start(nil), far} {
			for path, want := range map[string]string{
				"main.m3u8": "\n1/index.m3u8\n", "init.mp4": "init", "1/init.mp4": "init 1", "2/init.mp4": "init 2",
				"1.m4s": "<0/2><0/3>", "1/1.m4s": "<1/2><1/3>", "2/2.0.m4s": "<2/4>", "2/replay.m3u8": "\n1.m4s\n",
				"index.m3u8": `REPORT:URI="1/index.m3u8",LAST-MSN=2,LAST-PART=0` + "\n" + `#EXT-X-RENDITION-REPORT:URI="2/index.m3u8"`,
				"1/index.m3u8?_HLS_msn=2&_HLS_part=0": `REPORT:URI="../index.m3u8",LAST-MSN=2,LAST-PART=0` + "\n" +
					`#EXT-X-RENDITION-REPORT:URI="../2/index.m3u8"`,
			} {
				o.expect(get(s, "r/"+path), http.StatusOK, want)
			}
			for _, path := range []string{
				"3/index.m3u8", "3/index.m3u8?_HLS_msn=0", "3/replay.m3u8", "3/init.mp4", "3/0.m4s", "9/0.m4s", "0/0.m4s", "01/0.m4s",
				"1/1/0.m4s", "1/main.m3u8", "1/", "keyframes/0.0.m4s",
			} {
				o.expect(get(s, "r/"+path), http.StatusNotFound, "no such")
			}
			if got := get(s, "r/2/0.m4s").Header().Get("Content-Type"); got != "audio/mp4" {
				t.Errorf("the audio alone is %s", got)
			}
		}
	})
}

func TestAViewerCostsTheStoresOnlyItsOwnRendition(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.ladder(4)
		get := o.edge()
		for _, name := range []string{"index.m3u8", "init.mp4", "0.m4s", "1.m4s"} {
			o.expect(get("r/1/"+name), http.StatusOK, "")
		}
		if fetches := o.fetches.Load(); fetches != 1+2*4 {
			t.Errorf("%d fetches, want the initialization section, and each part's table and track", fetches)
		}
	})
}

func TestPlaylistsAreInGzipForThoseWhoAcceptIt(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, _ := twoCells(o)
		o.ladder(4)
		for _, s := range []*hls{o.start(nil), far} {
			for _, path := range []string{mainName, liveName, replayName, liveName + "?_HLS_msn=1", "0.m4s"} {
				for accepted, zips := range map[string]bool{"": false, "br": false, "gzip;q=0.0": false, "br, GZIP": true, "gzip; q=0.5": true} {
					w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/live/r/"+path, nil)
					r.Header.Set("Accept-Encoding", accepted)
					s.routes().ServeHTTP(w, r)
					isPlaylist, body := strings.Contains(path, ".m3u8"), w.Body.Bytes()
					if (w.Header().Get("Content-Encoding") == "gzip") != (zips && isPlaylist) || isPlaylist && w.Header().Get("Vary") == "" {
						t.Fatalf("%s for %q: %v", path, accepted, w.Header())
					}
					if zips && isPlaylist {
						unzipped, _ := gzip.NewReader(w.Body)
						body, _ = io.ReadAll(unzipped)
					}
					if plain := get(s, "r/"+path).Body.Bytes(); !bytes.Equal(body, plain) {
						t.Errorf("%s for %q is %q, want %q", path, accepted, body, plain)
					}
				}
			}
		}
	})
}

// film commits two segments of a feed with no ladder, whose parts are real fragments of two pictures and a sound.
func (o *origin) film() {
	sps := []byte{0x67, 0x42, 0xc0, 0x28, 0xd9, 0, 0x78, 0x02, 0x27, 0xe5, 0x84, 0, 0, 3, 0, 4, 0, 0, 3, 0, 0xf0, 0x3c, 0x60, 0xc9, 0x20}
	section, _ := media.InitSection(sps, []byte{0x68, 0xce, 0x3c, 0x80}, 48000, 16, 4096)
	o.head.Init = o.save(section)
	for ; o.head.Next < feed.FirstPart(2); o.head.Next++ {
		pictures := []media.Sample{{Ticks: 1, Size: 4, Key: true}, {Ticks: 1, Size: 5}}
		part := media.AppendFragmentHeader(nil, uint32(o.head.Next),
			media.Run{Track: media.VideoTrack, Start: o.head.Next.Segment() * media.VideoClockRate, Samples: pictures},
			media.Run{Track: media.AudioTrack, Samples: []media.Sample{{Ticks: 1, Size: 5, Key: true}}})
		o.head.Recent = append(o.head.Recent, o.save(fmt.Appendf(part, "key%ddeltasound", o.head.Next)))
	}
	o.commit()
}

func TestAFeedWithNoLadderIsDescribedByItsOwnBytes(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.film()
		bits := 8 * feed.PartsPerSegment * o.head.Recent[0].Size
		o.expect(o.edge()("r/main.m3u8"), http.StatusOK, fmt.Sprintf(
			`BANDWIDTH=%d,AVERAGE-BANDWIDTH=%[1]d,CODECS="avc1.42c028,fLaC",RESOLUTION=1920x1080,FRAME-RATE=15.000,CLOSED-CAPTIONS=NONE`+
				"\nindex.m3u8\n", bits))
	})
}

func TestTheKeyframeStreamHasEachSegmentsFirstPictureAlone(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.film()
		get := o.edge()
		for _, name := range []string{liveName, replayName} {
			r := get("r/keyframes/" + name)
			o.expect(r, http.StatusOK, "#EXT-X-I-FRAMES-ONLY\n")
			o.expect(r, http.StatusOK, "00:00:01.000Z\n#EXTINF:1.000,\n1.m4s\n")
		}
		var init fmp4.Init
		if err := init.Unmarshal(bytes.NewReader(get("r/keyframes/init.mp4").Body.Bytes())); err != nil || len(init.Tracks) != 1 {
			t.Errorf("the initialization section has %d tracks: %v", len(init.Tracks), err)
		}
		var got fmp4.Parts
		err := got.Unmarshal(get("r/keyframes/1.m4s").Body.Bytes())
		picture := &fmp4.Sample{Duration: media.VideoClockRate, Payload: []byte("key2")}
		track := &fmp4.PartTrack{ID: media.VideoTrack, BaseTime: media.VideoClockRate, Samples: []*fmp4.Sample{picture}}
		if diff := cmp.Diff(fmp4.Parts{{SequenceNumber: 2, Tracks: []*fmp4.PartTrack{track}}}, got); err != nil || diff != "" {
			t.Error(err, diff)
		}
	})
}

package control

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// recordTrack saves a recording whose one track is 29 MB long, nearly all of it silence.
func (f *front) recordTrack(id room.ID) {
	var chunks track.Builder
	var table feed.Bundle
	chunks.Add(room.Host, 1, &trunk.Packet{Bounds: capture.Bounds{Capture: clock.Time(time.Hour)}, Payload: make([]byte, 160)})
	data, b := chunks.Finish()[0].AddTo(&table, nil), pack.NewBuilder(feed.PackID{})
	head := feed.Head{Profile: feed.Standard, Next: 1, Bytes: 1, Anchors: []feed.Anchor{{At: 1}}}
	head.Recent = []feed.Ref{b.AddBundle(pack.Label{Room: id}, table, data)}
	f.pack = slices.Concat(b.Finish().Chunks...)
	must(f.kv.Do(f.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
}

func TestADownloadThatIsUnderWayIsBrokenOffOnceItsRecordingIsGone(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	f.recordTrack("show")
	body := must(f.operator.OpenTrack(t.Context(), "show", "1-pcmu.mkv"))
	defer body.Close()
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(ledger.HeadKey("show"))}}))
	time.Sleep(ledger.HeadLease)
	if n, err := io.Copy(io.Discard, body); err == nil {
		t.Errorf("the download ended cleanly, after %d bytes", n)
	}
}

func TestATrackThatCannotBeReadIsRefusedWithItsReason(t *testing.T) {
	f := newFront(t, Config{})
	f.recordTrack("show")
	f.pack[0] = 0
	_, err := f.operator.OpenTrack(t.Context(), "show", "1-pcmu.mkv")
	if api.CodeOf(err) != api.Unavailable || !strings.Contains(err.Error(), "malformed") {
		t.Errorf("got %v", err)
	}
}

// getOverHTTP10 asks for a path as nginx does by default.
func (f *front) getOverHTTP10(path string) *http.Response {
	conn := must(net.Dial("tcp", strings.TrimPrefix(f.urls[0], "http://")))
	f.Cleanup(func() { conn.Close() })
	must(fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", path, token.ForOperator(secret, time.Hour)))
	return must(http.ReadResponse(bufio.NewReader(conn), nil))
}

func TestOverHTTP10ADownloadIsWholeOrAnError(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	f.recordTrack("show")
	const path = "/v1/rooms/show/tracks/1-pcmu.mkv"
	chunked := must(f.operator.OpenTrack(t.Context(), "show", "1-pcmu.mkv"))
	defer chunked.Close()
	want := must(io.ReadAll(chunked))
	whole := f.getOverHTTP10(path)
	defer whole.Body.Close()
	if got := must(io.ReadAll(whole.Body)); !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes that differ from the track's %d", len(got), len(want))
	}

	broken := f.getOverHTTP10(path)
	defer broken.Body.Close()
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(ledger.HeadKey("show"))}}))
	time.Sleep(ledger.HeadLease)
	if n, err := io.Copy(io.Discard, broken.Body); err == nil {
		t.Errorf("the download ended cleanly, after %d of %d bytes", n, len(want))
	}
}

func TestAPartThatARecoveryGaveUpLeavesAGapInTheTracks(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	f.recordTrack("show")
	head := must(ledger.Heads(ctx, f.kv, []room.ID{"show"}))[0].Head
	lost := head.Recent[0]
	lost.Pack.Seq++
	head.Recent, head.Next = append(head.Recent, lost), head.Next+1
	must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey("show"), head.Encode())}}))
	f.servers[0].tracks.fetch = func(ctx context.Context, ref feed.Ref) ([]byte, error) {
		if ref.Pack == lost.Pack {
			return nil, io.ErrUnexpectedEOF
		}
		return f.read(ctx, ref)
	}
	must(0, ledger.CloseWriter(ctx, f.kv, ledger.Writer{Settled: 2, Missing: []ledger.Span{{From: 0, To: 2, Merged: true}}}))
	doubtful, _ := f.servers[0].recordingOf(ctx, "show")
	if files, err := doubtful.Files(ctx); err == nil {
		t.Errorf("a pack that may exist was left out of %v", files)
	}
	for _, missing := range [][]ledger.Span{nil, {{From: 1, To: 2}}} {
		must(0, ledger.CloseWriter(ctx, f.kv, ledger.Writer{Settled: 2, Missing: missing}))
		recording, _ := f.servers[0].recordingOf(ctx, "show")
		files, err := recording.Files(ctx)
		if (err == nil) != (missing != nil) || len(files) != len(missing) {
			t.Fatalf("with the packs %v given up, the tracks are %v, %v", missing, files, err)
		}
		for _, file := range files {
			must(0, recording.Write(ctx, io.Discard, file))
		}
	}
}

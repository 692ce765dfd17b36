package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// fetchWith makes a request with some headers, and returns the whole answer.
func fetchWith(t *testing.T, method, url string, header http.Header) (*http.Response, []byte) {
	r := must(http.NewRequestWithContext(t.Context(), method, url, nil))
	r.Header = header
	res := must(http.DefaultClient.Do(r))
	defer res.Body.Close()
	return res, must(io.ReadAll(res.Body))
}

//e2e:quick
//e2e:shared 4
func TestAnotherCellsEdgeAnswersAsTheRoomsOwnDoes(t *testing.T) {
	far, home := startService(t)
	home.operator = home.operator.In(api.OwnCell)
	id := home.createRoom(api.NewRoom{Engine: room.Synthetic}).ID
	eventually(t, "the other cell's edge to serve the feed", func() bool {
		status, _ := request(t, http.MethodGet, far.file(id, "index.m3u8"), "", "")
		return status == http.StatusOK
	})
	far.letRun(id, 2)
	far.checkRecording(id, far.end(id))

	whole, _ := fetchWith(t, http.MethodHead, home.file(id, "recording.mp4"), nil)
	tag := whole.Header.Get("ETag")
	for _, ask := range []struct {
		file   string
		header http.Header
		status int
	}{
		{"recording.mp4", nil, http.StatusOK},
		{"recording.mp4", http.Header{"Range": {"bytes=100-20000"}}, http.StatusPartialContent},
		{"recording.mp4", http.Header{"Range": {"bytes=-500"}, "If-Range": {tag}}, http.StatusPartialContent},
		{"recording.mp4", http.Header{"Range": {"bytes=100-"}, "If-Range": {`"another"`}}, http.StatusOK},
		{"recording.mp4", http.Header{"Range": {"bytes=0-1,5-6"}}, http.StatusOK},
		{"recording.mp4", http.Header{"Range": {fmt.Sprint("bytes=", whole.ContentLength, "-")}}, http.StatusRequestedRangeNotSatisfiable},
		{"recording.mp4", http.Header{"If-None-Match": {tag}}, http.StatusNotModified},
		{"index.m3u8", nil, http.StatusOK},
		{"index.m3u8?_HLS_msn=1&_HLS_part=7", nil, http.StatusOK},
		{"index.m3u8?_HLS_part=1", nil, http.StatusBadRequest},
		{"replay.m3u8", nil, http.StatusOK},
		{"init.mp4", nil, http.StatusOK},
		{"1.m4s", nil, http.StatusOK},
		{"1.1.m4s", nil, http.StatusOK},
		{"999.m4s", nil, http.StatusNotFound},
		{"secret", nil, http.StatusNotFound},
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			want, wantBody := fetchWith(t, method, home.file(id, ask.file), ask.header)
			got, gotBody := fetchWith(t, method, far.file(id, ask.file), ask.header)
			want.Header.Del("Date")
			got.Header.Del("Date")
			if got.StatusCode != ask.status || fmt.Sprint(got.Header) != fmt.Sprint(want.Header) || !bytes.Equal(gotBody, wantBody) {
				t.Errorf("%s %s with %v gives %s, %d bytes and %v; at its own cell's edge %s, %d bytes and %v",
					method, ask.file, ask.header, got.Status, len(gotBody), got.Header, want.Status, len(wantBody), want.Header)
			}
		}
	}

	far.deleteRecording(id)
	far.awaitUnserved(id)
}

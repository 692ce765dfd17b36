package edge

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAConnectionMayPassInAndOutOfTheLane(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(4)
		client, conn := net.Pipe()
		defer client.Close()
		_ = http.Serve(&once{conn}, o.routes())

		steps := []struct{ request, want string }{
			{"GET /live/r/0.m4s HTTP/1.1\r\nHost: e\r\n\r\n", "200 <0><1>"},
			{"GET /live/r/1.0.m4s HTTP/1.1\r\nHost: e\r\nConnection: keep-alive\r\n\r\n", "200 <2>"},
			{"GET /live/r/9.m4s HTTP/1.1\r\nHost: e\r\n\r\n", "404 this feed has no"},
			{"GET /static/style.css HTTP/1.1\r\nHost: e\r\n\r\n", "200 :root"},
			{"GET /live/r/1.1.m4s HTTP/1.1\r\nHost: e\r\n\r\n", "200 <3>"},
			{"GET /live/r/0.0.m4s HTTP/1.1\r\nHost: e\r\nContent-Length: 39\r\n\r\nGET /live/r/1.m4s HTTP/1.1\r\nHost: e\r\n\r\n", "200 <0>"},
			{"GET /live/r/0.1.m4s HTTP/1.1\r\nHost: e\r\n\r\n", "200 <1>"},
			{"GET /live/r/init.mp4 HTTP/1.1\r\nHost: e\r\nCookie: " + strings.Repeat("x", 3*requestSize) + "\r\n\r\n", "200 init"},
			{"GET /live/r/index.m3u8?_HLS_msn=1 HTTP/1.1\r\nHost: e\r\nConnection: close\r\n\r\n", "200 #EXTM3U"},
		}
		var pipelined bytes.Buffer
		for _, step := range steps {
			pipelined.WriteString(step.request)
		}
		go func() { _, _ = pipelined.WriteTo(client) }()

		answers := bufio.NewReader(client)
		for _, step := range steps {
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				o.t.Fatalf("%q: %v", step.request, err)
			}
			body, _ := io.ReadAll(response.Body)
			if got := fmt.Sprint(response.StatusCode, " ", string(body)); !strings.HasPrefix(got, step.want) {
				o.t.Errorf("%.60q: want %q, got %q", step.request, step.want, got)
			}
		}
		if _, err := answers.ReadByte(); err != io.EOF {
			o.t.Errorf("the connection was not closed: %v", err)
		}
	})
}

// If the lane and a proxy before it disagreed on where a request ends, one viewer
// could be sent another's answer.
func FuzzPlainRequestsEndWhereNetHTTPSays(f *testing.F) {
	f.Add([]byte("GET /live/r/index.m3u8?_HLS_msn=1&_HLS_part=0 HTTP/1.1\r\nHost: e\r\nConnection: keep-alive\r\n\r\nGET"))
	f.Add([]byte("GET /live/r/0.m4s HTTP/1.1\r\nHost: e\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"))
	f.Add([]byte("GET /t/1.a.b/live/r/0.m4s HTTP/1.1\r\nHost: e\r\nKiteline-Hits: 3\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, size, ok := parsePlain(data)
		source := bytes.NewReader(data)
		in := bufio.NewReader(source)
		theirs, err := http.ReadRequest(in)
		if !ok || err != nil {
			return
		}
		if theirs.ContentLength != 0 || theirs.Close || len(data)-size != in.Buffered()+source.Len() ||
			theirs.URL.Path != api.FeedURL("", r.token, r.room)+r.file || theirs.URL.RawQuery != r.query {
			t.Errorf("we read %+v in %d bytes, and net/http %+v", r, size, theirs)
		}
	})
}

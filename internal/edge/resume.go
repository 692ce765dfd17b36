package edge

import (
	"fmt"
	"io"
	"net/http"
)

// A resumingTransport asks for the rest of a download whose body breaks off, so that the client need not.
type resumingTransport struct{ http.RoundTripper }

func (t resumingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	res, err := t.RoundTripper.RoundTrip(r)
	if err != nil || r.Method != http.MethodGet || res.Header.Get("ETag") == "" {
		return res, err
	}
	body := &resumingBody{ReadCloser: res.Body, transport: t.RoundTripper, request: r, tag: res.Header.Get("ETag")}
	_, _ = fmt.Sscanf(res.Header.Get("Content-Range"), "bytes %d-", &body.next) // A whole file has no such header.
	body.began, body.end, res.Body = body.next, body.next+res.ContentLength, body
	return res, nil
}

type resumingBody struct {
	io.ReadCloser
	transport http.RoundTripper
	request   *http.Request
	tag       string
	// These are offsets in the file. The present answer's first byte is at began.
	began, next, end int64
}

func (b *resumingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.next += int64(n)
	if midway := b.began < b.next && b.next < b.end; err != nil && midway && b.resume() {
		return n, nil
	}
	return n, err
}

// resume reports whether an edge still has the same file. That of a live room has grown, unless the request names its end.
func (b *resumingBody) resume() bool {
	rest := b.request.Clone(b.request.Context())
	rest.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", b.next, b.end-1))
	rest.Header.Set("If-Range", b.tag)
	res, err := b.transport.RoundTrip(rest)
	if err != nil {
		return false
	}
	if res.StatusCode != http.StatusPartialContent {
		res.Body.Close()
		return false
	}
	b.Close()
	b.ReadCloser, b.began = res.Body, b.next
	return true
}

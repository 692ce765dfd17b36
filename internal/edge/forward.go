package edge

import (
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"path"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// downloadSilence is how long a download may wait for an edge whose heartbeats have stopped. Another is then asked for the rest.
const downloadSilence = time.Second

// forward streams a download from the room's cell. It has a connection of its own, so that no live part waits behind it.
func (d *downloads) forward(w http.ResponseWriter, r *http.Request, u *upstream, viewer pass) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	progress, release := d.active.AdmitDownload(w, r)
	defer release()
	proxy := httputil.ReverseProxy{
		Transport: resumingTransport{routedTransport{u, d.mesh}},
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Path = "https", meshPrefix(u.cell.ID)+viewer.meshPath(path.Base(r.URL.Path))
			p.Out.URL.RawPath, p.Out.URL.RawQuery = "", r.URL.Query().Encode()
		},
		ModifyResponse: func(res *http.Response) error {
			res.Header.Set("Cache-Control", d.hls.limitCaching(viewer, res.Header.Get("Cache-Control")))
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) { d.hls.refusal(err).writeTo(w) },
	}
	stalled := time.AfterFunc(connlimit.WriteTimeout, cancel)
	defer stalled.Stop()
	proxy.ServeHTTP(observedWriter{w, func() { progress(); stalled.Reset(connlimit.WriteTimeout) }}, r.WithContext(ctx))
}

// A routedTransport asks a cell's edges in turn, and leaves one whose heartbeats stop.
type routedTransport struct {
	upstream *upstream
	mesh     http.RoundTripper
}

func (t routedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	for tried := []*route{}; r.Context().Err() == nil; {
		route, err := t.upstream.route(tried...)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(r.Context())
		try := r.Clone(ctx)
		try.URL.Host = route.addr
		stop := context.AfterFunc(route.ctx, cancel)
		res, err := t.mesh.RoundTrip(try)
		if stop() && err == nil {
			res.Body = routedBody{res.Body, route, cancel}
			return res, nil
		}
		if cancel(); err == nil {
			res.Body.Close()
		}
		tried = append(tried, route)
	}
	return nil, r.Context().Err()
}

// A routedBody fails a read that waits for a silent edge. A download that goes on outlasts a lapse of the heartbeats.
type routedBody struct {
	io.ReadCloser
	route  *route
	cancel context.CancelFunc
}

func (b routedBody) Read(p []byte) (int, error) {
	reading, done := context.WithCancel(context.Background())
	defer done()
	defer context.AfterFunc(b.route.ctx, func() {
		if clock.Sleep(reading, downloadSilence) {
			b.cancel()
		}
	})()
	return b.ReadCloser.Read(p)
}

// An observedWriter calls wrote before each write.
type observedWriter struct {
	http.ResponseWriter
	wrote func()
}

func (w observedWriter) Write(b []byte) (int, error) {
	w.wrote()
	return w.ResponseWriter.Write(b)
}

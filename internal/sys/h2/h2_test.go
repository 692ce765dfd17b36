package h2

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/sys/cork"
)

const testStreams = 4

var content = func() []byte {
	b := make([]byte, 1<<20)
	_, _ = rand.Read(b)
	return b
}()

func newServer() *http.Server {
	return &http.Server{
		ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: testStreams},
	}
}

// A site has a route for each way in which a handler can behave.
type site struct{ running, most atomic.Int64 }

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if n := s.running.Add(1); n > s.most.Load() {
		s.most.Store(n)
	}
	defer s.running.Add(-1)
	size, _ := strconv.Atoi(r.URL.RawQuery)
	data := content[:max(0, min(size, len(content)))]
	switch r.URL.Path {
	case "/file":
		http.ServeContent(w, r, "f.mp4", time.Time{}, bytes.NewReader(data))
	case "/unsized":
		w.Header().Set("Content-Type", "video/mp4")
		w.(http.Flusher).Flush()
		_, _ = w.Write(data)
	case "/header":
		w.Header().Set("Long", strings.Repeat("~", len(data)))
		w.WriteHeader(http.StatusNoContent)
	case "/short":
		w.Header().Set("Content-Length", strconv.Itoa(len(data)+1))
		_, _ = w.Write(data)
	case "/abort":
		_, _ = w.Write(data)
		panic(http.ErrAbortHandler)
	case "/deadline":
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = w.Write(data)
	case "/block":
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	case "/slow":
		time.Sleep(time.Second)
	}
}

// start serves the site over TLS, by this package or by net/http, to net/http's client with a window of some size.
func start(t *testing.T, ours bool, window int) *httptest.Server {
	s := httptest.NewUnstartedServer(nil)
	s.Config, s.EnableHTTP2, s.Listener = newServer(), true, cork.Listener(s.Listener)
	if s.Config.Handler = new(site); ours {
		Configure(s.Config)
	}
	s.StartTLS()
	s.Client().Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: window}
	t.Cleanup(s.Close)
	return s
}

func describe(s *httptest.Server, method, path, ranges string, body io.Reader) string {
	r, _ := http.NewRequest(method, s.URL+path, body)
	if ranges != "" {
		r.Header.Set("Range", ranges)
	}
	res, err := s.Client().Do(r)
	if err != nil {
		return "failed"
	}
	defer res.Body.Close()
	got, err := io.ReadAll(res.Body)
	if err != nil {
		return "failed"
	}
	dated := res.Header.Get("Date") != ""
	res.Header.Del("Date")
	if res.StatusCode >= http.StatusBadRequest { // net/http buffers a short body that has no length, and gives it one.
		res.Header.Del("Content-Length")
	}
	return fmt.Sprintf("%s %d %v %v %x", res.Proto, res.StatusCode, dated, res.Header, got)
}

func TestItAnswersAsNetHTTPDoes(t *testing.T) {
	for _, window := range []int{1000, 1 << 22} {
		ours, theirs := start(t, true, window), start(t, false, window)
		var requests sync.WaitGroup
		for _, size := range []int{0, 1, dataSize, dataSize + 1, batchFrames * dataSize, 300_000} {
			for _, route := range []string{"GET /file", "HEAD /file", "POST /file", "GET /unsized", "GET /header", "GET /abort"} {
				for _, ranges := range []string{"", "bytes=100-20000"} {
					requests.Go(func() {
						method, path, _ := strings.Cut(fmt.Sprint(route, "?", size), " ")
						ask := func(s *httptest.Server) string {
							if method == http.MethodPost {
								return describe(s, method, path, ranges, strings.NewReader("unwanted"))
							}
							return describe(s, method, path, ranges, nil)
						}
						if got, want := ask(ours), ask(theirs); got != want {
							t.Errorf("%s %s %s with a window of %d: got %.200s, want %.200s", method, path, ranges, window, got, want)
						}
					})
				}
			}
		}
		requests.Wait()
		if got := describe(ours, http.MethodGet, "/short?10", "", nil); got != "failed" {
			t.Errorf("a response that was cut short looks whole: %s", got)
		}
	}
}

// A rawClient writes frames of its own choice, in virtual time, and reads only when it is told to.
type rawClient struct {
	*http2.Framer
	net.Conn
	site   site
	server *conn
	ended  chan struct{}
	nextID uint32
}

func withRawClient(t *testing.T, test func(*testing.T, *rawClient)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := &rawClient{Framer: http2.NewFramer(near, near), Conn: near, ended: make(chan struct{}), nextID: 1}
		c.server = newConn(context.Background(), newServer(), far, &c.site)
		go func() { c.server.serve(); close(c.ended) }()
		_, _ = c.ReadFrame()
		_, _ = io.WriteString(near, http2.ClientPreface)
		_ = c.WriteSettings()
		_, _ = c.ReadFrame()
		test(t, c)
		near.Close()
		if time.Sleep(2 * time.Second); c.site.running.Load() > 0 || !c.closed() {
			t.Error("the connection or a handler outlives the client")
		}
	})
}

func headerBlock(path string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":path", path}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true}) // so that it needs no table
	}
	return block.Bytes()
}

func (c *rawClient) get(path string) (id uint32) {
	id, c.nextID = c.nextID, c.nextID+2
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headerBlock(path), EndHeaders: true, EndStream: true})
	return id
}

// read takes frames until none has come for a moment. It returns the bytes of DATA, and a word for each frame that ends something.
func (c *rawClient) read() (data int, ends string) {
	defer c.SetReadDeadline(time.Time{}) //nolint:errcheck // A pipe fails only once it is closed.
	for {
		_ = c.SetReadDeadline(time.Now().Add(time.Millisecond))
		frame, err := c.ReadFrame()
		switch f := frame.(type) {
		case *http2.DataFrame:
			data += len(f.Data())
		case *http2.RSTStreamFrame:
			ends += fmt.Sprint(f.ErrCode, " ")
		case *http2.GoAwayFrame:
			ends += fmt.Sprint("GOAWAY:", f.ErrCode, " ")
		}
		if err != nil {
			return data, ends
		}
		if f, ok := frame.(interface{ StreamEnded() bool }); ok && f.StreamEnded() {
			ends += "END "
		}
	}
}

func (c *rawClient) expect(t *testing.T, wantData int, wantEnds string) {
	t.Helper()
	if data, ends := c.read(); data != wantData || ends != wantEnds {
		t.Errorf("got %d bytes and %q, want %d and %q", data, ends, wantData, wantEnds)
	}
}

func (c *rawClient) closed() bool {
	synctest.Wait()
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

func TestDataWaitsForBothWindows(t *testing.T) {
	withRawClient(t, func(t *testing.T, c *rawClient) {
		id := c.get("/file?100000")
		c.expect(t, defaultWindow, "")
		_ = c.WriteWindowUpdate(id, 1000)
		c.expect(t, 0, "")
		_ = c.WriteWindowUpdate(0, 100000)
		c.expect(t, 1000, "")
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: defaultWindow - 500})
		c.expect(t, 0, "")
		_ = c.WriteWindowUpdate(id, 600)
		c.expect(t, 100, "")
		_ = c.WriteWindowUpdate(id, 100000)
		c.expect(t, 100000-defaultWindow-1100, "END ")
	})
}

func TestAStreamWithNoWindowIsResetInTimeAndHoldsUpNoOther(t *testing.T) {
	withRawClient(t, func(t *testing.T, c *rawClient) {
		_ = c.WriteWindowUpdate(0, 1<<30)
		c.get("/file?100000")
		c.expect(t, defaultWindow, "")
		c.get("/file?10")
		c.expect(t, 10, "END ")
		time.Sleep(time.Minute)
		c.expect(t, 0, "INTERNAL_ERROR ")
	})
}

func TestAClientThatDoesNotReadIsClosedInTime(t *testing.T) {
	for path, limit := range map[string]time.Duration{"/file?1000": time.Minute, "/deadline?1000": time.Second, "": 3 * time.Minute} {
		withRawClient(t, func(t *testing.T, c *rawClient) {
			if path != "" {
				c.get(path)
			}
			if time.Sleep(limit - time.Millisecond); c.closed() {
				t.Errorf("%q: closed early", path)
			}
			if time.Sleep(2 * time.Millisecond); !c.closed() {
				t.Errorf("%q: still open after %v", path, limit)
			}
		})
	}
}

func TestResettingStreamsStartsNoMoreHandlers(t *testing.T) {
	withRawClient(t, func(t *testing.T, c *rawClient) {
		go func() { _, _ = io.Copy(io.Discard, c.Conn) }()
		for range 1000 {
			_ = c.WriteRSTStream(c.get("/slow"), http2.ErrCodeCancel)
		}
		if synctest.Wait(); c.site.running.Load() != 2*testStreams {
			t.Errorf("%d handlers run", c.site.running.Load())
		}
	})
}

func TestASlowClientThatGivesUpAFileIsSentLittleMoreOfIt(t *testing.T) {
	withRawClient(t, func(t *testing.T, c *rawClient) {
		_ = c.WriteWindowUpdate(0, 1<<30)
		c.get("/file?10")
		time.Sleep(2 * slowBatch)
		c.expect(t, 10, "END ")
		id := c.get("/unsized?60000")
		_, _ = c.ReadFrame()
		synctest.Wait()
		_ = c.WriteRSTStream(id, http2.ErrCodeCancel)
		synctest.Wait()
		c.expect(t, dataSize, "")
	})
}

func TestAClientThatWasFastAndGivesUpAFileIsSentLittleMoreOfIt(t *testing.T) {
	bug := knownbug.Expect(t, "A viewer over HTTP/2 stalls for longer when their link collapses")
	var data int
	withRawClient(t, func(_ *testing.T, c *rawClient) {
		_ = c.WriteWindowUpdate(0, 1<<30)
		id := c.get("/unsized?60000")
		_, _ = c.ReadFrame()
		synctest.Wait()
		_ = c.WriteRSTStream(id, http2.ErrCodeCancel)
		synctest.Wait()
		data, _ = c.read()
	})
	if data > batchFrames*dataSize {
		t.Errorf("it gets %d bytes, which is more than a batch", data)
	} else if data > dataSize {
		bug.Errorf("it gets %d bytes", data)
	}
}

func TestADrainedConnectionAnswersWhatItHasAndRefusesMore(t *testing.T) {
	withRawClient(t, func(t *testing.T, c *rawClient) {
		c.get("/slow")
		synctest.Wait()
		go c.server.drain()
		c.expect(t, 0, "GOAWAY:NO_ERROR ")
		c.get("/file?1")
		c.expect(t, 0, "REFUSED_STREAM ")
		time.Sleep(time.Second)
		c.expect(t, 0, "END ")
		if time.Sleep(lingerTime); !c.closed() {
			t.Error("it is still open")
		}
	})
}

func TestProtocolErrors(t *testing.T) {
	for want, send := range map[string]func(*rawClient) error{
		"GOAWAY:PROTOCOL_ERROR ":     func(c *rawClient) error { return c.WriteRSTStream(7, http2.ErrCodeCancel) },
		"GOAWAY:FLOW_CONTROL_ERROR ": func(c *rawClient) error { return c.WriteWindowUpdate(0, 1<<31-1) },
		"GOAWAY:FRAME_SIZE_ERROR ":   func(c *rawClient) error { return c.WriteData(1, true, content[:maxFrameSize+1]) },
		"GOAWAY:COMPRESSION_ERROR ": func(c *rawClient) error {
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true})
		},
		"PROTOCOL_ERROR ": func(c *rawClient) error { c.get("http://elsewhere/"); return nil },
	} {
		withRawClient(t, func(t *testing.T, c *rawClient) {
			go send(c) //nolint:errcheck // The server may not read all of it.
			c.expect(t, 0, want)
		})
	}
}

// Whatever a client sends, the server's frames are well formed, its handlers are bounded, and all of it ends with the client.
func FuzzServe(f *testing.F) {
	for _, path := range []string{"/file?70000", "/unsized?1", "/header?20000", "/abort?5", "/block", "/deadline?70000"} {
		var seed bytes.Buffer
		frames := http2.NewFramer(&seed, nil)
		for id := uint32(1); id < 6; id += 2 {
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headerBlock(path), EndHeaders: true, EndStream: id > 1})
		}
		_ = errors.Join(frames.WriteData(1, true, []byte("body")), frames.WriteWindowUpdate(0, 9999), frames.WritePing(false, [8]byte{}),
			frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5}, http2.Setting{ID: http2.SettingHeaderTableSize}),
			frames.WriteRSTStream(3, http2.ErrCodeCancel), frames.WriteWindowUpdate(5, 70000))
		f.Add(seed.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		withRawClient(t, func(t *testing.T, c *rawClient) {
			go func() { _, _ = c.Write(input) }()
			c.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
			ended := map[uint32]bool{}
			for {
				frame, err := c.ReadFrame()
				if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // at the latest, once it is idle
					break
				} else if err != nil {
					t.Fatal(err)
				}
				if f, ok := frame.(interface{ StreamEnded() bool }); ok {
					if ended[frame.Header().StreamID] || frame.Header().Length > maxFrameSize {
						t.Fatalf("%v is too long, or after its stream's end", frame)
					}
					ended[frame.Header().StreamID] = f.StreamEnded()
				}
				if frame.Header().Type == http2.FrameGoAway {
					break
				}
			}
			if most := c.site.most.Load(); most > 2*testStreams {
				t.Errorf("%d handlers ran at once", most)
			}
		})
	})
}

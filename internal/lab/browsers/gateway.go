package browsers

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/lab/link"
)

//go:embed page.js
var pageScript string

// A gateway is all that one browser can reach. It serves the page, and passes the client's files and the API through.
// In a relay's answer it replaces the candidates by a UDP port of its own, which leads to the relay over the
// browser's link. So neither the browser nor the client needs to be changed.
type gateway struct {
	url      string
	up, down *delayLine
	ocean    ocean
}

// newGateway returns a gateway that serves until ctx ends.
func newGateway(ctx context.Context, api string, up, down *link.Path, o ocean, listens bool, prelude string) (*gateway, error) {
	target, err := url.Parse(api)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g := &gateway{url: "http://" + listener.Addr().String(), up: newDelayLine(ctx, up), down: newDelayLine(ctx, down), ocean: o}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // The signaling stream always ends by being cut.
	proxy.ModifyResponse = func(r *http.Response) error {
		g.rerouteProbes(ctx, r)
		return g.rerouteAnswer(ctx, r)
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	if !listens {
		mux.Handle("POST /v1/rooms/{room}/offers", withoutSlots(proxy))
	}
	mux.HandleFunc("/{$}", serve("text/html", `<!doctype html><script src="/prelude.js"></script><body>`))
	mux.HandleFunc("/prelude.js", serve("text/javascript", prelude))
	mux.HandleFunc("/page.js", serve("text/javascript", pageScript))
	server := &http.Server{Handler: mux}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go server.Serve(listener) //nolint:errcheck // it ends when the server is closed
	return g, nil
}

func serve(contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		_, _ = io.WriteString(w, body)
	}
}

// withoutSlots marks an offer's receiving sections as inactive, so that the relay refuses them.
func withoutSlots(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		offer, _ := io.ReadAll(r.Body) // The cell refuses an offer that is cut short.
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(offer, []byte("a=recvonly"), []byte("a=inactive"))))
		next.ServeHTTP(w, r)
	}
}

func (g *gateway) rerouteAnswer(ctx context.Context, r *http.Response) error {
	if !strings.HasSuffix(r.Request.URL.Path, "/offers") || r.StatusCode >= http.StatusMultipleChoices {
		return nil
	}
	defer r.Body.Close()
	var answer map[string]any
	if err := json.NewDecoder(r.Body).Decode(&answer); err != nil {
		return err
	}
	var sdp strings.Builder
	for line := range strings.Lines(fmt.Sprint(answer["sdp"])) {
		// A candidate's fields are foundation, component, transport, priority, address and port.
		switch fields := strings.Fields(line); {
		case !strings.HasPrefix(line, "a=candidate:"):
			sdp.WriteString(line)
		case fields[2] == "udp":
			front, err := g.forward(ctx, net.JoinHostPort(fields[4], fields[5]))
			if err != nil {
				return err
			}
			fields[4], fields[5] = front.IP.String(), strconv.Itoa(front.Port)
			sdp.WriteString(strings.Join(fields, " ") + "\r\n")
		}
	}
	answer["sdp"] = sdp.String()
	body, err := json.Marshal(answer)
	r.Body = io.NopCloser(bytes.NewReader(body))
	r.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return err
}

// forward opens a port that leads to a relay's, as a NAT would: each of the browser's sockets gets one of its own
// toward the relay.
func (g *gateway) forward(ctx context.Context, address string) (*net.UDPAddr, error) {
	relay, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	route, err := net.DialUDP("udp", nil, relay) // It sends nothing, and shows which of our addresses leads there.
	if err != nil {
		return nil, err
	}
	defer route.Close()
	own := route.LocalAddr().(*net.UDPAddr).IP
	front, err := listenUDP(ctx, own)
	if err != nil {
		return nil, err
	}
	at, backs := relay.AddrPort().Addr().Unmap(), map[string]*net.UDPConn{}
	go readAll(front, func(data []byte, browser net.Addr) {
		back := backs[browser.String()]
		if back == nil {
			var err error
			if back, err = listenUDP(ctx, own); err != nil {
				return
			}
			backs[browser.String()] = back
			go readAll(back, func(data []byte, _ net.Addr) {
				g.ocean.cross(at, func() { g.down.send(datagram{data: data, from: front, to: browser}) })
			})
		}
		g.ocean.cross(at, func() { g.up.send(datagram{data: data, from: back, to: relay}) })
	})
	return front.LocalAddr().(*net.UDPAddr), nil
}

func listenUDP(ctx context.Context, ip net.IP) (*net.UDPConn, error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return socket, socket.SetReadBuffer(4 << 20) // holds a burst of keyframes, which only the link may drop
}

// readAll hands over a copy of each datagram, until the socket is closed.
func readAll(socket *net.UDPConn, handle func(data []byte, from net.Addr)) {
	for buffer := make([]byte, 2048); ; {
		size, from, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		handle(slices.Clone(buffer[:size]), from)
	}
}

package e2e

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// openFiles is the limit of the nodes that are flooded, and floodSize the connections that each gets.
const openFiles, floodSize = 512, 600

const bodyNeverSent = "POST /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 10\r\n\r\n"

// The floods come from the honest clients' own address, as they would through a CDN.
//
//e2e:cores 4
func TestNoFloodOfConnectionsLocksOthersOut(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	public := c.ofRole(ledger.Control, ledger.Edge)
	for _, n := range public {
		n.wrapper = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFiles), "sh"}
	}
	secure, overTLS := c.addControlWithTLS()
	secure.wrapper = public[0].wrapper
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	streams := map[string]<-chan string{
		"HTTP/1.1": c.openSignals(&http.Client{}, c.API[0], id, c.AdminToken),
		"HTTP/2":   c.openSignals(overTLS, "https"+strings.TrimPrefix(secure.url(), "http"), id, c.AdminToken),
	}

	getSegment := fmt.Sprintf("GET /live/%s/0.m4s HTTP/1.1\r\nHost: x\r\n\r\n", id)
	for _, flood := range []struct {
		name, text string
		port       int // above the node's first
		nodes      []*manualNode
	}{
		{"a body that never comes", bodyNeverSent, 1, public},
		{"idle after one request", "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", 1, public},
		{"answers that are never read", strings.Repeat(getSegment, 2), 1, c.ofRole(ledger.Edge)},
		{"half a TLS handshake", "\x16\x03\x01", 1, []*manualNode{secure}},
		{"the debug port", bodyNeverSent, portsPerNode - 1, public},
		{"the mesh port", "", 0, public},
		{"etcd's client port", "", 2, public[:3]},
		{"etcd's peer port", "", 3, public[:3]},
	} {
		var held []net.Conn
		for _, n := range flood.nodes {
			for range floodSize {
				held = append(held, sendAndStall(t, n.port+flood.port, flood.text))
			}
		}
		c.expectService("during a flood of "+flood.name, id, public)
		for _, conn := range held {
			conn.Close()
		}
	}

	t.Run("stalled requests are closed", func(t *testing.T) {
		control, edge := c.node("control-0").port, c.node("edge-0").port
		for name, conn := range map[string]net.Conn{
			"control's body":        sendAndStall(t, control+1, bodyNeverSent),
			"the edge's body":       sendAndStall(t, edge+1, bodyNeverSent),
			"a body after the lane": sendAndStall(t, edge+1, getSegment+bodyNeverSent),
			"the debug port's body": sendAndStall(t, edge+portsPerNode-1, bodyNeverSent),
			"a TLS handshake":       sendAndStall(t, secure.port+1, ""),
			"the mesh port":         sendAndStall(t, control, ""),
			"etcd's client port":    sendAndStall(t, control+2, ""),
			"etcd's peer port":      sendAndStall(t, control+3, ""),
		} {
			check(conn.SetReadDeadline(time.Now().Add(time.Minute)))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("%s is still held", name)
			}
		}
	})

	t.Run("signaling outlasts the floods and the deadlines", func(t *testing.T) {
		must(c.operator.Change(t.Context(), id, room.Spotlight, room.Host))
		for protocol, lines := range streams {
			if !hears(lines, `"op":"spotlight"`) {
				t.Errorf("the stream over %s was closed", protocol)
			}
		}
	})

	t.Run("stalled downloads", func(t *testing.T) {
		recording := c.file(id, "recording.mp4")
		eventually(t, "a recording that outgrows the sockets' buffers", func() bool { _, ok := tryDownload(c.file(id, "8.m4s")); return ok })
		for range 150 {
			conn := sendAndStall(t, c.node("edge-0").port+1, fmt.Sprintf("GET /live/%s/recording.mp4 HTTP/1.1\r\nHost: x\r\n\r\n", id))
			must(conn.Read(make([]byte, 1)))
		}
		if !bytes.Contains(download(t, recording), download(t, c.file(id, "8.m4s"))) {
			t.Error("the recording lacks a segment")
		}
	})
}

// addControlWithTLS plans a control node that serves HTTPS and holds no ledger, and returns an HTTP/2 client for it.
func (c *manualCell) addControlWithTLS() (*manualNode, *http.Client) {
	identity := must(mesh.NewIdentity(mesh.Secret("a public authority"), "api", "127.0.0.1"))
	files := must(identity.WriteFiles(c.t.TempDir()))
	n := c.add(ledger.Control)
	n.flags, c.API = []string{"--tls-cert", files.Cert, "--tls-key", files.Key}, c.API[:len(c.API)-1]
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	return n, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
}

// sendAndStall connects with a tiny receive window, sends text, and does nothing more.
func sendAndStall(t *testing.T, port int, text string) net.Conn {
	t.Helper()
	dialer := net.Dialer{Timeout: 10 * time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}}
	conn, err := dialer.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = io.WriteString(conn, text) // It may have been evicted already.
	return conn
}

// expectService checks that each node answers a new connection, that the ledger takes a write and that the feed advances.
func (c *manualCell) expectService(when string, id room.ID, nodes []*manualNode) {
	c.t.Helper()
	// The timeout is under the nodes' own, so a flood that is merely waited out fails.
	newcomer := &http.Client{Timeout: 4 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, n := range nodes {
		res, err := newcomer.Get(n.url() + "/healthz")
		if err != nil {
			c.t.Fatalf("%s, %s did not answer: %v", when, n.name, err)
		}
		res.Body.Close()
	}
	if _, err := c.operator.Invite(c.t.Context(), id); err != nil {
		c.t.Fatalf("%s: %v", when, err)
	}
	var before []byte
	eventually(c.t, "the feed to advance "+when, func() bool {
		now, ok := tryDownload(c.file(id, "index.m3u8"))
		if ok && before == nil {
			before = now
		}
		return ok && !bytes.Equal(now, before)
	})
}

// openSignals returns the lines of one signaling stream, without its pings. Unlike
// api.Client it never reconnects: the channel is closed when the stream ends.
func (c *cell) openSignals(client *http.Client, base string, id room.ID, token string) <-chan string {
	c.t.Helper()
	r := must(http.NewRequestWithContext(c.t.Context(), http.MethodGet,
		fmt.Sprintf("%s/v1/rooms/%s/signals?access_token=%s", base, id, token), nil))
	res, err := client.Do(r)
	if err != nil || res.StatusCode != http.StatusOK {
		c.t.Fatalf("open a signaling stream: %v %v", res, err)
	}
	lines := make(chan string, 1000)
	go func() {
		defer close(lines)
		defer res.Body.Close()
		for scanner := bufio.NewScanner(res.Body); scanner.Scan(); {
			if len(scanner.Text()) > 1 {
				lines <- scanner.Text()
			}
		}
	}()
	return lines
}

// hears reports whether a stream says some text before it ends.
func hears(lines <-chan string, text string) bool {
	for line := range lines {
		if strings.Contains(line, text) {
			return true
		}
	}
	return false
}

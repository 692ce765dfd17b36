package wan

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

type anyCertificate struct{}

func (anyCertificate) Dial(ctx context.Context, addr, _ string) (net.Conn, error) {
	return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", addr)
}

func TestARelayThatListensEverywhereIsHeardAtEachOfItsAddresses(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for _, listen := range []string{"0.0.0.0:0", "[::]:0"} {
		for _, advertise := range []string{"127.0.0.1:0", "127.0.0.2:0"} {
			t.Run(listen+" as "+advertise, func(t *testing.T) { hearAt(t, listen, advertise, certified.TLS) })
		}
	}
}

func hearAt(t *testing.T, listen, advertise string, config *tls.Config) {
	server, err := Listen(t.Context(), netip.MustParseAddrPort(listen))
	if err != nil {
		t.Fatal(err)
	}
	mesh, err := tls.Listen("tcp", advertise, config)
	if err != nil {
		t.Fatal(err)
	}
	defer mesh.Close()
	sent := (&trunk.Message{Kind: trunk.Tick}).Append(nil)
	go func() {
		if stream, err := mesh.Accept(); err == nil && stream.(*tls.Conn).Handshake() == nil {
			defer stream.Close()
			_ = server.Serve(stream, func(c net.Conn) { _, _ = c.Write(sent); <-t.Context().Done() }) // The subscriber notices.
		}
	}()
	c, err := Dialer{anyCertificate{}}.Dial(t.Context(), mesh.Addr().String(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_ = c.SetReadDeadline(time.Now().Add(10 * time.Second))
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the subscriber got %x (%v), want %x", got, err, sent)
	}
}

package e2e

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Nothing passes between the cell and its speakers, and no connection is closed. A monitor inside the cell goes on asking.
func loseUplink(t *testing.T, rooms int) {
	c := planCell(t)
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = []string{"--admission=off", "--seat-timeout=5s", "--empty-room-timeout=10s"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	link := &uplink{t: t}
	pool := must(speaker.NewPool(feed.Thin, rooms))
	var speaking sync.WaitGroup
	t.Cleanup(func() { speaking.Wait(); pool.Close() })
	var opened []room.ID
	for range rooms {
		var r api.CreatedRoom
		eventually(t, "a room", func() bool {
			r, _ = c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin})
			return r.ID != ""
		})
		must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
		speaking.Go(func() {
			_ = pool.Speak(t.Context(), speaker.Config{
				Control: c.API, Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Thin, Link: link,
			})
		})
		opened = append(opened, r.ID)
	}
	time.Sleep(6 * time.Second)
	for _, id := range opened {
		c.awaitPresence(id)
	}

	link.cut.Store(true)
	for range 9 { // A relay waits 30 s by itself.
		time.Sleep(5 * time.Second)
		request(t, http.MethodGet, c.API[0]+"/v1/nodes", c.AdminToken, "")
	}
	for _, id := range opened {
		if now, err := c.operator.Room(t.Context(), id); err != nil || now.Speakers == 0 {
			t.Errorf("after 45 s without an uplink, room %s has %d speakers: %v", id, now.Speakers, err)
		}
	}
}

//e2e:shared 2
func TestALostUplinkDoesNotEndTheOnlyRoom(t *testing.T) { loseUplink(t, 1) }

//e2e:shared 2
func TestALostUplinkFreesNoSeatThoughTheOperatorStillAsks(t *testing.T) { loseUplink(t, 2) }

// An uplink is a cutLink that also cuts signaling.
type uplink struct {
	cutLink
	t *testing.T
}

func (l *uplink) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	if l.cut.Load() {
		return nil, errors.New("no route to the cell")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(l.t.Context(), func() { conn.Close() })
	return uplinkConn{conn, l}, nil
}

type uplinkConn struct {
	net.Conn
	link *uplink
}

func (c uplinkConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.link.cut.Load() {
		return 0, errors.New("no route to the cell")
	}
	return n, err
}

func (c uplinkConn) Write(b []byte) (int, error) {
	if c.link.cut.Load() {
		return 0, errors.New("no route to the cell")
	}
	return c.Conn.Write(b)
}

func (c uplinkConn) Close() error {
	if c.link.cut.Load() {
		return nil // The FIN does not get through either.
	}
	return c.Conn.Close()
}

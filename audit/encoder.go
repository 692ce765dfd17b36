package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pion/webrtc/v4"
)

// encode connects once by WHIP, and then has send capture every moment. It has no standby, and never posts again.
func (r *room) encode(ctx context.Context, v *voice, send func(*line, *voice, *camera, moment)) {
	var cam camera
	l, err := newLine(v, &cam)
	if r.must(err); err != nil {
		return
	}
	defer func() { _, _ = l.peer.Close(), l.Close() }()
	sdp, err := describe(l.peer)
	resp := r.insist(r.request(v.Speaker, "POST", "/whip", sdp))
	err = errors.Join(err, l.peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(resp.body)}))
	r.expect("reaches", err == nil && eventually(l.up.Load), "an encoder (%+v) got %d, and did not connect: %v", v.link, resp.status, err)
	for at := now(); sleep(ctx, at+packetLength-now()); at += packetLength {
		v.To = at
		send(l, v, &cam, at)
	}
}

// A roamer is a socket whose port changes every so often. What is sent to the old one is lost.
type roamer struct {
	net.PacketConn // the first, whose address pion goes on believing in
	mu             sync.Mutex
	current        net.PacketConn // nil once it is closed
}

const roamEvery = 15 * time.Second

func (l link) listen() (net.PacketConn, error) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err == nil && l.Return > 0 {
		return delayReads(socket, l.Return), nil
	}
	if err != nil || !l.Roams {
		return socket, err
	}
	r := &roamer{PacketConn: socket, current: socket}
	time.AfterFunc(roamEvery, r.roam)
	return r, nil
}

// A distant socket hands each datagram over some time after it came.
type distant struct {
	net.PacketConn
	queue chan datagram
}

type datagram struct {
	data []byte
	from net.Addr
	due  moment
}

func delayReads(socket net.PacketConn, delay time.Duration) distant {
	d := distant{socket, make(chan datagram, 1024)}
	go func() {
		defer close(d.queue)
		for {
			data := make([]byte, 1500)
			n, from, err := socket.ReadFrom(data)
			if err != nil {
				return
			}
			select {
			case d.queue <- datagram{data[:n], from, now() + delay}:
			default: // Nobody reads any more.
			}
		}
	}()
	return d
}

func (d distant) ReadFrom(b []byte) (int, net.Addr, error) {
	next, open := <-d.queue
	if !open {
		return 0, nil, fmt.Errorf("reading: %w", net.ErrClosed)
	}
	time.Sleep(next.due - now())
	return copy(b, next.data), next.from, nil
}

func (r *roamer) roam() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil {
		return
	}
	if next, err := (link{}).listen(); err == nil {
		_ = r.current.Close()
		r.current = next
	}
	time.AfterFunc(roamEvery, r.roam)
}

func (r *roamer) socket() net.PacketConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current
}

func (r *roamer) ReadFrom(b []byte) (int, net.Addr, error) {
	for socket := r.socket(); socket != nil; socket = r.socket() {
		if n, from, err := socket.ReadFrom(b); !errors.Is(err, net.ErrClosed) {
			return n, from, err
		}
	}
	return 0, nil, fmt.Errorf("reading: %w", net.ErrClosed)
}

func (r *roamer) WriteTo(b []byte, to net.Addr) (int, error) {
	if socket := r.socket(); socket != nil {
		_, _ = socket.WriteTo(b, to) // It may have just changed.
	}
	return len(b), nil
}

func (r *roamer) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	socket := r.current
	if r.current = nil; socket == nil {
		return nil
	}
	return socket.Close()
}

package main

import (
	"context"
	crand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/stun/v4"
)

// repeat has a client do something again and again, until the drill is over.
func (s *trial) repeat(every time.Duration, do func()) {
	s.actors.Go(func() {
		for sleep(s.actors.ctx, every) {
			do()
		}
	})
}

// budgets has guests and the audience flood a room, whose host must not notice. Then the host floods it, and the operator must not.
// With its budget spent, the host can still take a guest off the air.
func budgets(s *trial) error {
	s.talk(2)
	r := s.aside(s.actors.ctx, thinRoom)
	change := func(by int, op string, speaker int) request {
		q := r.request(by, "POST", "/changes", fmt.Sprintf(`{"op":%q,"speaker":%d}`, op, speaker))
		q.key = crand.Text()
		return q
	}
	once := func(q request) response { return q.send(s.ctx, s.api(rand.IntN(3))) }
	granted := func(says string, q request) {
		resp := once(q)
		s.expect("budgets", resp.status == 200, "%s got %d %s", says, resp.status, resp.body)
	}
	r.change(host, "join", host)
	for guest := 2; guest <= 6; guest++ {
		r.change(host, "invite", 0)
		r.change(guest, "join", guest)
	}
	for guest := 4; guest <= 6; guest++ {
		s.repeat(10*time.Millisecond, func() { once(change(guest, []string{"mic_on", "mic_off", "join", "kick"}[rand.IntN(4)], guest)) })
	}
	s.repeat(10*time.Millisecond, func() {
		once(request{"POST", "/rooms/" + r.log.ID + "/asks", r.audience, crand.Text(), fmt.Sprintf(`{"name":"a","secret":%q}`, crand.Text())})
	})
	for until := now() + *duration/2; now() < until && sleep(s.ctx, 2*time.Second); {
		granted("in the guests' flood, the host", change(host, "spotlight", 2))
		granted("in the guests' flood, another guest", change(2, "mic_on", 2))
	}
	var flood sync.WaitGroup
	for range 4 { // One client would not spend the budget where a change takes over 50 ms.
		flood.Go(func() {
			for until := now() + 20*time.Second; now() < until && sleep(s.ctx, 5*time.Millisecond); {
				once(change(host, "spotlight", 2))
			}
		})
	}
	flood.Wait()
	operators := change(host, "spotlight", 3)
	operators.token = s.admin
	granted("after the host's flood, the operator", operators)
	s.wait(2) // The rate limit has passed, and the budget has not.
	s.claim("budgets", "a change beyond the host's budget", 429, once(change(host, "spotlight", 2)).status)
	granted("a mute beyond the budget", change(host, "mute", 2))
	granted("a kick beyond the budget", change(host, "kick", 3))
	granted("a leave beyond the budget", change(host, "leave", host))
	granted("an end beyond the budget", r.request(host, "DELETE", "", ""))
	return nil
}

// strangers knock at every private port, hold idle connections to every port, and ask the edges for rooms that never were.
func strangers(s *trial) error {
	s.talk(3)
	s.open(2, "thin", (*room).scramble)
	for range 8 {
		s.repeat(20*time.Millisecond, func() {
			file := []string{"index.m3u8", "replay.m3u8", "recording.mp4", "init.mp4", "0.m4s"}[rand.IntN(5)]
			status := get(s.ctx, fmt.Sprintf("%s/live/%016x/%s",
				s.url("edge", rand.IntN(3)), rand.Uint64()&0x7777777777777777|0x2222222222222222, file)).status
			s.expect("shut", status != 200, "an edge has %s of a room that never was", file)
		})
	}
	for _, n := range s.nodes {
		s.repeat(100*time.Millisecond, func() {
			if conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", n.port+rand.IntN(4))); err == nil {
				time.AfterFunc(patience, func() { _ = conn.Close() })
			}
		})
		s.repeat(3*time.Second, func() { s.knock(n) })
	}
	for _, n := range s.role("relay") {
		s.repeat(0, func() { s.prod(n) })
	}
	s.wait(duration.Seconds())
	return nil
}

// knock asks a node's ports for the mesh and for etcd, in the clear and by TLS with no certificate.
func (s *trial) knock(n *node) {
	stranger := http.Client{Timeout: time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
	for _, offset := range []int{0, 2, 3} {
		for _, scheme := range []string{"http", "https"} {
			url := fmt.Sprintf("%s://127.0.0.1:%d/version", scheme, n.port+offset)
			resp, err := stranger.Get(url)
			if err == nil {
				_ = resp.Body.Close()
			}
			// Go's server tells whoever speaks to it in the clear that it wants TLS.
			s.expect("shut", err != nil || scheme == "http" && resp.StatusCode == http.StatusBadRequest, "%s answers a stranger at %s", n.name, url)
		}
	}
}

// prod sends a relay checks with no password, and noise that begins as DTLS or RTP does. Nothing may come back.
func (s *trial) prod(n *node) {
	socket, err := link{}.listen()
	if s.must(err); err != nil {
		return
	}
	defer func() { _ = socket.Close() }()
	for i := range 64 {
		datagram := stun.MustBuild(stun.TransactionID, stun.BindingRequest,
			stun.NewUsername("a:b"), stun.NewShortTermIntegrity("c"), stun.Fingerprint).Raw
		if kind := rand.IntN(3); kind > 0 {
			datagram = append([]byte{[]byte{22, 0x80}[kind-1]}, noise(1200)...)
		}
		_, err := socket.WriteTo(datagram, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.port + i%8})
		s.must(err)
	}
	s.must(socket.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	size, _, err := socket.ReadFrom(make([]byte, 1500))
	s.expect("shut", errors.Is(err, os.ErrDeadlineExceeded), "%s sent a stranger %d bytes: %v", n.name, size, err)
}

func noise(most int) []byte {
	b := make([]byte, 1+rand.IntN(most))
	_, _ = crand.Read(b) // It never fails.
	return b
}

// hostile has the three speakers of a real and of a synthetic room send what no client would, beside a room that must not notice.
func hostile(s *trial) error {
	victim := s.talk(1)[0]
	relay, mixer := s.carrier(victim, "relay").name, s.carrier(victim, "mixer").name
	for _, engine := range []string{"real", "synthetic"} {
		r := s.aside(s.actors.ctx, fmt.Sprintf(`{"engine":%q,"speakers":3,"relay":%q,"mixer":%q}`, engine, relay, mixer))
		for speaker := host; speaker <= 3; speaker++ {
			if speaker != host {
				r.change(host, "invite", 0)
			}
			s.repeat(0, func() {
				ctx, hangUp := context.WithTimeout(s.actors.ctx, 3*time.Second+rand.N(10*time.Second))
				defer hangUp()
				r.encode(ctx, &voice{Speaker: speaker}, (*line).garble)
			})
		}
	}
	s.wait(duration.Seconds())
	return nil
}

// garble sends a moment's media, and copies of it with wrong bytes, numbers and timestamps, and feedback that means nothing.
func (l *line) garble(v *voice, cam *camera, at moment) {
	l.capture(v, cam, at)
	spoil := func(b []byte, head int) []byte {
		for range rand.IntN(4) {
			b[rand.IntN(min(head, len(b)))] = byte(rand.Uint32())
		}
		return b
	}
	t, timestamp, payload := &l.sound, uint32(at/(time.Second/sampleRate)), noise(1200)
	if rand.IntN(3) > 0 {
		t, timestamp, payload = &l.pictures, uint32(at/time.Millisecond*90)+1, spoil((&camera{}).film(v.Tone, at), 40)
	}
	t.sequence++
	h := rtp.Header{Version: 2, Marker: rand.IntN(4) > 0, SequenceNumber: t.sequence, Timestamp: timestamp}
	switch rand.IntN(100) {
	case 0:
		h.SequenceNumber = uint16(rand.Uint32())
	case 1, 2:
		h.Timestamp = rand.Uint32()
	case 3, 4, 5:
		payload = payload[:rand.IntN(min(8, len(payload)))]
	case 6, 7, 8:
		_ = h.SetExtension(uint8(1+rand.IntN(14)), noise(16)) // One that pion refuses is left out.
	}
	_ = t.WriteRTP(&rtp.Packet{Header: h, Payload: payload}) // The relay may have hung up.
	ssrcs := []uint32{rand.Uint32()}
	for _, section := range l.peer.GetTransceivers() {
		if sender := section.Sender(); sender != nil {
			ssrcs = append(ssrcs, uint32(sender.GetParameters().Encodings[0].SSRC))
		} else if track := section.Receiver().Track(); track != nil {
			ssrcs = append(ssrcs, uint32(track.SSRC()))
		}
	}
	ssrc := ssrcs[rand.IntN(len(ssrcs))]
	feedback, err := []rtcp.Packet{
		&rtcp.SenderReport{SSRC: ssrc, NTPTime: rand.Uint64(), RTPTime: rand.Uint32()},
		&rtcp.ReceiverReport{
			Reports: []rtcp.ReceptionReport{{SSRC: ssrc, FractionLost: 255, LastSenderReport: rand.Uint32(), Delay: rand.Uint32()}},
		},
		&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: []rtcp.NackPair{{PacketID: uint16(rand.Uint32()), LostPackets: 0xffff}}},
		&rtcp.PictureLossIndication{MediaSSRC: ssrc},
	}[rand.IntN(4)].Marshal()
	if raw := rtcp.RawPacket(feedback); err == nil {
		spoil(raw, len(raw))
		_ = l.peer.WriteRTCP([]rtcp.Packet{&raw})
	}
}

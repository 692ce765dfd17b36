package speaker

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestASpeakerAnswersItsRelaysChecks(t *testing.T) {
	l := &loop{wakes: []clock.Time{never}, now: epoch, wall: epoch.UTC()}
	s := newSpeaker(context.Background(), nil, l, Config{
		Control: []string{"unused"}, Profile: feed.Standard, Link: perfect{}, Observer: new(moves),
	})
	s.place(l.now, api.Relays{Primary: room.Assignment{Node: "a"}})
	c, id := s.conns[0], rtc.Transaction{7}
	c.ours, c.relay = rtc.NewCredentials(), rtc.Answer{Credentials: rtc.NewCredentials(), Addr: netip.MustParseAddrPort("192.0.2.1:1")}
	c.receive(l.now, rtc.NewChecker(c.relay.Credentials, c.ours).Append(nil, id))
	for _, slot := range &l.wheel {
		for _, p := range slot {
			if answered, ok := rtc.Checked(p.data, c.ours); ok && answered == id {
				return
			}
		}
	}
	t.Error("it has sent no answer")
}

func TestAnEncodersBacklogIsSpreadOverTurns(t *testing.T) {
	const backlog = 400 // 8 s
	samples := make(chan Sample, backlog)
	for n := range time.Duration(backlog) {
		samples <- Sample{DTS: n * splice, PTS: n * splice, Payloads: [][]byte{{1}}}
	}
	l := &loop{wakes: []clock.Time{never}, now: epoch, wall: epoch.UTC()}
	s := newSpeaker(context.Background(), nil, l, Config{
		Control: []string{"unused"}, Profile: feed.Thin, Link: perfect{}, Observer: new(moves), Encoder: &Encoder{Samples: samples},
	})
	s.place(l.now, api.Relays{Primary: room.Assignment{Node: "a"}})
	s.active = s.conns[0]
	s.active.cipher, _ = rtc.NewCiphers(rtc.Secret{})
	sent := &s.active.uplink.streams[rtc.Audio].packets
	for turn := uint32(1); *sent < backlog; turn++ {
		if s.forward(l.now); *sent != turn*packetsPerTurn {
			t.Fatalf("after %d turns it has sent %d packets", turn, *sent)
		}
	}
}

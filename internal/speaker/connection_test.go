package speaker

import (
	"context"
	"net/netip"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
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

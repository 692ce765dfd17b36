package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/speaker"
)

// A traveller is a synthetic speaker who names a site.
type traveller struct {
	*ear
	who   room.Speaker
	relay atomic.Value // the name of the one that they send to
}

func (s *traveller) Moved(relay string, _ time.Time) { s.relay.Store(relay) }

func (c *cell) speakFrom(site string, id room.ID) *traveller {
	guest := await(c.t, "an invitation", func() (api.Invitation, error) { return c.operator.Invite(c.t.Context(), id) })
	eventually(c.t, "a seat", func() bool {
		_, err := c.operator.As(guest.Token).Change(c.t.Context(), id, room.Join, guest.Speaker)
		return err == nil || api.CodeOf(err) == api.Seated
	})
	s, pool := &traveller{ear: newEar(), who: guest.Speaker}, must(speaker.NewPool(feed.Standard, 1))
	config := speaker.Config{
		Control: c.API, Token: guest.Token, Room: id, Speaker: s.who, Profile: feed.Standard, Talking: 1, Site: site, Observer: s,
	}
	var speaking sync.WaitGroup
	c.t.Cleanup(func() { speaking.Wait(); pool.Close() })
	speaking.Go(func() { _ = pool.Speak(c.t.Context(), config) })
	return s
}

func awaitConversation(t *testing.T, speakers []*traveller) {
	t.Helper()
	for _, listener := range speakers {
		for _, from := range speakers {
			audio, video := listener.count(from.who, media.Audio), listener.count(from.who, media.Video)
			eventually(t, fmt.Sprint("speaker ", listener.who, " to hear and see speaker ", from.who), func() bool {
				return from == listener || listener.count(from.who, media.Audio) > audio && listener.count(from.who, media.Video) > video
			})
		}
	}
}

//e2e:cores 2
func TestSpeakersAtAFarSiteJoinTheRoomAndComeHomeWhenItDies(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	for _, control := range c.ofRole(ledger.Control) {
		control.flags = []string{"--admission=off"}
	}
	far := c.add(ledger.Relay)
	far.flags = []string{"--site=ohio", "--far"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic}).ID
	c.awaitMoving(id, 0)
	for i := range c.API {
		eventually(t, "the site to be listed as up", func() bool {
			r, err := c.operator.Via(i).Room(t.Context(), id)
			return err == nil && len(r.Sites) == 2 && len(r.Sites[1].Probes) == 1
		})
	}

	speakers := []*traveller{c.speakFrom("home", id), c.speakFrom("ohio", id), c.speakFrom("ohio", id)}
	expectAt := func(relays ...string) {
		for i, s := range speakers {
			eventually(t, fmt.Sprint("speaker ", s.who, " to send to ", relays[i]), func() bool { return s.relay.Load() == relays[i] })
		}
		awaitConversation(t, speakers)
		c.awaitMoving(id, len(speakers))
	}
	expectAt("relay-0", far.name, far.name)
	killNodes(far)
	expectAt("relay-0", "relay-0", "relay-0")
}

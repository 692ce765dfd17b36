package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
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
		return succeeded(err) || api.CodeOf(err) == api.Seated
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

// startWithAFarSite starts a cell that has one relay at the site ohio, and opens a room.
func startWithAFarSite(t *testing.T) (*manualCell, *manualNode, room.ID) {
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
			return succeeded(err) && len(r.Sites) == 2 && len(r.Sites[1].Probes) == 1
		})
	}
	return c, far, id
}

//e2e:shared 2
func TestSpeakersAtAFarSiteJoinTheRoomAndComeHomeWhenItDies(t *testing.T) {
	t.Parallel()
	c, far, id := startWithAFarSite(t)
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

//e2e:shared 2
func TestAKickAtASilentFarSiteIsAcknowledgedOnlyOnceThatIsBack(t *testing.T) {
	t.Parallel()
	c, far, id := startWithAFarSite(t)
	near, guest := c.speakFrom("home", id), c.speakFrom("ohio", id)
	eventually(t, "the guest to send to the far relay", func() bool { return guest.relay.Load() == far.name })
	awaitConversation(t, []*traveller{near, guest})

	signalNodes(syscall.SIGSTOP, far)
	kick := func() int {
		url, body := fmt.Sprintf("%s/v1/rooms/%s/changes", c.API[0], id), fmt.Sprintf(`{"op": "kick", "speaker": %d}`, guest.who)
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))
		req.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, api.KeyHeader: {"the kick"}, "Content-Type": {"application/json"}}
		res := must(http.DefaultClient.Do(req))
		check(res.Body.Close())
		return res.StatusCode
	}
	if status := kick(); status != http.StatusServiceUnavailable {
		t.Errorf("a kick that the far relay cannot have heard of is answered %d", status)
	}
	must(c.operator.Change(t.Context(), id, room.Mute, near.who))
	signalNodes(syscall.SIGCONT, far)
	eventually(t, "the kick to be acknowledged", func() bool { return kick() == http.StatusOK })
}

//e2e:cores 2
func TestASpeakerLeavesASilentRegionWithinThreeSecondsAndReturnsToIt(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Leaving a dead region takes over 3 s, and nobody returns to it")
	c, far, id := startWithAFarSite(t)
	speakers := []*traveller{c.speakFrom("home", id), c.speakFrom("ohio", id)}
	abroad := func() bool { return speakers[1].relay.Load() == far.name }
	eventually(t, "the guest to send to the far relay", abroad)
	awaitConversation(t, speakers)

	signalNodes(syscall.SIGSTOP, far)
	began := time.Now()
	if !within(15*time.Second, func() bool { return !abroad() }) {
		t.Error("the guest has not left after 15 s")
	} else if took := time.Since(began); took > 3*time.Second {
		bug.Errorf("the guest left after %v", took)
	}
	awaitConversation(t, speakers)
	t.Logf("each heard and saw the other after %v", time.Since(began))
	signalNodes(syscall.SIGCONT, far)
	if !within(6*time.Second, abroad) {
		bug.Errorf("the guest stays away from their site")
	}
}

// A countedUplink counts the connections that are tried while it is cut.
type countedUplink struct {
	uplink
	tries atomic.Int64
}

func (l *countedUplink) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	if l.cut.Load() {
		l.tries.Add(1)
	}
	return l.uplink.DialSignaling(ctx, network, address)
}

//e2e:cores 2
func TestASpeakerWhoIsCutOffAsksAtABoundedRate(t *testing.T) {
	t.Parallel()
	c, link := startUnlimited(planCell(t)), &countedUplink{uplink: uplink{t: t}}
	r, pool := c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin}), must(speaker.NewPool(feed.Thin, 1))
	must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
	config := speaker.Config{Control: c.API, Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Thin, Link: link}
	var speaking sync.WaitGroup
	t.Cleanup(func() { speaking.Wait(); pool.Close() })
	speaking.Go(func() { _ = pool.Speak(t.Context(), config) })
	c.awaitMoving(r.ID, 1)
	link.cut.Store(true)
	time.Sleep(15 * time.Second)
	if tries := link.tries.Load(); tries > 150 {
		t.Errorf("it has tried %d times in 15 s", tries)
	}
}

//e2e:cores 4
func TestABrowsersVideoIsInTimeAcrossAnOcean(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A browser's video takes over 400 ms across an ocean")
	measureDelays(t, bug, measureBrowsersUnder(t, []string{"unshare", "-rn"}, "--ocean=70ms", "--camera=640x360@30", "--for=6s"))
}

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const smallRoom = `{"engine": "synthetic", "profile": "thin", "speakers": 1}`

// A singleTry is one request to one node. It is never repeated.
type singleTry struct {
	method, url, token, key, body string
	from                          byte // the last byte of its loopback address, if it matters
}

// A singleReply has the fields of any answer that these tests read. Its status is 0 if no answer came.
type singleReply struct {
	status int
	text   string

	Code          api.Code
	ID            room.ID
	Token         string
	HostToken     string `json:"host_token"`
	AudienceToken string `json:"audience_token"`
}

func (r singleReply) String() string {
	return fmt.Sprintf("%d %.200s", r.status, strings.TrimSpace(r.text))
}

// send makes the request on a connection of its own.
func (q singleTry) send() singleReply {
	var dialer net.Dialer
	if q.from > 0 {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, q.from)}
	}
	return q.via(context.Background(), &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}})
}

func (q singleTry) via(ctx context.Context, client *http.Client) (reply singleReply) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	r := must(http.NewRequestWithContext(ctx, q.method, q.url, strings.NewReader(q.body)))
	if q.token != "" {
		r.Header.Set("Authorization", "Bearer "+q.token)
	}
	if q.key != "" {
		r.Header.Set(api.KeyHeader, q.key)
	}
	res, err := client.Do(r)
	if err != nil {
		return singleReply{Code: api.Unavailable, text: err.Error()}
	}
	defer res.Body.Close()
	text, _ := io.ReadAll(res.Body)
	_ = json.Unmarshal(text, &reply) // An SDP answer is not JSON.
	reply.status, reply.text = res.StatusCode, string(text)
	return reply
}

// getOnce asks a node that need not be listening, as one that is starting or restarts itself.
func getOnce(url string) singleReply { return singleTry{method: http.MethodGet, url: url}.send() }

// untilAnswered repeats a try while it is shed, as it may be on a busy machine.
func untilAnswered(try func() singleReply) (reply singleReply, tries int) {
	for deadline := time.Now().Add(time.Minute); tries == 0 ||
		strings.Contains(reply.text, "overloaded") && time.Now().Before(deadline); tries++ {
		time.Sleep(min(time.Duration(tries), 10) * 100 * time.Millisecond)
		reply = try()
	}
	return reply, tries
}

// startUnlimited starts the nodes of c, with these flags for its control nodes and no admission, which depends on the machine.
func startUnlimited(c *manualCell, flags ...string) *manualCell {
	c.t.Helper()
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = append(append([]string{"--admission=off"}, n.flags...), flags...)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	return c
}

// startUnlimitedService starts the cells main and b, with no admission. Their seats need no media.
func startUnlimitedService(t *testing.T) (main, b *manualCell) {
	main = planCell(t)
	b = main.planPeer("b")
	for _, n := range slices.Concat(main.ofRole(ledger.Control), b.ofRole(ledger.Control)) {
		n.flags = append([]string{"--admission=off", "--seat-timeout=0"}, n.flags...)
	}
	startNodes(slices.Concat(main.nodes, b.nodes)...)
	awaitReady(slices.Concat(main.nodes, b.nodes)...)
	main.awaitCells("b active, main active")
	b.awaitCells("b active, main active")
	main.awaitImports()
	return main, b
}

// openSmallRoom asks for a small room at url until the answer is other than 503. key may be empty.
func openSmallRoom(c *manualCell, url, key string) (r singleReply) {
	c.t.Helper()
	eventually(c.t, "an answer to an opening", func() bool {
		r = singleTry{method: http.MethodPost, url: url, token: c.AdminToken, key: key, body: smallRoom}.send()
		return r.status != 0 && r.Code != api.Unavailable && (key != "" || r.Code != api.AtCapacity)
	})
	return r
}

// awaitOpenings waits until c opens rooms, so that no key gets a refusal that it would keep.
func awaitOpenings(c *manualCell) {
	c.t.Helper()
	must(c.operator.EndRoom(c.t.Context(), openSmallRoom(c, c.API[0]+"/v1/rooms?cell=.", "").ID))
}

// newStockEncoder returns a stock PeerConnection that can be a WHIP encoder, and its offer.
func newStockEncoder(t *testing.T) (*webrtc.PeerConnection, string) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { _ = peer.Close() })
	for _, codec := range []string{webrtc.MimeTypePCMU, webrtc.MimeTypeH264} {
		track := must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: codec}, codec, "encoder"))
		must(peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	}
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	return peer, peer.LocalDescription().SDP
}

var pooledClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// tryPooled makes one request, on a connection that stays open.
func tryPooled(ctx context.Context, method, url, token, body string) singleReply {
	return singleTry{method: method, url: url, token: token, body: body}.via(ctx, pooledClient)
}

// A targetRoom is a room, and the control nodes at which it is asked for.
type targetRoom struct {
	api.CreatedRoom
	nodes []string
}

func openTarget(t *testing.T, c *cell) *targetRoom {
	return openTargetAs(t, c, api.NewRoom{Engine: room.Synthetic, Profile: "thin", Speakers: 2})
}

func openTargetAs(t *testing.T, c *cell, terms api.NewRoom) *targetRoom {
	r := &targetRoom{nodes: c.API}
	for _, node := range c.API {
		eventually(t, "the API", func() bool { _, ok := tryDownload(node + "/openapi.json"); return ok })
	}
	eventually(t, "a room to be admitted", func() bool {
		var err error
		r.CreatedRoom, err = c.operator.CreateRoom(t.Context(), terms)
		return succeeded(err)
	})
	return r
}

func (r *targetRoom) url(node int, path string) string {
	return r.nodes[node%len(r.nodes)] + "/v1/rooms/" + string(r.ID) + path
}

func (r *targetRoom) post(ctx context.Context, node int, path, token, body string) singleReply {
	return tryPooled(ctx, http.MethodPost, r.url(node, path), token, body)
}

// repeat makes n copies of a request at one node, all at once.
func (r *targetRoom) repeat(ctx context.Context, n, node int, path, token, body string) []singleReply {
	replies := make([]singleReply, n)
	var all sync.WaitGroup
	for i := range replies {
		all.Go(func() { replies[i] = r.post(ctx, node, path, token, body) })
	}
	all.Wait()
	return replies
}

// seatSilentGuest invites a guest, who takes a seat.
func seatSilentGuest(t *testing.T, c *cell, r *targetRoom) api.Invitation {
	guest := must(c.operator.Invite(t.Context(), r.ID))
	must(c.operator.As(guest.Token).Change(t.Context(), r.ID, room.Join, guest.Speaker))
	return guest
}

// repeatEvery starts work at once and then at each interval, until the test ends.
func repeatEvery(t *testing.T, interval time.Duration, work func(ctx context.Context, round int)) {
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	all.Go(func() {
		for round, ok := 0, true; ok; round, ok = round+1, clock.Sleep(t.Context(), interval) {
			all.Go(func() { work(t.Context(), round) })
		}
	})
}

// expectPromptKick has a host kick a guest through our own client, which tries every node again and again for 15 s.
func expectPromptKick(t *testing.T, c *cell, r *targetRoom, who room.Speaker) {
	t.Helper()
	patience, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	began := time.Now()
	_, err := c.operator.As(r.HostToken).Change(patience, r.ID, room.Kick, who)
	if took := time.Since(began).Round(time.Millisecond); err != nil || took > 4*time.Second {
		t.Errorf("the kick, after %v: %v", took, err)
	} else {
		t.Logf("the kick took %v", took)
	}
}

// expectAnOpening asks each control node once for a new room.
func expectAnOpening(t *testing.T, c *cell) {
	t.Helper()
	var replies []singleReply
	for _, node := range c.API {
		reply := tryPooled(t.Context(), http.MethodPost, node+"/v1/rooms", c.AdminToken, `{"engine":"synthetic","profile":"thin","speakers":1}`)
		if replies = append(replies, reply); reply.Code != api.Unavailable {
			return
		}
	}
	t.Errorf("no control node opens a room: %+v", replies)
}

// watchForHolds follows a feed. Its result returns the longest time, since its last call, for which the playlist did not change.
func watchForHolds(t *testing.T, c *cell, id room.ID) (longestHold func() time.Duration) {
	var mu sync.Mutex
	var watching sync.WaitGroup
	changed, longest := time.Now(), time.Duration(0)
	t.Cleanup(watching.Wait)
	watching.Go(func() {
		for last := ""; clock.Sleep(t.Context(), 50*time.Millisecond); {
			if playlist, ok := tryDownload(c.file(id, "index.m3u8?_HLS_msn=0&_HLS_part=0")); ok && string(playlist) != last {
				mu.Lock()
				last, changed, longest = string(playlist), time.Now(), max(longest, time.Since(changed))
				mu.Unlock()
			}
			_, _ = tryDownload(c.file(id, "replay.m3u8")) // This has the edge read the head.
		}
	})
	return func() (hold time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		hold, longest = max(longest, time.Since(changed)), 0
		return hold.Round(time.Millisecond)
	}
}

// peakMemoryMB returns the most memory that a node has had.
func peakMemoryMB(n *manualNode) (mb int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &mb)
	return mb >> 10
}

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A taggedFrame is one synthetic frame of audio or video, wherever it is found.
type taggedFrame struct {
	kind media.Kind
	synthetic.FrameTag
}

// A frameSet is the frames that one place has.
type frameSet struct{ sync.Map }

func (s *frameSet) add(kind media.Kind, tag synthetic.FrameTag) {
	s.Store(taggedFrame{kind, tag}, true)
}

func (s *frameSet) addSaved(frames []track.Frame) *frameSet {
	for _, f := range frames {
		if shot, ok := synthetic.ReadSavedShot(f.Data); ok && f.Codec == media.H264 {
			s.add(media.Video, shot.FrameTag)
		} else if tag, ok := synthetic.ReadSound(f.Data); ok && f.Codec != media.H264 {
			s.add(media.Audio, tag)
		}
	}
	return s
}

// where returns the frames that meet a condition.
func (s *frameSet) where(holds func(taggedFrame) bool) (frames []taggedFrame) {
	for f := range s.Range {
		if holds(f.(taggedFrame)) {
			frames = append(frames, f.(taggedFrame))
		}
	}
	return frames
}

func (s *frameSet) has(f taggedFrame) bool {
	_, found := s.Load(f)
	return found
}

// tapRelay seats a stock client at the relay or site that an offer names.
// It notes each frame that it is sent, whatever the seats say of the sender.
func (c *cell) tapRelay(id room.ID, at api.Offer) *frameSet {
	ctx, guest, got := c.t.Context(), c.seatNewGuest(id), new(frameSet)
	must(c.operator.Change(ctx, id, room.Mute, guest.Speaker))
	peer, _ := newPeer(nil)
	context.AfterFunc(ctx, func() { _ = peer.Close() })
	peer.OnTrack(func(remote *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for p, _, err := remote.ReadRTP(); err == nil; p, _, err = remote.ReadRTP() {
			if shot, ok := synthetic.ReadShot(p.Payload); ok && remote.Kind() == webrtc.RTPCodecTypeVideo {
				got.add(media.Video, shot.FrameTag)
			} else if tag, ok := synthetic.ReadSound(p.Payload); ok && remote.Kind() == webrtc.RTPCodecTypeAudio {
				got.add(media.Audio, tag)
			}
		}
	})
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	at.SDP = peer.LocalDescription().SDP
	answer := await(c.t, "an answer", func() (api.Answer, error) { return c.operator.As(guest.Token).SendOffer(ctx, id, at) })
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))
	go func() {
		for clock.Sleep(ctx, 250*time.Millisecond) { // A muted speaker's reports say where they listen.
			_ = peer.WriteRTCP([]rtcp.Packet{&rtcp.SenderReport{SSRC: 1}})
		}
	}()
	return got
}

// A longLink delays each packet, so that a relay is long unsure on which side of an unmute it was captured.
type longLink struct{ cutLink }

func (l *longLink) Paths() (up, down speaker.Path) { return l, l }

func (*longLink) Pass(time.Time, int) (delays [2]time.Duration, n int) {
	return [2]time.Duration{120 * time.Millisecond}, 1
}

// talkThroughMutes seats a guest at a site, who goes on sending while muted.
func (c *cell) talkThroughMutes(id room.ID, site string) *traveller {
	guest, pool := c.seatNewGuest(id), must(speaker.NewPool(feed.Standard, 1))
	s := &traveller{ear: newEar(), who: guest.Speaker}
	config := speaker.Config{
		Control: c.API, Token: guest.Token, Room: id, Speaker: s.who, Profile: feed.Standard,
		Talking: 1, Stubborn: true, Site: site, Link: new(longLink), Observer: s,
	}
	var speaking sync.WaitGroup
	c.t.Cleanup(func() { speaking.Wait(); pool.Close() })
	speaking.Go(func() { _ = pool.Speak(c.t.Context(), config) })
	return s
}

func (c *cell) framesInFeed(id room.ID) *frameSet {
	got, reader := new(frameSet), new(synthetic.Reader)
	for _, data := range synthetic.Split(slices.Concat(c.announced(id)...)) {
		part := must(reader.Read(data))
		for _, span := range part.Spans {
			got.add(media.Audio, span.FrameTag)
		}
		for _, frame := range part.Frames {
			for _, input := range frame.Inputs {
				got.add(media.Video, input.FrameTag)
			}
		}
	}
	return got
}

// A guest at home and a guest at a far site talk through three mutes. A mixer follows the first mute live, and has the second
// from a relay's replay. The third comes after the primary's death. The test knows only what clients are sent and can download.
//
//e2e:shared 3
func TestNoQuarantinedFrameIsForwardedMixedOrInATrack(t *testing.T) {
	c, ctx := planOpenCell(t), t.Context()
	c.add(ledger.Relay)
	far := c.add(ledger.Relay)
	far.flags = []string{"--site=ohio", "--far"}
	c.startWithout()
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Standard, WholeTracks: true}).ID
	placed := await(t, "a standby and the far site", func() (api.RoomDetail, error) {
		r, err := c.operator.Room(ctx, id)
		if err == nil && (r.Standby == "" || len(r.Sites) < 2 || len(r.Sites[1].Probes) == 0) {
			err = fmt.Errorf("the room is %+v", r)
		}
		return r, err
	})
	guests := []*traveller{c.talkThroughMutes(id, "home"), c.talkThroughMutes(id, "ohio")}
	eventually(t, "a guest to send to the far relay", func() bool { return guests[1].relay.Load() == far.name })
	listeners := map[string]*frameSet{
		"a listener at the primary":   c.tapRelay(id, api.Offer{Relay: placed.Relay}),
		"a listener at the standby":   c.tapRelay(id, api.Offer{Relay: placed.Standby}),
		"a listener at the far relay": c.tapRelay(id, api.Offer{Site: "ohio"}),
	}
	awaitMedia := func() {
		since := time.Now().UnixNano()
		for name, got := range listeners {
			for _, guest := range guests {
				for kind := range media.Kind(media.Kinds) {
					eventually(t, fmt.Sprint(name, " to get the ", kind, " of speaker ", guest.who), func() bool {
						return len(got.where(func(f taggedFrame) bool {
							return f.kind == kind && f.Source == speaker.Source(id, guest.who) && f.Captured > since
						})) > 0
					})
				}
			}
		}
	}

	type muting struct{ asked, answered int64 }
	mutings := map[uint32][]muting{}
	mute := func() {
		for _, guest := range guests {
			asked, source := time.Now(), speaker.Source(id, guest.who)
			must(c.operator.Change(ctx, id, room.Mute, guest.who))
			mutings[source] = append(mutings[source], muting{asked.UnixNano(), time.Now().UnixNano()})
		}
		time.Sleep(time.Second)
		for _, guest := range guests {
			must(c.operator.Change(ctx, id, room.Unmute, guest.who))
		}
		awaitMedia()
		time.Sleep(time.Second) // This keeps the unmute apart from the next mute's start.
	}
	awaitMedia()
	mute()
	mixer := c.node("mixer-0")
	killNodes(mixer)
	mute()
	mixer.start()
	c.awaitProgress(id, 2)
	gone := maps.Clone(listeners)
	delete(listeners, "a listener at the primary")
	killNodes(c.node(placed.Relay))
	listeners["a listener who joins late"] = c.tapRelay(id, api.Offer{Relay: placed.Standby})
	awaitMedia()
	mute()
	c.node(placed.Relay).start()
	awaitReady(c.node(placed.Relay))
	for source := range mutings { // The end takes both guests off the air too, and its answer waits for no relay that is slow to hear of it.
		mutings[source] = append(mutings[source], muting{time.Now().UnixNano(), math.MaxInt64})
	}
	c.end(id)
	c.awaitNoBacklog()

	quarantine := new(frameSet)
	for _, file := range c.quarantineOf(id) {
		quarantine.addSaved(must(track.Parse(bytes.NewReader(file))))
	}
	// A relay forwards a frame at once, and a mixer may find only later that the frame is too near a mute to verify.
	// So a frame from the last second on air may be in the quarantine and also have been heard or mixed, as may one from before
	// a listener's relay had to know of the mute. Any other that is in both has leaked. A track may have only a part of such a frame.
	lastOnAir := func(f taggedFrame, orUnanswered bool) bool {
		return slices.ContainsFunc(mutings[f.Source], func(m muting) bool {
			return m.asked-int64(time.Second) <= f.Captured && (f.Captured < m.asked || orUnanswered && f.Captured < m.answered)
		})
	}
	expectNone := func(place string, got *frameSet, isListener bool) {
		if leaked := quarantine.where(func(f taggedFrame) bool { return got.has(f) && !lastOnAir(f, isListener) }); len(leaked) > 0 {
			t.Errorf("%s has %d quarantined frames, such as %+v; the mutes were %v", place, len(leaked), leaked[0], mutings)
		}
	}
	maps.Copy(listeners, gone)
	for name, got := range listeners {
		expectNone(name, got, true)
	}
	inFeed := c.framesInFeed(id)
	expectNone("the feed", inFeed, false)
	for _, guest := range guests {
		frames := c.savedTrack(id, guest.who)
		inTrack := new(frameSet).addSaved(frames)
		partial := func(f track.Frame) bool { return f.Codec == media.H264 && !synthetic.IntactSavedShot(f.Data) }
		if both := quarantine.where(new(frameSet).addSaved(slices.DeleteFunc(frames, partial)).has); len(both) > 0 {
			t.Errorf("the track of speaker %d has %d quarantined frames whole, such as %+v", guest.who, len(both), both[0])
		}
		expectNone(fmt.Sprint("the track of speaker ", guest.who), inTrack, false)
		ofGuest := func(f taggedFrame) bool { return f.Source == speaker.Source(id, guest.who) && !lastOnAir(f, true) }
		kept, mixed, saved := len(quarantine.where(ofGuest)), len(inFeed.where(ofGuest)), len(inTrack.where(ofGuest))
		t.Logf("speaker %d has %d frames in the quarantine, %d in the feed and %d in their track", guest.who, kept, mixed, saved)
		if min(kept, mixed, saved) < 10 {
			t.Error("that is too few to judge by")
		}
	}
}

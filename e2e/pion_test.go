package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A stock PeerConnection, with pion's default codecs and interceptors, sits in a
// room with two synthetic speakers. Each must get the others' sound, and their
// pictures in a chain that can be decoded.
//
//e2e:quick
//e2e:shared 8
func TestPionTakesASeat(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	t.Run("as it comes", func(t *testing.T) { seatPion(t, c) })
	t.Run("with only the old SRTP", func(t *testing.T) { seatPion(t, c, dtls.SRTP_AES128_CM_HMAC_SHA1_80) })
}

func seatPion(t *testing.T, c *cell, profiles ...dtls.SRTPProtectionProfile) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	pool := must(speaker.NewPool(feed.Standard, 1))
	defer pool.Close()

	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Standard, Speakers: 4}).ID
	seat := func() api.Invitation {
		guest := must(c.operator.Invite(ctx, id))
		must(c.operator.As(guest.Token).Change(ctx, id, room.Join, guest.Speaker))
		return guest
	}
	ears := map[room.Speaker]*ear{}
	for range 2 {
		guest, e := seat(), newEar()
		ears[guest.Speaker] = e
		running.Go(func() {
			_ = pool.Speak(ctx, speaker.Config{
				Control: c.API, Token: guest.Token, Room: id, Speaker: guest.Speaker, Profile: feed.Standard, Talking: 1, Observer: e,
			})
		})
	}

	guest, pionEar := seat(), newEar()
	ears[guest.Speaker] = pionEar
	peer, tracks := newPeer(profiles)
	defer peer.Close()
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { pionEar.listen(id, track) })
	gathered := webrtc.GatheringCompletePromise(peer)
	if err := peer.SetLocalDescription(must(peer.CreateOffer(nil))); err != nil {
		t.Fatal(err)
	}
	<-gathered
	answer := must(c.operator.As(guest.Token).Offer(ctx, id, "", peer.LocalDescription().SDP))
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}); err != nil {
		t.Fatalf("pion refused the relay's answer: %v\n%s", err, answer.SDP)
	}
	running.Go(func() { broadcast(ctx, speaker.Source(id, guest.Speaker), tracks) })

	for listener, e := range ears {
		for source := range ears {
			if source != listener {
				eventually(t, "three seconds of every other speaker", func() bool {
					return e.count(source, media.Audio) >= 150 && e.count(source, media.Video) >= 45
				})
			}
		}
		if e.count(listener, media.Audio)+e.count(listener, media.Video) > 0 {
			t.Errorf("speaker %d was sent its own media", listener)
		}
	}
}

// newPeer returns a PeerConnection with the sections that docs/guides/speakers.md asks for.
func newPeer(profiles []dtls.SRTPProtectionProfile) (*webrtc.PeerConnection, [media.Kinds]*webrtc.TrackLocalStaticRTP) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true) // the cell is on loopback
	settings.SetSRTPProtectionProfiles(profiles...)
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	tracks := [...]*webrtc.TrackLocalStaticRTP{
		media.Audio: must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypePCMU}, "microphone", "pion")),
		media.Video: must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "camera", "pion")),
	}
	for _, track := range tracks {
		must(peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	}
	for range room.Slots {
		for _, track := range tracks {
			must(peer.AddTransceiverFromKind(track.Kind(), webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
		}
	}
	return peer, tracks
}

// broadcast writes synthetic media to pion's tracks, with numbers that soon wrap.
func broadcast(ctx context.Context, source uint32, tracks [media.Kinds]*webrtc.TrackLocalStaticRTP) {
	camera, microphone := synthetic.NewCamera(feed.Standard, source), synthetic.NewMicrophone(feed.Standard, source)
	pictures, sounds := time.Tick(time.Second/15), time.Tick(synthetic.PacketTime(feed.Standard))
	seqs := [media.Kinds]uint16{65536 - 150, 65536 - 100}
	write := func(kind media.Kind, rtpTime uint32, marker bool, payload []byte) {
		seqs[kind]++
		_ = tracks[kind].WriteRTP(&rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, SequenceNumber: seqs[kind], Timestamp: rtpTime - 300_000, Marker: marker,
		}})
	}
	for index := uint32(0); ; {
		select {
		case now := <-pictures:
			shot, payloads := camera.Capture(now.UnixNano())
			for i, payload := range payloads {
				write(media.Video, shot.Index*media.VideoClockRate/15, i == len(payloads)-1, payload)
			}
		case now := <-sounds:
			sound := microphone.Capture(nil, index, now.UnixNano())
			write(media.Audio, index*uint32(len(sound)), false, sound)
			index++
		case <-ctx.Done():
			return
		}
	}
}

// An ear counts the frames that one client could play, by speaker and kind.
type ear struct {
	speaker.Unobserved
	mu     sync.Mutex
	played map[speaker.Frame]int // with no Number
}

func newEar() *ear { return &ear{played: map[speaker.Frame]int{}} }

func (e *ear) Played(f speaker.Frame, _ time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.played[speaker.Frame{Speaker: f.Speaker, Kind: f.Kind}]++
}

func (e *ear) count(who room.Speaker, kind media.Kind) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.played[speaker.Frame{Speaker: who, Kind: kind}]
}

// listen plays one of pion's tracks until it ends.
func (e *ear) listen(id room.ID, track *webrtc.TrackRemote) {
	play := func(kind media.Kind, timestamp synthetic.FrameTag) {
		e.Played(speaker.Frame{Speaker: room.Speaker(timestamp.Source - speaker.Source(id, room.Nobody)), Kind: kind}, time.Now())
	}
	for last := (synthetic.Shot{}); ; {
		p, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			if timestamp, ok := synthetic.ReadSound(p.Payload); ok {
				play(media.Audio, timestamp)
			}
		} else if shot, ok := synthetic.ReadShot(p.Payload); ok && shot.Follows(last) {
			last = shot
			play(media.Video, shot.FrameTag)
		}
	}
}

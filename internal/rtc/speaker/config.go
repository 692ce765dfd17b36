// Package speaker is a synthetic speaker: a client that sends and receives
// synthetic media over the same encrypted WebRTC as a browser, and moves between
// a room's two relays on its own. docs/guides/speakers.md describes that wire.
// An edge uses one to send an RTMP encoder's real media (encoder.go).
//
// Thousands of speakers share a loop. Each connection has an address and port
// of its own, but no track has a goroutine or a timer.
package speaker

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Config describes one speaker. Its seat is taken, and given up, by the caller.
type Config struct {
	Control  []string // the control nodes' URLs
	Fallback []string // to ask if none of those answers
	Token    string
	Room     room.ID
	Speaker  room.Speaker
	Profile  feed.Profile

	// Site is where to connect. By default it is the one that answers first.
	Site string
	// Sites are the room's, if the application has passed them on. The probes and a far speaker's offer then wait for no signal.
	Sites []api.RelaySite
	// Talking is the share of the time in which the speaker sends audio.
	Talking float64
	// Seed fixes the talk spurts, and every wait that is drawn.
	Seed uint64
	// Stubborn makes the speaker go on sending when it is muted or kicked.
	Stubborn bool
	// Stock makes the speaker repair loss only as Chromium does, and change relay as our JavaScript client does.
	Stock bool
	// Traced has the Observer told of each frame that the link has delivered.
	Traced bool

	Encoder  *Encoder     // nil sends synthetic media
	Listener Listener     // with an Encoder; nil receives nothing
	HTTP     *http.Client // nil reaches Control over the Link
	Link     Link         // nil adds nothing to the real network
	Observer Observer     // may be nil
}

// A Link is an emulated network, and the clock of the device behind it.
type Link interface {
	// Paths returns the ways from the speaker and to it.
	Paths() (up, down Path)
	// NextRebind returns when, after t, the speaker's source ports change.
	NextRebind(t time.Time) (at time.Time, ok bool)
	Clock() (offset time.Duration, ppm float64)
	DialSignaling(ctx context.Context, network, address string) (net.Conn, error)
}

// A Router is a Link on which some relays are farther than others.
type Router interface {
	// PathsTo is used in place of Paths for all that passes between the speaker and an address.
	PathsTo(relay netip.Addr) (up, down Path)
}

// A Path is one direction of a Link.
type Path interface {
	// Pass decides a datagram's fate: it arrives n times, after these delays.
	Pass(now time.Time, size int) (delays [2]time.Duration, n int)
}

// A Frame names one video frame, or one packet of audio, by the Index of its frame tag.
// Audio is numbered by time, so a silence leaves a gap in the numbers.
type Frame struct {
	Speaker room.Speaker
	Kind    rtc.Kind
	Number  uint32
}

// An Observer is told what one speaker does and gets. The calls come from the
// speaker's loop, one at a time, and must be quick; none comes after Speak has
// returned. Times are the process's, never the speaker's own wrong clock.
type Observer interface {
	// Sent is called for every frame from the first connection on, whether or not
	// a relay still listens. None is skipped: a late loop shows in at less captured.
	Sent(f Frame, captured, at time.Time)
	// Delivered is called, for a speaker that is Traced, within a second after the link has passed all that was first sent of a frame
	// on to a relay. The connection was offered at the first of the times, and the frame was passed on at the second.
	Delivered(f Frame, relay string, offered, at time.Time)
	// Played is called once for each frame of another speaker, when it is whole
	// and decodable. Repair can put frames out of order.
	Played(f Frame, at time.Time)
	// Discarded is called instead of Played once signaling has said that the
	// frame's speaker is muted or gone.
	Discarded(f Frame, relay string, at time.Time)
	// Undecodable reports a video frame that is whole, while the one before it is missing. It may yet be Played.
	Undecodable(f Frame, at time.Time)
	// Told is called for every signal, in order.
	Told(s api.Signal, at time.Time)
	// Requested is called for every HTTP request to the control node at host.
	Requested(host string, at time.Time)
	// Followed is called when the control node at host has opened the stream of signals.
	Followed(host string, at time.Time)
	// AskedForKeyframe is called for every keyframe request that arrives. Up to three
	// copies of one FIR, within 2 RTT of the first, are one request.
	AskedForKeyframe(at time.Time)
	// Moved is called when the speaker starts to send to a relay, the first too.
	Moved(relay string, at time.Time)
	// Rebound is called when the speaker's source ports have changed.
	Rebound(at time.Time)
	// Counted is called every second, and last of all, with the traffic since the last call.
	Counted(up, down Traffic, at time.Time)
}

// Traffic counts RTP payloads: those sent, before the link loses any, or those
// that arrived.
type Traffic struct {
	// Packets and Media are the packets, and their bytes, that were sent for the first time.
	Packets, Media int
	// Repair is the bytes of retransmissions, duplicates, FEC and RED.
	Repair  int
	Padding int
}

// perfect is the Link that adds nothing.
type perfect struct{}

func (p perfect) Paths() (up, down Path)                        { return p, p }
func (perfect) Pass(time.Time, int) (d [2]time.Duration, n int) { return d, 1 }
func (perfect) NextRebind(t time.Time) (time.Time, bool)        { return t, false }
func (perfect) Clock() (time.Duration, float64)                 { return 0, 0 }

func (perfect) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// Unobserved is the Observer that ignores everything. Embed it to observe a part.
type Unobserved struct{}

//revive:disable:exported The methods are Observer's.

func (Unobserved) Sent(Frame, time.Time, time.Time)            {}
func (Unobserved) Delivered(_ Frame, _ string, _, _ time.Time) {}
func (Unobserved) Played(Frame, time.Time)                     {}
func (Unobserved) Undecodable(Frame, time.Time)                {}
func (Unobserved) Discarded(Frame, string, time.Time)          {}
func (Unobserved) Told(api.Signal, time.Time)                  {}
func (Unobserved) Requested(string, time.Time)                 {}
func (Unobserved) Followed(string, time.Time)                  {}
func (Unobserved) AskedForKeyframe(time.Time)                  {}
func (Unobserved) Moved(string, time.Time)                     {}
func (Unobserved) Rebound(time.Time)                           {}
func (Unobserved) Counted(Traffic, Traffic, time.Time)         {}

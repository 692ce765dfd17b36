// Package speaker takes a seat in a real room, sends Opus and H.264, and receives the other speakers' media.
//
// A speaker stays connected to both of its room's relays, and moves to the other after 300 ms of silence. It encodes
// and decodes nothing, does not adapt its bit rate, and needs UDP to the relays.
package speaker

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	core "kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// Config says who joins, and how.
type Config struct {
	// Control has the URLs of one or more control nodes.
	Control []string
	// Fallback may have the room's Fallback, which is asked if none in Control answers. Any answer also tells the speaker of those.
	Fallback []string
	// Token is a host's or a guest's, and names the room.
	Token string
	// Name is what to call the speaker, unless the token's user has one.
	Name string
	// Site is where to connect, in a cell that has relays in several regions. By default it is the nearest.
	Site string
	// Listen has the others' media come on [Speaker.Frames].
	Listen bool
	// Epoch is the instant from which the times of capture count: a frame was captured at Epoch.Add(captured). With it the relays
	// know each frame's age, however late it is written, and the speaker is heard and seen at once after an unmute.
	// Without it, the second after an unmute is withheld, since it may be from under the mute.
	Epoch time.Time
	// PromptAudio promises that audio is written as it is captured. It spares the audio that second if there is no Epoch.
	PromptAudio bool
	// HTTP, if set, reaches the control nodes. It must have no timeout.
	HTTP *http.Client
}

const (
	// queued is how many frames may wait in each direction: about two seconds of a full room.
	queued = 1024
)

// ErrLeft is the [Speaker.Err] after [Speaker.Leave].
var ErrLeft = errors.New("speaker: has left the room")

// A Speaker has a seat. It is safe for concurrent use.
type Speaker struct {
	holder   kiteline.Holder
	client   string
	control  atomic.Pointer[api.Client] // with the latest token
	samples  chan core.Sample
	frames   chan Frame
	keyframe atomic.Bool

	seated context.Context
	unseat context.CancelCauseFunc
	done   chan struct{}
}

// Join takes a seat, in place of any other client with the same token, and returns once a relay is connected. The ctx bounds only that.
// If it ends first, the other client stays on air. A microphone or a camera that the other client had turned off is turned on.
func Join(ctx context.Context, config Config) (*Speaker, error) {
	urls, err := api.ControlURLs(config.Control)
	if err != nil {
		return nil, err
	}
	var fallback []string
	if len(config.Fallback) > 0 {
		if fallback, err = api.ControlURLs(config.Fallback); err != nil {
			return nil, err
		}
	}
	holder := token.HolderOf(config.Token)
	if holder.Role != token.Host && holder.Role != token.Guest {
		return nil, api.Refusal(api.Unauthorized, "a speaker needs the token of a room's host or of a guest")
	}
	s := &Speaker{
		holder: holder, client: rand.Text(), done: make(chan struct{}),
		samples: make(chan core.Sample, queued), frames: make(chan Frame, queued),
	}
	s.control.Store(api.NewClient(urls, config.Token, config.HTTP).WithFallback(fallback))
	pool, err := core.NewPool(feed.Thin, 1)
	if err != nil {
		return nil, err
	}
	joined, earlier, err := s.join(ctx, config.Name)
	if err != nil {
		if pool.Close(); api.CodeOf(err) == api.Unavailable { // The join may have happened.
			s.withdraw(ctx)
		}
		return nil, err
	}

	news := &observer{speaker: s, joined: joined, connected: make(chan struct{})}
	inner := core.Config{
		Control: urls, Fallback: fallback, Token: config.Token, HTTP: config.HTTP, Room: holder.Room, Speaker: holder.Speaker, Profile: feed.Thin,
		Encoder: &core.Encoder{
			Client: s.client, Seated: time.Now(), Delay: api.DefaultEncoding, PromptAudio: config.PromptAudio, Samples: s.samples,
			Epoch: config.Epoch,
		},
		Seed: mathrand.Uint64(), Observer: news, Site: config.Site,
	}
	if config.Listen {
		inner.Listener = s.hear
	}
	s.seated, s.unseat = context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		s.unseat(pool.Speak(s.seated, inner))
		pool.Close()
		close(s.frames)
		close(s.done)
	}()
	select {
	case <-news.connected:
		return s.takeOver(ctx, earlier, config.Name)
	case <-s.done:
		s.withdraw(ctx)
		return nil, s.Err()
	case <-ctx.Done():
		s.unseat(ErrLeft)
		if earlier != nil {
			s.withdraw(ctx)
		} else {
			go s.Leave(context.WithoutCancel(ctx)) //nolint:errcheck // The seat's timeout frees it otherwise.
		}
		return nil, fmt.Errorf("speaker: reach a relay over UDP: %w", ctx.Err())
	}
}

// withdraw takes back, in the background, a join that has led to no connection. An earlier client keeps the seat.
func (s *Speaker) withdraw(ctx context.Context) {
	leave := kiteline.SeatChange{Op: kiteline.Leave, Unconnected: true}
	go s.change(context.WithoutCancel(ctx), leave) //nolint:errcheck // The join lapses otherwise.
}

// join returns a version of the room at which the speaker had a seat. If they had it already, it returns that seat too.
func (s *Speaker) join(ctx context.Context, name string) (version uint64, earlier *room.Seat, _ error) {
	event, err := s.change(ctx, kiteline.SeatChange{Op: kiteline.Join, Name: name})
	if api.CodeOf(err) != api.Seated {
		return event.Version, nil, err
	}
	r, err := s.control.Load().Room(ctx, s.holder.Room)
	earlier = new(room.Seat)
	if i := r.State.Find(s.holder.Speaker); i >= 0 {
		*earlier = r.State.Seat[i]
	}
	return r.State.Version, earlier, err
}

// takeOver ends a Join that has connected. It turns on the devices that an earlier client in the seat has left off, since
// relays would withhold our video, and gives the seat our name. That client is gone by now, so the end of ctx only ends the wait.
func (s *Speaker) takeOver(ctx context.Context, earlier *room.Seat, name string) (*Speaker, error) {
	if earlier == nil {
		return s, nil
	}
	done := make(chan error, 1)
	go func() {
		var err error
		for _, op := range earlier.Undo() {
			if _, err = s.change(s.seated, kiteline.SeatChange{Op: op}); err != nil {
				err = fmt.Errorf("speaker: turn on what an earlier client left off: %w", err)
				s.unseat(err)
				break
			}
		}
		if err == nil && name != "" && name != earlier.Name {
			_, _ = s.change(s.seated, kiteline.SeatChange{Op: room.Rename, Name: name}) // The token's user may have a name that stays.
		}
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
	}
	return s, nil
}

func (s *Speaker) change(ctx context.Context, change kiteline.SeatChange) (kiteline.Event, error) {
	change.Client = s.client
	return s.control.Load().ChangeSeat(ctx, s.holder.Room, change)
}

// WriteAudio sends one packet of Opus, of 10 ms or more. Write each when it is due, as a microphone would.
// The time of its capture counts from Config.Epoch, or else from any moment that is the same for all audio and video.
func (s *Speaker) WriteAudio(opus []byte, captured time.Duration) error {
	if len(opus) == 0 || len(opus) > rtc.MaxPayload {
		return fmt.Errorf("speaker: a packet of Opus has 1 to %d bytes, not %d", rtc.MaxPayload, len(opus))
	}
	return s.send(rtc.Audio, [][]byte{bytes.Clone(opus)}, captured)
}

// WriteVideo is WriteAudio for one frame of H.264, in Annex B and with no B-frames. A keyframe must have its SPS and PPS.
func (s *Speaker) WriteVideo(frame []byte, captured time.Duration) error {
	payloads := avc.Payloads(avc.SplitAnnexB(frame), rtc.MaxPayload)
	if annexB := bytes.HasPrefix(frame, []byte{0, 0, 1}) || bytes.HasPrefix(frame, []byte{0, 0, 0, 1}); !annexB || len(payloads) == 0 {
		return errors.New("speaker: a frame of H.264 begins with a start code, and has a picture")
	}
	return s.send(rtc.Video, payloads, captured)
}

func (s *Speaker) send(kind rtc.Kind, payloads [][]byte, captured time.Duration) error {
	select {
	case s.samples <- core.Sample{Kind: kind, DTS: captured, PTS: captured, Payloads: payloads}:
	case <-s.seated.Done():
	}
	return s.Err()
}

// KeyframeWanted reports whether anyone has needed a keyframe since the last call, as after a move to the other relay.
// Ask before you encode each frame. Video that cannot heed that should have a keyframe every second.
func (s *Speaker) KeyframeWanted() bool { return s.keyframe.Swap(false) }

// Token returns the speaker's latest token. Signaling renews it, and replaces one that a host made when that host hands the room over.
// So call the API with this one, and keep it to come back with.
func (s *Speaker) Token() string { return s.control.Load().Bearer() }

// Done is closed when the speaker has stopped.
func (s *Speaker) Done() <-chan struct{} { return s.done }

// Err is nil while the speaker has its seat. Then it is [ErrLeft], or a *kiteline.Error: Ended with the room, NotInvited
// after a kick or a ban, Seated if another client has taken over, and NotSeated if the seat was freed.
func (s *Speaker) Err() error { return context.Cause(s.seated) }

// Leave stops the speaker, and gives up its seat if it still has that. If another client has joined with
// the same token and is still connecting, Leave waits for up to 20 s to see whether that one takes the seat.
func (s *Speaker) Leave(ctx context.Context) error {
	s.unseat(ErrLeft)
	<-s.done
	switch _, err := s.change(ctx, kiteline.SeatChange{Op: kiteline.Leave}); api.CodeOf(err) {
	case api.NotSeated, api.NotInvited, api.Banned, api.Ended:
		return nil
	default:
		return err
	}
}

// An observer passes on what happens on the speaker's loop.
type observer struct {
	core.Unobserved
	speaker   *Speaker
	joined    uint64 // A control node that lags may tell of the seats from before this version.
	connected chan struct{}
	moved     bool
}

func (o *observer) AskedForKeyframe(time.Time) { o.speaker.keyframe.Store(true) }

func (o *observer) Moved(string, time.Time) {
	if o.speaker.keyframe.Store(true); !o.moved {
		o.moved = true
		close(o.connected)
	}
}

func (o *observer) Told(signal api.Signal, _ time.Time) {
	s, e := o.speaker, signal.Event
	own := func(op kiteline.Op) bool { return e != nil && e.Op == op && e.Speaker == s.holder.Speaker }
	switch {
	case signal.Token != "":
		s.control.Store(s.control.Load().As(signal.Token))
	case e != nil && e.Op == kiteline.End, signal.Seats != nil && signal.Seats.Ended:
		s.unseat(api.Refusal(api.Ended, "room %s has ended", s.holder.Room))
	case own(kiteline.Kick):
		s.unseat(api.Refusal(api.NotInvited, "the speaker was removed from room %s", s.holder.Room))
	case own(kiteline.Leave) && e.Version > o.joined,
		signal.Seats != nil && signal.Seats.Version > o.joined && signal.Seats.Find(s.holder.Speaker) < 0:
		s.unseat(api.Refusal(api.NotSeated, "the speaker's seat in room %s was freed; join again", s.holder.Room))
	}
}

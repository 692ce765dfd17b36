package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// queuedSamples bounds those that await the speaker's next turn. When it is full, the encoder's connection is not read.
const queuedSamples = 32

const (
	// Behind a pacer that holds samples for maxPingedHold, a ping is too slow to rule out a queue.
	maxPingedHold = 400 * time.Millisecond
	// lastSampleTime is for how long the speaker outlives the stream or the seat, to send the last samples.
	lastSampleTime = 100 * time.Millisecond
)

// Each of these is told to the encoder, so none names a node or an address.
var (
	errReplaced = errors.New("another encoder or browser has taken this seat, so this stream is not used; restart it to take the seat back")
	errUnseated = errors.New("this speaker has been taken out of their seat")
	errNoSeat   = errors.New("the room could not be reached; connect again")
	errFault    = errors.New("this server has failed to read the stream; connect again")
	errNoCodec  = errors.New("this server cannot run its codec; its log says why")

	errFormerHosts = api.Refusal(api.Forbidden, "this stream key was made by a former host; ask the room's host for a new one")
)

// A session is one connection that has shown a good key.
type session struct {
	server *Server
	conn   *rtmp.Conn
	key    token.StreamKey
	client string // by which control and the relays tell it from the seat's other clients
	joined uint64 // a version of the room at which it had the seat
	token  string
	api    *api.Client

	// connected ends when the connection is to be closed, and seated as soon as the seat is no longer this session's.
	connected, seated context.Context
	hangUp, unseat    context.CancelCauseFunc
	packets           chan rtmp.Packet // It is nil until the encoder is admitted, and closed after its last packet.
	readErr           error            // why it was closed
	held              atomic.Int64     // the pacer's limit
}

func newSession(ctx context.Context, server *Server, conn *rtmp.Conn, key token.StreamKey) *session {
	s := &session{server: server, conn: conn, key: key, client: api.EncoderClient + rand.Text()}
	s.connected, s.hangUp = context.WithCancelCause(ctx)
	s.seated, s.unseat = context.WithCancelCause(s.connected)
	return s
}

func (s *session) seat() seatID { return seatID{s.key.Room, s.key.Speaker} }

func (s *session) run() {
	err := s.speak()
	if errors.Is(err, errReplaced) && s.packets != nil {
		err = s.discard()
	}
	if errors.Is(err, context.Canceled) {
		err = errStopping
	}
	slog.Info("an encoder's stream has ended", "room", s.key.Room, "speaker", s.key.Speaker, "why", err)
	if setting, ok := errors.AsType[*badSetting](err); ok {
		s.server.complain(s, setting)
	}
	s.hangUp(err)
	unpublished := errors.Is(err, rtmp.ErrUnpublished)
	if unpublished {
		s.conn.Close()
	} else {
		s.conn.Refuse(err.Error())
	}
	// One whose connection broke keeps its seat, as any speaker does for a while.
	if unpublished || errors.Is(err, errFormerHosts) && s.token != "" {
		ctx, cancel := context.WithTimeout(context.Background(), rtmp.Timeout)
		defer cancel()
		_ = s.change(ctx, room.Leave, "") // It is refused if a later client has the seat. If it fails, the seat times out.
	}
}

func (s *session) change(ctx context.Context, op room.Op, name string) error {
	_, err := s.api.ChangeSeat(ctx, s.key.Room, api.SeatChange{Op: op, Name: name, Client: s.client})
	return err
}

// authorize gets the speaker's token, with the powers that the stream key's maker has now.
func (s *session) authorize(ctx context.Context) error {
	maker, keys := token.Holder{Role: token.Operator, Speaker: room.Host}, token.NewKey(s.server.Secret)
	if s.key.Maker != room.Nobody {
		maker = token.Speaker(s.key.Room, s.key.Maker)
	}
	maker.Edge = true
	s.api = api.NewClient(s.server.Control, keys.Sign(maker, s.server.Now().Add(time.Minute).UTC()), s.server.HTTP)
	made, err := s.api.Token(ctx, s.key.Room, s.key.Speaker)
	if api.CodeOf(err) == api.Forbidden {
		return errFormerHosts
	} else if err != nil {
		return err
	}
	own := token.HolderOf(made.Token)
	own.Maker = room.Nobody // The listener ends the stream at a hand-over, and the seat must then still be freed.
	s.token = keys.Sign(own, token.Expiry(made.Token))
	s.api = s.api.As(s.token)
	return nil
}

// join takes the seat, or takes it over. It returns the devices as an earlier client has left them.
func (s *session) join(ctx context.Context) (left room.Devices, _ error) {
	err := s.authorize(ctx)
	if err == nil {
		err = s.change(ctx, room.Join, s.key.Name)
	}
	if err != nil && api.CodeOf(err) != api.Seated {
		return left, err
	}
	r, err := s.api.Room(ctx, s.key.Room)
	if i := r.State.Find(s.key.Speaker); i >= 0 {
		left = r.State.Seat[i].Devices
	}
	if s.joined = r.State.Version; err == nil && s.outlastsMaker(r.State.HostNow()) {
		err = errFormerHosts
	}
	return left, err
}

// outlastsMaker reports whether a host has made the stream key for another speaker, and the room now has another host.
func (s *session) outlastsMaker(host room.Speaker) bool {
	return s.key.Maker != room.Nobody && s.key.Maker != host
}

// refusal returns what an encoder is told of the API's error.
func (s *session) refusal(err error) error {
	known := map[api.Code]error{
		api.Ended: room.ErrEnded, api.NotFound: room.ErrEnded, api.Full: room.ErrFull, api.NotInvited: room.ErrNotInvited,
		api.Banned: room.ErrBanned, api.Seated: errReplaced, api.Forbidden: err,
	}
	if known[api.CodeOf(err)] == nil && s.seated.Err() == nil {
		slog.Warn("cannot seat an encoder", "room", s.key.Room, "speaker", s.key.Speaker, "err", err)
	}
	return cmp.Or(known[api.CodeOf(err)], context.Cause(s.seated), errNoSeat)
}

// speak passes the stream on for as long as the session has the seat, and returns why it no longer has.
func (s *session) speak() error {
	var args []string
	if s.server.NoCodecSandbox {
		args = append(args, job.NoSandbox)
	}
	codec, err := real.NewTranscoder(s.server.Codec, args...)
	if err != nil {
		slog.Warn("cannot start an encoder's codec", "err", err)
		return errNoCodec
	}
	defer codec.Close()
	starting, cancel := context.WithTimeoutCause(s.seated, rtmp.Timeout, errNoSeat)
	defer cancel()
	left, err := s.join(starting)
	if err != nil {
		return s.refusal(err)
	}
	pool, err := speaker.NewPool(feed.Thin, 1) // That profile's loop wakes least often, every 4 ms.
	if err != nil {
		return s.refusal(err)
	}
	defer pool.Close()

	samples, signals := make(chan speaker.Sample, queuedSamples), newListener(s)
	encoder := &speaker.Encoder{Client: s.client, Seated: time.Now(), Delay: s.key.Encoding, Samples: samples, Counted: true}
	var speaking sync.WaitGroup
	defer speaking.Wait()
	defer s.unseat(nil)
	forwarded := make(chan struct{})
	defer close(forwarded)
	encoder.Finish = func(err error) {
		s.unseat(s.refusal(err))
		<-forwarded
	}
	speaking.Go(func() {
		_ = pool.Speak(s.seated, speaker.Config{ // Finish gets the error.
			Control: s.server.Control, HTTP: s.server.HTTP, Token: s.token, Room: s.key.Room, Speaker: s.key.Speaker, Profile: feed.Thin,
			Encoder: encoder, Observer: signals,
		})
	})
	// The encoder starts only now, since its next keyframe may be seconds after its first.
	select {
	case <-signals.connected:
	case <-starting.Done():
		return context.Cause(starting)
	}
	// An encoder says nothing of its devices. Until now, they would have been those of the earlier client, which may send all the while.
	for _, op := range left.Undo() {
		if err := s.change(starting, op, ""); err != nil {
			return s.refusal(err)
		}
	}
	s.server.supersede(s)
	if err := s.conn.Admit(); err != nil {
		return err
	}
	slog.Info("an encoder has its seat", "room", s.key.Room, "speaker", s.key.Speaker)
	s.packets = make(chan rtmp.Packet)
	go s.read(encoder)
	return s.forward(newConverter(codec.Transcode), samples, signals)
}

func (s *session) read(encoder *speaker.Encoder) {
	defer connlimit.Contain(func() { s.hangUp(errFault) })
	for {
		// An encoder that closes its socket with a ping unread resets the connection, so it gets none without need.
		if encoder.WantsRoundTrip() && time.Duration(s.held.Load()) < maxPingedHold {
			s.conn.Ping()
		}
		p, err := s.conn.Read()
		if err != nil {
			s.readErr = settingBehind(err)
			close(s.packets)
			return
		}
		select {
		case s.packets <- p:
		case <-s.connected.Done():
			return
		}
	}
}

// forward passes the packets on to the speaker. At the stream's end it first plays out those that it has.
// At the seat's end it sends them at once, and the relay saves those that prove to be from before.
func (s *session) forward(c *converter, samples chan<- speaker.Sample, signals *listener) error {
	sending, stop := context.WithCancel(context.WithoutCancel(s.seated))
	defer stop()
	defer context.AfterFunc(s.seated, func() { time.AfterFunc(lastSampleTime, stop) })()
	send := func(sample speaker.Sample) {
		select {
		case samples <- sample:
		case <-sending.Done():
		}
	}
	var pace pacer
	add := func(converted []speaker.Sample, roundTrip time.Duration) {
		for _, sample := range converted {
			sample.RoundTrip = roundTrip
			pace.add(time.Now(), sample)
		}
	}
	var roundTrip time.Duration // It waits for a message that completes a sample.
	for packets := s.packets; ; pace.release(time.Now(), send) {
		var due <-chan time.Time
		if next, waiting := pace.next(); waiting {
			due = time.After(time.Until(next.due))
		} else if packets == nil {
			clock.Sleep(s.seated, lastSampleTime)
			return s.readErr
		}
		select {
		case <-s.seated.Done():
			add(c.flush(), 0)
			pace.flush(send)
			<-sending.Done()
			return context.Cause(s.seated)
		case <-due:
		case <-signals.offAir:
			pace.flush(send)
		case warning := <-signals.warnings:
			_ = s.conn.Warn(warning) // If the connection has gone, its reader says so.
		case p, open := <-packets:
			if !open {
				packets = nil
				add(c.flush(), 0)
				continue
			}
			converted, err := c.convert(time.Now(), p)
			if err != nil {
				return err
			}
			if roundTrip = max(roundTrip, p.RoundTrip); len(converted) > 0 {
				add(converted, roundTrip)
				roundTrip = 0
			}
			s.held.Store(int64(pace.limit))
		}
	}
}

// discard keeps the connection of an encoder that has been replaced. If it were closed, the encoder would reconnect and take the seat back.
func (s *session) discard() error {
	slog.Info("an encoder has been replaced", "room", s.key.Room, "speaker", s.key.Speaker)
	_ = s.conn.Warn(errReplaced.Error()) // If the connection has gone, its reader says so.
	go func() {
		_ = s.api.Follow(s.connected, s.key.Room, func(api.Signal) {}) // It ends with the room, or with the speaker's invitation.
		s.hangUp(errReplaced)
	}()
	for {
		select {
		case _, open := <-s.packets:
			if !open {
				return s.readErr
			}
		case <-s.connected.Done():
			return context.Cause(s.connected)
		}
	}
}

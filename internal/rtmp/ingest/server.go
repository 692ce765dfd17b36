// Package ingest seats encoders that speak RTMP. It runs in every edge (docs/guides/rtmp.md).
//
// For each encoder it acts as an ordinary client of the cell: it joins through the API, and sends WebRTC to the room's relays.
// So kicks, mutes and the move to a standby need nothing of their own. H.264 is passed on as it is, and a
// sandboxed codec turns AAC into Opus.
package ingest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/token"
)

// Config holds an edge's flags for encoders.
type Config struct {
	RTMPPort    uint16 `name:"rtmp-port" group:"RTMP" placeholder:"PORT" help:"The TCP port for encoders, which speaks RTMPS if the node has a certificate. By default, P+2."`
	RTMPURL     string `name:"rtmp-url" group:"RTMP" placeholder:"URL" help:"Where encoders reach that port, as in rtmps://in.example.com/live, if that is not at the node's own address. Edges may share one."`
	MaxEncoders int    `group:"RTMP" default:"16" placeholder:"N" help:"The most encoders that this edge takes (${default}). Each needs about 0.07 cores. With 0 it opens no port for them."`
	// NoCodecSandbox lets encoders in where there is no seccomp, and gains nothing else. It is off because an exploit of the AAC decoder
	// could then read the cell's secret. Turn it on only for speakers whom you trust. See journal/codec-sandbox.md.
	NoCodecSandbox bool `group:"RTMP" help:"Run the audio codec without its sandbox, where there is none, as on macOS. Only for speakers whom you trust."`
}

const (
	// maxStrangers bounds the connections that have shown no good key. One more evicts the oldest of the busiest address.
	maxStrangers = 256
	// perSeat bounds one seat's connections: the latest, and those that it has replaced, which have no codec and may be broken.
	// One more is refused. If a replaced encoder were evicted for it, that would connect again and take the seat.
	perSeat = 5
	// A seat may connect startBurst times at once, and then once in startInterval. Each start costs a process and two handshakes.
	startBurst, startInterval = 5, 2 * time.Second
	// complaintLife is how long a room shows why its encoder was refused.
	complaintLife = 30 * time.Second
)

var (
	errFull     = errors.New("this server has as many encoders as it takes; try another of the stream key's urls")
	errTooOften = errors.New("this stream key has connected too often; wait a few seconds")
	errStopping = errors.New("this server is stopping; connect again, or to another of the stream key's urls")
	errCrowded  = errors.New("too many encoders are connected for this seat; stop the others, and connect again")
)

// A Server takes one edge's encoders.
type Server struct {
	Config
	Secret mesh.Secret
	// Control has the URLs at which HTTP reaches the cell's API.
	Control []string
	HTTP    *http.Client
	// Codec is the path of kitecodec.
	Codec   string
	Now     func() clock.Time
	Metrics prometheus.Registerer

	mu       sync.Mutex
	seats    map[seatID]*seat
	sessions int
}

type seatID struct {
	room    room.ID
	speaker room.Speaker
}

// A seat is what the edge remembers of one speaker's encoders.
type seat struct {
	sessions []*session // oldest first
	// paidUntil is when the seat's starts would be over, at one in each startInterval.
	paidUntil    time.Time
	complaint    *badSetting
	complainedAt time.Time
}

func (s *seat) complains() bool {
	return s.complaint != nil && time.Since(s.complainedAt) < complaintLife
}

// Serve takes encoders until ctx ends. It then closes l and every connection, and the encoders keep their seats.
// If l is closed before that, it returns once its encoders have gone.
func (s *Server) Serve(ctx context.Context, l net.Listener) {
	metrics := promauto.With(s.Metrics)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kiteline_encoders", Help: "RTMP encoders that are connected."}, func() float64 {
		return float64(s.Encoders())
	})
	refused := metrics.NewCounter(prometheus.CounterOpts{
		Name: "kiteline_encoders_refused_total", Help: "RTMP connections that had no good stream key, or came past a limit.",
	})
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, func() { l.Close() })
	strangers := connlimit.NewPool(maxStrangers)
	for ctx.Err() == nil {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			clock.Sleep(ctx, 100*time.Millisecond) // The process may be out of files.
			continue
		}
		running.Go(func() {
			if !s.serve(ctx, conn, strangers) {
				refused.Inc()
			}
		})
	}
}

// Encoders returns how many are connected.
func (s *Server) Encoders() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions
}

// serve reports whether the connection had a session. Any stranger can make one fail before that, so that is not logged.
func (s *Server) serve(ctx context.Context, raw net.Conn, strangers *connlimit.Pool) bool {
	hangUp := func() { _ = raw.SetDeadline(time.Now()); go raw.Close() } // TLS would wait to say goodbye.
	defer hangUp()
	defer connlimit.Contain(hangUp)
	stranger, known := strangers.Admit(connlimit.SlotOf(raw).Source(), hangUp), context.AfterFunc(ctx, hangUp)
	defer stranger.Release()
	conn, text, err := rtmp.Accept(raw)
	if known(); err != nil {
		return false
	}
	key, err := token.CheckStreamKey(s.Secret, text, s.Now().UTC())
	if err != nil {
		conn.Refuse(err.Error())
		return false
	}
	session := newSession(ctx, s, conn, key)
	defer session.hangUp(nil)
	if err := s.enter(session); err != nil {
		conn.Refuse(err.Error())
		return false
	}
	defer s.exit(session)
	stranger.Release()
	connlimit.SlotOf(raw).Release() // No flood of viewers evicts it.
	session.run()
	return true
}

func (s *Server) enter(added *session) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seats == nil {
		s.seats = map[seatID]*seat{}
	}
	if s.seats[added.seat()] == nil {
		s.seats[added.seat()] = new(seat)
	}
	seat := s.seats[added.seat()]
	owed := max(0, time.Until(seat.paidUntil)) + startInterval
	switch {
	case owed > startBurst*startInterval:
		return errTooOften
	case len(seat.sessions) == 0 && s.seatsInUse() >= s.MaxEncoders:
		return errFull
	case len(seat.sessions) >= perSeat:
		return errCrowded
	}
	s.sessions, seat.sessions, seat.paidUntil, seat.complaint = s.sessions+1, append(seat.sessions, added), time.Now().Add(owed), nil
	return nil
}

// seatsInUse counts a seat once however many connections it has, so that no key can fill an edge.
func (s *Server) seatsInUse() (n int) {
	for _, seat := range s.seats {
		n += min(1, len(seat.sessions))
	}
	return n
}

// supersede tells the sessions that came before one that it has their seat.
func (s *Server) supersede(later *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sessions := s.seats[later.seat()].sessions
	for _, earlier := range sessions[:slices.Index(sessions, later)] {
		earlier.unseat(errReplaced)
	}
}

func (s *Server) exit(ended *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seat := s.seats[ended.seat()]
	s.sessions, seat.sessions = s.sessions-1, slices.DeleteFunc(seat.sessions, func(each *session) bool { return each == ended })
}

func (s *Server) complain(of *session, why *badSetting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seat := s.seats[of.seat()]
	seat.complaint, seat.complainedAt = why, time.Now()
}

// Problems returns the settings for which encoders were lately refused. It also forgets idle seats, so it must be called now and then.
func (s *Server) Problems() (rooms []problem.InRoom) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, seat := range s.seats {
		if why := seat.complaint; seat.complains() {
			p := problem.Problem{Speaker: id.speaker, Media: why.media, Reason: why.reason, Message: why.Error()}
			rooms = append(rooms, problem.InRoom{Room: id.room, Problems: []problem.Problem{p}})
		} else if len(seat.sessions) == 0 && time.Now().After(seat.paidUntil) {
			delete(s.seats, id)
		}
	}
	return rooms
}

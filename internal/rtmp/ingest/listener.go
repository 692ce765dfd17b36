package ingest

import (
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// queuedWarnings bounds those that await the encoder. Further ones are dropped; the room's state has them all.
const queuedWarnings = 8

// A listener acts on the room's signals for an encoder, which cannot hear them. It is called from the speaker's loop.
type listener struct {
	speaker.Unobserved
	session   *session
	connected chan struct{} // It is closed once a relay takes the media.
	once      sync.Once
	warnings  chan string
	offAir    chan struct{} // It gets a value when the speaker is muted or sent backstage.
	problems  []problem.Problem
}

func newListener(s *session) *listener {
	return &listener{
		session: s, connected: make(chan struct{}), warnings: make(chan string, queuedWarnings), offAir: make(chan struct{}, 1),
	}
}

func (l *listener) Moved(string, time.Time) { l.once.Do(func() { close(l.connected) }) }

func (l *listener) Told(signal api.Signal, _ time.Time) {
	s, who := l.session, l.session.key.Speaker
	switch e := signal.Event; {
	case signal.Seats != nil:
		l.checkSeat(signal.Seats)
	case signal.Presence != nil:
		l.warnOf(signal.Presence.Problems)
	case e == nil || e.Version <= s.joined:
	case takesOffAir(e.Op) && e.Speaker == who && len(l.offAir) == 0:
		l.offAir <- struct{}{}
	case e.Op == room.HandOver && s.outlastsMaker(e.Speaker):
		s.unseat(errFormerHosts)
	case e.Op == room.End:
		s.unseat(room.ErrEnded)
	case e.Op == room.Kick && e.Speaker == who:
		s.unseat(room.ErrNotInvited)
	case e.Op != room.Leave || e.Speaker != who:
	case e.By == who && !e.Operator && e.Reason == "":
		s.unseat(errReplaced) // Another of the speaker's clients has had the seat, though no relay has yet told us.
	default:
		s.unseat(errUnseated)
	}
}

// takesOffAir reports whether a change ends a seated speaker's sound or picture. The rest of a burst is then sent at once,
// which shows the relay that it was captured before.
func takesOffAir(op room.Op) bool {
	return op == room.Mute || op == room.Backstage || op == room.VideoOff || op == room.MuteVideo
}

// checkSeat ends a session whose seat was freed, or whose key's maker has handed over, while signaling was down.
func (l *listener) checkSeat(seats *room.Seats) {
	switch s := l.session; {
	case seats.Version < s.joined:
	case seats.Find(s.key.Speaker) < 0:
		s.unseat(errUnseated)
	case s.outlastsMaker(seats.HostNow()):
		s.unseat(errFormerHosts)
	}
}

func (l *listener) warnOf(problems []problem.Problem) {
	for _, p := range problems {
		if p.Speaker == l.session.key.Speaker && !slices.Contains(l.problems, p) && len(l.warnings) < queuedWarnings {
			l.warnings <- p.Message
		}
	}
	l.problems = problems
}

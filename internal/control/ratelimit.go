package control

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/token"
)

type rateLimit struct {
	perSecond rate.Limit
	burst     int
}

// rateLimits bound the requests that one node takes from one client.
// The operator is limited by admission and the batcher's queue.
var rateLimits = map[token.Role]rateLimit{
	token.Audience: {0.5, 10},
	token.Guest:    {1, 30},
	token.Host:     {4, 100},
}

// crowdLimit bounds each of a room's crowds together.
var crowdLimit = rateLimit{10, 100}

// messageLimit bounds the timed messages that one node takes from a room's host, and those from the operator for one room.
// It is above their budgets, and keeps a flood out of the batcher's queue, where the changes that run shows wait.
var messageLimit = rateLimit{10, 100}

// A messageSender is a client as it sends one room's timed messages.
type messageSender struct {
	client
	room room.ID
}

// maxLimiters bounds the token buckets. One that is pushed out starts afresh.
const maxLimiters = 100_000

// A client is who made a request.
type client struct {
	token.Holder
	// address is set only for the plain audience token, whose holders nothing else tells apart.
	address netip.Addr
}

// A crowd is a group of one room's clients whose number is large, or has no bound. Limits for each of
// them would leave the ledger's work unbounded, so the group has a limit too.
type crowd struct {
	room room.ID
	kind string
}

// newLimiters returns token buckets by client and by crowd. One is forgotten when it has had time to fill up again.
func newLimiters() *otter.Cache[any, *rate.Limiter] {
	return otter.Must(&otter.Options[any, *rate.Limiter]{
		MaximumSize: maxLimiters,
		ExpiryCalculator: otter.ExpiryAccessingFunc(func(e otter.Entry[any, *rate.Limiter]) time.Duration {
			return time.Duration(float64(e.Value.Burst()) / float64(e.Value.Limit()) * float64(time.Second))
		}),
	})
}

// allow reports whether a request is within its client's limits, and charges it to them.
func (s *server) allow(c client) bool {
	_, elsewhere := s.cells.Directory().Elsewhere(c.Room)
	return s.charge(c, elsewhere)
}

// allowMessage is allow for a timed message. A guest, whose message will be refused, pays for it as for any request.
func (s *server) allowMessage(c client, id room.ID) bool {
	r, live := s.mirror.Room(id)
	if _, elsewhere := s.cells.Directory().Elsewhere(id); c.Role != token.Operator && !elsewhere && (!live || c.Speaker != r.Seats.HostNow()) {
		return s.allow(c)
	}
	return s.take(messageSender{c, id}, messageLimit)
}

// charge takes from the client's own bucket first, so that one client cannot empty its crowd's.
func (s *server) charge(c client, elsewhere bool) bool {
	r, live := s.mirror.Room(c.Room)
	c.User = room.User{ID: c.User.ID}
	switch {
	case c.Role == token.Audience:
	case elsewhere: // Any speaker may be the host by now. The room's cell knows, and applies the limit of their role.
		return s.take(c, rateLimits[token.Host])
	case !live:
	case r.Seats.Moderates(c.Speaker):
		c.Role = token.Host
	default:
		c.Role = token.Guest
	}
	if !s.take(c, rateLimits[c.Role]) {
		return false
	}
	kind := crowdOf(c, &r, live)
	return kind == "" || s.take(crowd{c.Room, kind}, crowdLimit)
}

func (s *server) take(key any, limit rateLimit) bool {
	limiter, _ := s.limiters.ComputeIfAbsent(key, func() (*rate.Limiter, bool) { return rate.NewLimiter(limit.perSecond, limit.burst), false })
	return limiter.Allow()
}

// crowdOf returns the kind of the client's crowd, or "" if it is in none.
func crowdOf(c client, r *ledger.Room, live bool) string {
	switch {
	case c.Role == token.Host:
		return ""
	case c.Role == token.Audience && c.User.ID != "":
		return "identified viewers"
	case c.Role == token.Audience:
		return "anonymous viewers"
	}
	// A revoked token cannot be refused from the mirror: it may be retrying a change that was made.
	switch tooNew := c.Speaker > room.Host+room.Speaker(r.Seats.Guests); {
	case live && (tooNew || r.Seats.Find(c.Speaker) >= 0):
		return ""
	case r.Seats.Admits(c.Speaker):
		return "guests without a seat"
	case r.Seats.Knows(c.Speaker):
		return "" // The budgets of asks bound the askers. In a crowd, one viewer's could keep the others from following the room.
	}
	return "former guests"
}

// clientAddress returns the network that a request comes from. Each proxy appends its peer to
// X-Forwarded-For, so the client is the last hop that is not a trusted proxy. Those before it may be forged.
func clientAddress(r *http.Request, proxies []netip.Prefix) netip.Addr {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	addr, _ := netip.ParseAddr(host)
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		forwarded, err := parseHop(strings.TrimSpace(hop))
		if err != nil || !slices.ContainsFunc(proxies, func(p netip.Prefix) bool { return p.Contains(addr.Unmap()) }) {
			break
		}
		addr = forwarded
	}
	return connlimit.Network(addr)
}

// parseHop accepts a port after the address, as some load balancers write one.
func parseHop(hop string) (netip.Addr, error) {
	if withPort, err := netip.ParseAddrPort(hop); err == nil {
		return withPort.Addr(), nil
	}
	return netip.ParseAddr(hop)
}

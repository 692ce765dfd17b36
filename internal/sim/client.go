package sim

import (
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// hedgeReserve is the reserve of a client's retry budget, as in package api.
const hedgeReserve = 4

// A client sends a request to control nodes, always under the same key, until one answers.
type client func(s *show, a *ask)

// relentlessClient asks a random node at a fixed interval, and never hangs up. That makes the most duplicates.
func relentlessClient(s *show, a *ask) {
	if c := s.cell; a.answered == 0 {
		c.after(api.HedgeAfter, func() { relentlessClient(s, a) })
		s.try(a, pick(c.world, c.hostsOf(ledger.Control)), func() bool { return false })
	}
}

// budgetedClient follows package api, with its real budget and backoff. It asks each node promptly once
// if the budget allows, makes any other try after a backoff, and hangs up on them all when one is answered.
func budgetedClient(s *show, a *ask) {
	c := s.cell
	nodes, first, tries, backoffs := c.hostsOf(ledger.Control), c.IntN(nodesPerRole), 0, 0
	var send func()
	hedge := func() {
		switch {
		case a.answered != 0:
		case tries < len(nodes) && s.budget.Spend():
			send()
		default:
			backoffs++
			c.after(c.between(0, retry.BackoffLimit(backoffs)), send)
		}
	}
	send = func() {
		if a.answered == 0 {
			s.try(a, nodes[(first+tries)%len(nodes)], func() bool { return a.answered != 0 })
			tries++
			c.after(api.HedgeAfter, hedge)
		}
	}
	send()
}

// try sends one copy of a request to one control node.
func (s *show) try(a *ask, to *host, hungUp func() bool) {
	c, r := s.cell, new(a.request)
	reply := func() {
		if r.Refusal != nil && (r.Refusal.Code == api.RateLimited || r.Refusal.Code == api.Unavailable) {
			return // That is no answer, and the client asks again.
		}
		a.answers = append(a.answers, r)
		c.send(to, c.outside, func() {
			if a.answered == 0 {
				a.answered = c.now
				s.budget.Earn()
				a.then(r)
			}
		})
	}
	c.send(c.outside.host, to.process, func() { c.accept(to, ticket{r, reply, hungUp, func() bool { return a.answered != 0 }}) })
}

// ask sends a request for the room, and calls then with the first answer that arrives.
func (s *show) ask(request control.Request, then func(*control.Request)) *ask {
	request.Room, request.Key = s.id, strconv.Itoa(len(s.asks))
	a := &ask{request: request, asked: s.cell.now, then: then}
	s.asks = append(s.asks, a)
	s.cell.client(s, a)
	return a
}

func (c *cell) newBudget() *retry.Budget {
	return retry.NewBudgetOn(hedgeReserve, func() time.Time { return time.Unix(0, int64(c.now)) })
}

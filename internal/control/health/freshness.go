package health

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	// staleAfter is how long a change that another control node has may take to arrive here.
	staleAfter = 500 * time.Millisecond
	// unreadFor is the mean wait of heartbeats in its socket from which a control node counts as short of CPU.
	unreadFor = 5 * time.Millisecond
	// maxNews bounds the revisions that a monitor remembers. Only the oldest matters.
	maxNews = 64
)

// news is a revision of the ledger, and when we heard that another control node had it.
type news struct {
	rev int64
	at  clock.Time
}

// hasSpareCPU reports whether t is another control node that could take this one's speakers.
// Sending them to one that is starved would only add to its load.
func (m *Monitor) hasSpareCPU(t *track) bool {
	hasLedger := t.report.View != nil && t.report.LedgerLost == 0
	return t.Name != m.self && t.fresh(m.now) && hasLedger && !ShortOfCPU(t.report)
}

// ShortOfCPU reports whether the control node that made a report is late with its work.
func ShortOfCPU(r heartbeat.Report) bool { return r.Lateness >= unreadFor }

func (m *Monitor) noteNews(at clock.Time, from *track) {
	if m.hasSpareCPU(from) && len(m.news) < maxNews && (len(m.news) == 0 || from.report.View.Rev > m.news[len(m.news)-1].rev) {
		m.news = append(m.news, news{from.report.View.Rev, at})
	}
}

// Behind reports whether this control node's speakers would hear of seat changes much sooner at
// another. That is so if its mirror, now at rev, lacks what the other had a while ago, or if
// the heartbeats of most nodes reach it with a long delay and reach the other with none.
func (m *Monitor) Behind(now clock.Time, rev int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.news = slices.DeleteFunc(m.news, func(n news) bool { return n.rev <= rev })
	stale := len(m.news) > 0 && now.Sub(m.news[0].at) > staleAfter
	return slices.ContainsFunc(m.roles[ledger.Control], func(peer *track) bool {
		return m.hasSpareCPU(peer) && (stale || m.most(func(t *track) bool {
			return t.delay > maxDelay && !slices.Contains(peer.report.View.Overdue, t.Name)
		}))
	})
}

// Isolated reports whether a control node that has lost the ledger is alone in that: it hears another that
// has the ledger and spare CPU, or it does not hear most of the cell. Otherwise the ledger is slow or down for all.
func (m *Monitor) Isolated(now clock.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.arrived) > timeout(ledger.Control) {
		return m.lateness < unreadFor // On a starved node the heartbeats may only be unread.
	}
	return slices.ContainsFunc(m.roles[ledger.Control], m.hasSpareCPU) || m.most(func(t *track) bool { return !t.fresh(m.now) })
}

// most reports whether more than half of the nodes that are not down satisfy is. Control nodes do not count.
func (m *Monitor) most(is func(*track) bool) bool {
	balance := 0
	for t := range m.all {
		switch {
		case t.State == ledger.Down || t.Role == ledger.Control:
		case is(t):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

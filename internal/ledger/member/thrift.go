package member

import (
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// A thriftyTransport leaves out the messages of a leader that the next one will make up for. Each would wake a follower, and its
// answer the leader. Raft is safe whatever is lost, and no commit or read waits for these:
//
//   - The empty append that only announces a commit. Clients use the leader, and a follower learns of the commit from the next message.
//   - A heartbeat that confirms no read, just after another message.
type thriftyTransport struct {
	*rafthttp.Transport

	mu   sync.Mutex
	sent map[uint64]lastSent // by follower, in the term
	term uint64
}

type lastSent struct {
	at time.Time
	// unannounced counts the appends with entries, up to maxUnannounced, for which no empty one has been left out yet. An empty
	// append is also how Raft finds that entries were lost, so it goes out if it is repeated.
	unannounced int
	// skipped counts the heartbeats left out in a row. A follower with a slow disk answers those sooner than it does appends.
	skipped int
}

const maxUnannounced, maxSkipped = 4, 3

// Send implements [rafthttp.Transporter].
func (t *thriftyTransport) Send(messages []*raftpb.Message) {
	if needed := t.needed(time.Now(), messages); len(needed) > 0 {
		t.Transport.Send(needed)
	}
}

func (t *thriftyTransport) needed(now time.Time, messages []*raftpb.Message) (needed []*raftpb.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range messages {
		if kind := m.GetType(); kind != raftpb.MsgApp && kind != raftpb.MsgHeartbeat || t.admit(now, m) {
			needed = append(needed, m)
		}
	}
	return needed
}

// admit reports whether an append or a heartbeat is to be sent.
func (t *thriftyTransport) admit(now time.Time, m *raftpb.Message) bool {
	if t.term != m.GetTerm() {
		t.term, t.sent = m.GetTerm(), map[uint64]lastSent{}
	}
	last, send := t.sent[m.GetTo()], true
	switch {
	case m.GetType() == raftpb.MsgHeartbeat:
		send = len(m.Context) > 0 || now.Sub(last.at) > tick/2 || last.skipped == maxSkipped
		if last.skipped++; send {
			last.skipped = 0
		}
	case len(m.Entries) > 0:
		last.unannounced = min(last.unannounced+1, maxUnannounced)
	case last.unannounced > 0:
		last.unannounced, send = last.unannounced-1, false
	}
	if send {
		last.at = now
	}
	t.sent[m.GetTo()] = last
	return send
}

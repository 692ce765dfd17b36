package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	statusPath      = "/kiteline/status"
	etcdMembersPath = "/members"
	// answerTTL is how long what a peer said is believed. It outlasts the latency samples that find a leader slow.
	answerTTL = 2 * time.Second
)

// openPeerPort serves the member's status for as long as the process lives,
// and on the same port the peer traffic of whichever etcd is running.
func (m *Member) openPeerPort() (err error) {
	if m.clientTLS, err = m.tlsFiles.ClientConfig(); err != nil {
		return err
	}
	m.clientTLS.VerifyConnection = m.tls.VerifyConnection
	m.peerClient = newPeerClient(m.clientTLS)
	l, err := m.listen(peerPortOffset)
	if err != nil {
		return err
	}
	serverTLS := m.tls.Clone()
	serverTLS.NextProtos = nil // Peers speak HTTP/1.1, a stream to a connection.
	m.peerServer = &http.Server{
		Handler: http.HandlerFunc(m.servePeer), ConnContext: withConn, ConnState: releasePeer, ErrorLog: log.New(io.Discard, "", 0),
	}
	go func() { _ = m.peerServer.Serve(tls.NewListener(peerListener{l}, serverTLS)) }() // It returns when the server is closed.
	return nil
}

func newPeerClient(config *tls.Config) *http.Client {
	return &http.Client{Timeout: answerTTL, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: fetch.PeerTimeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: answerTTL,
		MaxIdleConnsPerHost: 8, // Questions to a slow peer overlap, and must not cost it a handshake each.
	}}
}

func (m *Member) servePeer(w http.ResponseWriter, r *http.Request) {
	switch in := m.current.Load(); {
	case r.URL.Path == statusPath && m.probe.hung() != nil:
		http.Error(w, errHung.Error(), http.StatusServiceUnavailable)
	case r.Method == http.MethodPost && r.URL.Path == forcePath:
		m.serveForce(w, r)
	case r.Method == http.MethodPatch && r.URL.Path == forcePath:
		m.forced.renew()
	case r.Method == http.MethodDelete && r.URL.Path == forcePath:
		m.forced.set(nil)
	case r.URL.Path == PromisePath || r.URL.Path == logPath:
		m.serveColdStart(w, r, in)
	case in != nil && r.URL.Path == statusPath:
		m.contacts.askedBy(r.URL.Query().Get("from"))
		_ = json.NewEncoder(w).Encode(m.status(in)) // The peer will ask again.
	case r.URL.Path == etcdMembersPath && !in.leads():
		// An etcd that joins takes its IDs from the first peer to answer, which might be behind.
		http.Error(w, "ask the leader", http.StatusServiceUnavailable)
	case in != nil && in.etcd != nil:
		defer m.streams.add(r)()
		in.etcd.peerHandler.ServeHTTP(w, r)
	default:
		http.Error(w, "this member is waiting to join", http.StatusServiceUnavailable)
	}
}

// serveColdStart answers a member that is starting the ledger, for as long as the incarnation that it has polled waits.
func (m *Member) serveColdStart(w http.ResponseWriter, r *http.Request, in *incarnation) {
	switch {
	case in == nil || in.etcd != nil || r.FormValue("to") != fmt.Sprint(in.id):
		w.WriteHeader(http.StatusConflict)
	case r.URL.Path == logPath:
		lendLog(w, in.disk.freshest)
	default:
		m.promises.serve(w, r, "")
	}
}

// errHung is what a member whose disk hangs gives in place of its status.
var errHung = errors.New("this member's disk hangs")

// askStatus returns the status of the member at addr. from is the asker's own address, if it has one.
func askStatus(ctx context.Context, client *http.Client, addr, from string) (s status, _ error) {
	body, err := fetch.Get(ctx, client, urls(addr, peerPortOffset).String()+statusPath+"?from="+url.QueryEscape(from))
	if bytes.HasPrefix(body, []byte(errHung.Error())) {
		return status{}, errHung
	}
	if err = cmp.Or(err, json.Unmarshal(body, &s)); err != nil {
		return status{}, err
	}
	return s, nil
}

func (m *Member) ask(ctx context.Context, addr string) status {
	if addr == m.cfg.Self {
		return m.status(m.current.Load())
	}
	// A starved leader must not take its own lateness for its peers' silence, or it would find no successor.
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout+wakeupsPerCommit*time.Duration(m.lateness.Load()))
	defer cancel()
	start := time.Now()
	s, err := askStatus(ctx, m.peerClient, addr, m.cfg.Self)
	s.rtt = time.Since(start)
	m.contacts.heard(addr, s)
	m.streams.setClosed(addr, errors.Is(err, syscall.ECONNREFUSED))
	m.streams.setHung(addr, errors.Is(err, errHung))
	m.streams.hear(time.Now(), addr, s.ID)
	return s
}

// askAll calls ask for all the addresses at once.
func askAll(addrs []string, ask func(addr string) status) map[string]status {
	answers := make([]status, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() { answers[i] = ask(addr) })
	}
	asking.Wait()
	of := map[string]status{}
	for i, addr := range addrs {
		of[addr] = answers[i]
	}
	return of
}

// poll asks the members of list, and the node that is joining them. It does not wait for one that has
// long been silent, whose answer will count from the next poll on.
func (m *Member) poll(ctx context.Context, list ledger.Members) poll {
	return m.pollBy(list, func(addr string) status {
		if silence, closed := m.streams.silence(addr); !closed && silence >= ledger.RedialAfter/2 && list.Has(addr) {
			go m.ask(ctx, addr)
			return status{}
		}
		return m.ask(ctx, addr)
	})
}

func (m *Member) pollBy(list ledger.Members, ask func(addr string) status) poll {
	return poll{list, askAll(append(slices.Clone(list.WithJoining()), m.cfg.Self), ask)}
}

// pollWidely is poll for a member whose list may be out of date. It also asks the seeds and
// the nodes that are polling this one. Those may be long gone, so it does not wait for them,
// and takes their latest answers.
func (m *Member) pollWidely(ctx context.Context, list ledger.Members) poll {
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.cfg.Seeds, m.contacts.askers())))) {
		if !list.Has(addr) {
			go m.ask(ctx, addr)
		}
	}
	p, all := m.poll(ctx, list), m.contacts.recent()
	maps.Copy(all, p.of)
	return poll{list, all}
}

// contacts remembers, for answerTTL, what each peer answered and which peers have asked.
type contacts struct {
	mu      sync.Mutex
	answers map[string]answer
	asked   map[string]time.Time
}

type answer struct {
	status
	at time.Time
}

func (c *contacts) heard(addr string, s status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers == nil {
		c.answers = map[string]answer{}
	}
	if !s.silent() {
		c.answers[addr] = answer{s, time.Now()}
	}
}

func (c *contacts) askedBy(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked == nil {
		c.asked = map[string]time.Time{}
	}
	if addr != "" {
		c.asked[addr] = time.Now()
	}
}

func (c *contacts) askers() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.asked, func(_ string, at time.Time) bool { return time.Since(at) >= answerTTL })
	return slices.Collect(maps.Keys(c.asked))
}

func (c *contacts) recent() map[string]status {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.answers, func(_ string, a answer) bool { return time.Since(a.at) >= answerTTL })
	of := map[string]status{}
	for addr, a := range c.answers {
		of[addr] = a.status
	}
	return of
}

// latest is recent without the peers that have fallen silent while others still answer. When the
// member's own link is congested, all answers are late alike.
func (c *contacts) latest() map[string]status {
	of := c.recent()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, newer := range c.answers {
		maps.DeleteFunc(of, func(addr string, _ status) bool { return newer.at.Sub(c.answers[addr].at) > 2*sampleInterval })
	}
	return of
}

// State is what a member is doing, as the operator is told.
type State string

// The states of a member.
const (
	Leader  State = "leader"
	Voter   State = "voter"
	CutOff  State = "cut-off" // It has a vote, but cannot reach the leader.
	Learner State = "learner" // It is catching up.
	Waiting State = "waiting" // It has not been admitted yet.
	Refused State = "refused" // Its disk does not match the ledger.
	Silent  State = "silent"
)

// Votes reports whether a member in this state counts towards the quorum.
func (s State) Votes() bool { return s == Leader || s == Voter }

// Health is a member's state, and the addresses that have long given it no answer.
type Health struct {
	State
	Unreached []string
}

// States asks each member of list, and the node that is joining them, what it is doing now.
func (m *Member) States(ctx context.Context, list ledger.Members) map[string]Health {
	p, states := m.pollBy(list, func(addr string) status { return m.ask(ctx, addr) }), map[string]Health{}
	if m.probe.hung() != nil {
		delete(p.of, m.cfg.Self)
	}
	for _, addr := range list.WithJoining() {
		states[addr] = Health{p.state(addr), p.of[addr].Unreached}
	}
	return states
}

func (p poll) state(addr string) State {
	switch s := p.of[addr]; {
	case s.silent():
		return Silent
	case p.foreign(s) || p.refusal(addr) != "":
		return Refused
	case s.Waiting:
		return Waiting
	case !s.Voting:
		return Learner
	case s.Roster != nil:
		return Leader
	case s.CutOff:
		return CutOff
	}
	return Voter
}

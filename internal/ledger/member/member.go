// Package member runs one member of the etcd that is embedded in the control
// nodes, and brings it back after any restart with no operator.
//
// Raft is safe only if no member forgets what it has acknowledged, and a member
// cannot tell whether its disk is the one it left. So no member ever resumes:
// each life has a new identity and a new folder, and the old log is kept only as
// evidence.
//
//   - If there is a leader, it replaces the old identity with the new one, as a
//     learner, and promotes that once it has caught up.
//   - If there is none, the members wait until all of them have stopped and can be
//     heard. The one with the freshest log founds the cluster anew from it, and the
//     others join it as learners.
//
// A member answers clients only as a voter, and only while the voters are a
// majority of the members. So an acknowledged write is always on a majority of
// the disks, and outlives the loss or the rollback of any minority of them.
package member

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"kiteline.dev/kiteline/internal/connlimit"
	"kiteline.dev/kiteline/internal/ledger"
)

// A member's ports follow its mesh port.
const (
	clientPortOffset = 2
	peerPortOffset   = 3
)

// Config describes one member.
type Config struct {
	// Members holds the mesh address, as host and port P, of each member, in the
	// same order on all of them. etcd serves clients on P+2 and peers on P+3.
	Members []string
	// Self is this member's index in Members.
	Self int
	// Listen is the host to listen on.
	Listen string
	// Dir is the member's own folder.
	Dir string
	// CertFile, KeyFile and CAFile are PEM files. The certificate serves for both
	// ends of a connection, and must be valid for the member's host.
	CertFile, KeyFile, CAFile string
	// Restart replaces the process by a new one, and returns only if that fails. It may be nil.
	Restart func() error `json:"-"`
	// Stamp returns what the node's disk remembers of the ledger.
	Stamp func() ledger.Stamp `json:"-"`
	Log   *slog.Logger
}

// Endpoints returns the addresses at which members serve clients.
func Endpoints(members []string) ([]string, error) { return shiftPorts(members, clientPortOffset) }

func shiftPorts(members []string, by int) ([]string, error) {
	var addrs []string
	for _, addr := range members {
		host, text, _ := net.SplitHostPort(addr)
		port, err := strconv.ParseUint(text, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("the ledger's member %q must be given as HOST:PORT", addr)
		}
		addrs = append(addrs, net.JoinHostPort(host, strconv.Itoa(int(port)+by)))
	}
	return addrs, nil
}

// Member is a running member.
type Member struct {
	cfg            Config
	clients, peers []string // The addresses of every member.
	tlsFiles       transport.TLSInfo
	tls            *tls.Config
	disk           disk
	reserves       *reserves
	peerServer     *http.Server
	peerClient     *http.Client
	streams        *streams

	life     atomic.Pointer[life] // It is nil until the disk has been read.
	pace     atomic.Pointer[pace]
	answers  []atomic.Pointer[answer] // The last from each member.
	outrunAt atomic.Pointer[time.Time]
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// Start opens the member's ports and returns. The member joins the others in
// the background, and answers no client until it has caught up.
func Start(cfg Config) (*Member, error) {
	m := &Member{cfg: cfg, disk: disk{dir: cfg.Dir, log: cfg.Log}, reserves: newReserves(cfg.Dir), streams: newStreams()}
	m.pace.Store(&pace{})
	m.answers = make([]atomic.Pointer[answer], len(cfg.Members))
	if err := m.open(); err != nil {
		return nil, fmt.Errorf("start the ledger's member: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	m.running.Go(func() { m.keepPace(ctx) })
	m.running.Go(func() { m.keepReserves(ctx) })
	m.running.Go(func() {
		for ctx.Err() == nil {
			m.live(ctx)
		}
	})
	return m, nil
}

func (m *Member) open() (err error) {
	if m.clients, err = Endpoints(m.cfg.Members); err != nil {
		return err
	}
	if m.peers, err = shiftPorts(m.cfg.Members, peerPortOffset); err != nil {
		return err
	}
	if err := os.MkdirAll(m.cfg.Dir, 0o700); err != nil {
		return err
	}
	m.tlsFiles = transport.TLSInfo{CertFile: m.cfg.CertFile, KeyFile: m.cfg.KeyFile, TrustedCAFile: m.cfg.CAFile, ClientCertAuth: true}
	if m.tls, err = m.tlsFiles.ServerConfig(); err != nil {
		return err
	}
	// The clients' port stays shut until there is something true to say, but a
	// port that is taken should be reported now.
	l, err := m.listen(m.clients)
	if err != nil {
		return err
	}
	_ = l.Close()
	return m.openPeerPort()
}

// listen opens the port that this member has in addrs.
func (m *Member) listen(addrs []string) (net.Listener, error) {
	return connlimit.Listen(m.listenAddr(addrs))
}

func (m *Member) listenAddr(addrs []string) string {
	_, port, _ := net.SplitHostPort(addrs[m.cfg.Self])
	return net.JoinHostPort(m.cfg.Listen, port)
}

// Leads reports whether this member is the leader.
func (m *Member) Leads() bool { return m.life.Load().leads() }

// Voting reports whether this member has caught up, votes and answers clients.
// A rolling restart should wait for that before it stops the next member.
func (m *Member) Voting() bool {
	l := m.life.Load()
	return l != nil && l.etcd != nil && l.etcd.serving.Load()
}

// Close hands over the leadership, if the member has it, and stops the member.
func (m *Member) Close() {
	m.stop()
	m.running.Wait()
	_ = m.peerServer.Close()
	m.peerClient.CloseIdleConnections()
}

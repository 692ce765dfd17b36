// Package member runs one member of the etcd that is embedded in the control nodes. It
// brings the member back after any restart with no operator, and changes the member list
// when the operator asks.
//
// Raft is safe only if no member forgets what it has acknowledged, and a member cannot tell
// whether its disk is the one it left. So a member never resumes. Each incarnation has a new
// etcd ID and a new folder, and the old log is only read, to decide a cold start.
//
//   - If there is a leader, it replaces the old ID with the new one, as a learner, and
//     promotes that once it has caught up (reconcile.go). It refuses a member whose disk has
//     seen something that its own ledger lacks.
//   - If there is none, the members wait until all of them have stopped and can be heard. The
//     one with the freshest log bootstraps a new etcd cluster from it, provided that the log
//     holds what a majority of the disks have seen (coldstart.go). The others join it.
//   - A majority start without the rest if they can prove that they lack nothing (absent.go).
//
// A member starts to answer clients only as a voter, and only when the voters are a majority
// of the members. An acknowledged write is therefore on a majority of the disks (quorum.go),
// and survives the loss, the rollback or the corruption (checksum.go) of any minority. A member
// deletes nothing until a leader has admitted it, or its own bootstrap has passed.
package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// A member's ports follow its mesh port.
const (
	clientPortOffset = 2
	peerPortOffset   = 3
)

// Config describes one member. Members are named by the HOST:PORT of their mesh port P.
// etcd serves clients on P+2 and peers on P+3.
type Config struct {
	// Self is this node's address. While the member list lacks it, the member stands by.
	Self string
	// Seeds is the member list of a new cell. In a cell that exists, the member only asks
	// these addresses for the current list.
	Seeds []string
	// Superblock returns the superblock of the node's folder. It may be nil if nothing writes a superblock in the folder.
	Superblock func() ledger.Superblock `json:"-"`
	// Listen is the host to listen on.
	Listen string
	// Dir is the member's own folder.
	Dir string
	// CertFile, KeyFile and CAFile are PEM files. The certificate serves for both
	// ends of a connection, and must be valid for the member's host.
	CertFile, KeyFile, CAFile string
	// Restart replaces the process by a new one, and returns only if that fails. It may be nil.
	Restart func() error `json:"-"`
	Log     *slog.Logger
}

// Endpoints returns the addresses at which members serve clients.
func Endpoints(members []string) ([]string, error) {
	var endpoints []string
	for _, addr := range members {
		endpoint := shiftPort(addr, clientPortOffset)
		if endpoint == "" {
			return nil, fmt.Errorf("the ledger's member %q must be given as HOST:PORT", addr)
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

// shiftPort adds to the port of a HOST:PORT. It returns "" if addr is not one.
func shiftPort(addr string, by int) string {
	host, text, _ := net.SplitHostPort(addr)
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port)+by))
}

// Member is a running member.
type Member struct {
	cfg        Config
	started    time.Time
	tlsFiles   transport.TLSInfo
	tls        *tls.Config
	clientTLS  *tls.Config
	disk       disk
	probe      diskProbe
	reserves   *reserves
	peerServer *http.Server
	peerClient *http.Client
	streams    *streams
	contacts   contacts
	promises   *promises
	heldPort   io.Closer // The clients' port, while it is closed.

	current  atomic.Pointer[incarnation] // It is nil until the disk has been read.
	released atomic.Bool                 // See ReleaseLog.
	forced   forcedList
	latency  atomic.Pointer[latency]
	lateness atomic.Int64 // A time.Duration.
	synced   atomic.Int64 // Another: how long the last fsync took.
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// Start opens the member's ports and returns. The member joins the others in
// the background, and answers no client until it has caught up.
func Start(cfg Config) (*Member, error) {
	cfg.Seeds = slices.Compact(slices.Sorted(slices.Values(cfg.Seeds)))
	if cfg.Superblock == nil {
		cfg.Superblock = func() ledger.Superblock { return ledger.Superblock{} }
	}
	m := &Member{cfg: cfg, started: time.Now(), disk: disk{dir: cfg.Dir, log: cfg.Log}, reserves: newReserves(cfg.Dir), streams: newStreams()}
	m.probe.dir = cfg.Dir
	m.latency.Store(&latency{})
	if err := m.open(); err != nil {
		return nil, fmt.Errorf("start the ledger's member: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	m.running.Go(func() { m.measureLatency(ctx) })
	m.running.Go(func() { m.keepReserves(ctx) })
	m.running.Go(func() {
		defer m.releasePort()
		for ctx.Err() == nil {
			m.incarnate(ctx)
		}
	})
	return m, nil
}

func (m *Member) open() (err error) {
	if _, err := Endpoints(append([]string{m.cfg.Self}, m.cfg.Seeds...)); err != nil {
		return err
	}
	if err := os.MkdirAll(m.cfg.Dir, 0o700); err != nil {
		return err
	}
	m.promises = loadPromises(m.cfg.Dir)
	m.tlsFiles = transport.TLSInfo{CertFile: m.cfg.CertFile, KeyFile: m.cfg.KeyFile, TrustedCAFile: m.cfg.CAFile, ClientCertAuth: true}
	if m.tls, err = m.tlsFiles.ServerConfig(); err != nil {
		return err
	}
	m.tls.VerifyConnection = mesh.CheckPeerFormat
	// The client port stays closed until the member votes, but a port that is taken
	// should be reported now. Listening on it to find out would open it for an instant.
	if conn, err := net.DialTimeout("tcp", m.listenAddr(clientPortOffset), fetch.PeerTimeout); err == nil {
		_ = conn.Close()
		return fmt.Errorf("listen on %s: %w", m.listenAddr(clientPortOffset), syscall.EADDRINUSE)
	}
	return m.openPeerPort()
}

// listen opens the port at an offset from the member's mesh port.
func (m *Member) listen(offset int) (net.Listener, error) {
	return connlimit.Listen(m.listenAddr(offset))
}

// holdPort binds the clients' port without listening on it. Otherwise the kernel might give it to an outgoing
// connection, and the member could not serve until that had ended. If this fails, so will listen.
func (m *Member) holdPort() {
	addr, err := net.ResolveTCPAddr("tcp", m.listenAddr(clientPortOffset))
	if err != nil || m.heldPort != nil {
		return
	}
	family, local := syscall.AF_INET6, syscall.Sockaddr(&syscall.SockaddrInet6{Port: addr.Port, Addr: addr.AddrPort().Addr().As16()})
	if ip := addr.IP.To4(); ip != nil {
		family, local = syscall.AF_INET, &syscall.SockaddrInet4{Port: addr.Port, Addr: [4]byte(ip)}
	}
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	if err != nil {
		return
	}
	syscall.CloseOnExec(fd)
	m.heldPort = os.NewFile(uintptr(fd), "the clients' port")
	if syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) != nil || syscall.Bind(fd, local) != nil {
		m.releasePort()
	}
}

func (m *Member) releasePort() {
	if m.heldPort != nil {
		_ = m.heldPort.Close()
		m.heldPort = nil
	}
}

func (m *Member) listenAddr(offset int) string {
	_, port, _ := net.SplitHostPort(shiftPort(m.cfg.Self, offset))
	return net.JoinHostPort(m.cfg.Listen, port)
}

// Leads reports whether this member is the leader.
func (m *Member) Leads() bool { return m.current.Load().leads() && m.probe.hung() == nil }

// Voting reports whether this member has caught up, votes and answers clients.
// A rolling restart should wait for that before it stops the next member.
func (m *Member) Voting() bool { return m.current.Load().voting() }

// NotVoting returns why the member does not vote and what to do about it, or nil if it votes.
func (m *Member) NotVoting() error {
	if err := m.probe.hung(); err != nil {
		return err
	}
	switch in := m.current.Load(); {
	case in.voting() && in.cutOff:
		return errors.New("it cannot reach the leader that the others follow; check the links between the control nodes' ports P+3")
	case in.voting():
		return nil
	case in != nil && in.obstacle != "":
		return errors.New(in.obstacle)
	}
	return errors.New("it is joining the others")
}

// Close hands over the leadership, if the member has it, and stops the member.
func (m *Member) Close() {
	m.stop()
	m.running.Wait()
	_ = m.peerServer.Close()
	m.peerClient.CloseIdleConnections()
}

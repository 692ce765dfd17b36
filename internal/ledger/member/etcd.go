package member

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/space"
)

const (
	// A follower stands for election after between electionTicks and twice as many
	// ticks of silence. journal/leader-loss.md has the figures behind the choice.
	tick          = 20 * time.Millisecond
	electionTicks = 10
	// history is how far back a watch can resume. Heads are rewritten twice a
	// second, so it is this that sets the size of the database.
	history = 5 * time.Second
	// changeTimeout bounds a change of the roster.
	changeTimeout = time.Second
	// passTimeout is how long to wait for a handover, which Raft gives up after one
	// election's worth of ticks. On a lossy link it takes a few tries.
	passTimeout = 2 * electionTicks * tick
	// clientsTurn is the time that clients take to turn to a new leader.
	clientsTurn = 200 * time.Millisecond
)

// etcd is the server of one life.
type etcd struct {
	*etcdserver.EtcdServer
	peers       []string
	peerHandler http.Handler
	clients     *grpc.Server
	serving     atomic.Bool
}

// join starts an etcd with no data, which takes its identity and the log from
// the cluster whose roster is r.
func (m *Member) join(id uint64, r roster) (*etcd, error) {
	cfg := m.serverConfig(id)
	cfg.InitialPeerURLsMap = types.URLsMap{}
	for i, e := range r {
		if e.ID != 0 {
			cfg.InitialPeerURLsMap[m.cfg.Members[i]] = urls(m.peers[i])
		}
	}
	var e *etcd
	err := makeDurably(cfg.DataDir)
	if err == nil {
		e, err = m.start(cfg)
	}
	if err != nil {
		_ = os.RemoveAll(cfg.DataDir) // If it stays, the next try says what is wrong with it.
		return nil, fmt.Errorf("join the leader: %w", err)
	}
	return e, nil
}

// found starts an etcd that is the only member of a new cluster, with the
// freshest log on this disk.
func (m *Member) found(l life) (e *etcd, err error) {
	m.cfg.Log.Info("founding the ledger from this member's log, the freshest", "term", l.evidence.end.Term, "index", l.evidence.end.Index)
	cfg := m.serverConfig(l.id)
	if err = reissue(l.evidence.dir, cfg.DataDir, enrol(l.id, m.peers[m.cfg.Self])); err == nil {
		e, err = m.start(cfg)
	}
	if err != nil {
		if !space.IsFull(err) { // A full disk says nothing about the log.
			m.disk.condemn(l.evidence.dir)
		}
		_ = os.RemoveAll(cfg.DataDir) // It is only a copy.
		return nil, fmt.Errorf("found the ledger from %s: %w", l.evidence.dir, err)
	}
	return e, nil
}

// start returns an etcd that sends nothing yet, so that its identity can be checked.
func (m *Member) start(cfg config.ServerConfig) (_ *etcd, err error) {
	defer catch(&err)
	server, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	server.PauseSending()
	server.Start()
	return &etcd{EtcdServer: server, peers: m.peers, peerHandler: etcdhttp.NewPeerHandler(cfg.Logger, server)}, nil
}

func (m *Member) serverConfig(id uint64) config.ServerConfig {
	log := etcdLogger(m.cfg.Log).WithOptions(m.restartIfFull()...)
	return config.ServerConfig{
		Name:        m.cfg.Members[m.cfg.Self],
		DataDir:     m.disk.folder(id),
		ClientURLs:  urls(m.clients[m.cfg.Self]),
		PeerURLs:    urls(m.peers[m.cfg.Self]),
		PeerTLSInfo: m.tlsFiles,
		Logger:      log,

		TickMs:        uint(tick.Milliseconds()),
		ElectionTicks: electionTicks,
		// A member that was cut off must not depose the leader when it returns.
		PreVote: true,
		// etcd's strict check would put off each change of the roster until all have
		// been connected for five seconds. We only ever remove an identity that is
		// dead and add one that has no vote, and neither can cost a quorum.
		StrictReconfigCheck: false,
		MaxLearners:         len(m.peers),

		AutoCompactionMode:      "periodic",
		AutoCompactionRetention: history,
		MaxWALFiles:             2,
		MaxSnapFiles:            2,
		// At its quota etcd raises an alarm that refuses every write, those that end rooms too, until
		// an operator clears it by hand. Admission limits the database instead, by the space on the disks.
		QuotaBackendBytes: -1,
		MaxTxnOps:         ledger.MaxOps,

		// The rest are etcd's defaults.
		BackendFreelistType:         bolt.FreelistMapType,
		MaxRequestBytes:             1536 << 10,
		MaxConcurrentStreams:        math.MaxUint32,
		WarningApplyDuration:        100 * time.Millisecond,
		WarningUnaryRequestDuration: 300 * time.Millisecond,
		BcryptCost:                  10,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate("ledger", log),
	}
}

func urls(addr string) types.URLs { return types.URLs{url.URL{Scheme: "https", Host: addr}} }

func enrol(id uint64, peerAddr string) membership.Member {
	return membership.Member{ID: types.ID(id), RaftAttributes: membership.RaftAttributes{PeerURLs: urls(peerAddr).StringSlice()}}
}

// serve opens the clients' port.
func (m *Member) serve(e *etcd) error {
	l, err := m.listen(m.clients)
	if err != nil {
		return err
	}
	e.clients = v3rpc.Server(e.EtcdServer, nil, nil, append(clientPortOptions(m.tls), grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(16<<20))...)
	go func() { _ = e.clients.Serve(l) }() // It returns when the server is stopped.
	e.serving.Store(true)
	return nil
}

func (e *etcd) leads() bool { return e.Leader() == e.MemberID() }

// caughtUp reports whether this etcd has applied all that it knows to be
// committed. The first that a learner hears of is a snapshot of the leader's
// database, which is taken after the learner was admitted.
func (e *etcd) caughtUp() bool { return e.CommittedIndex() > 0 && closed(e.ApplyWaitCommit()) }

func (e *etcd) stopped() bool { return closed(e.StoppingNotify()) }

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (e *etcd) roster() roster {
	r := make(roster, len(e.peers))
	for _, m := range e.Cluster().Members() {
		if i := slices.Index(e.peers, strings.TrimPrefix(m.PeerURLs[0], "https://")); i >= 0 {
			r[i] = enrolment{ID: uint64(m.ID), Learner: m.IsLearner}
		}
	}
	return r
}

// do carries out a chore for the member at peerAddr, which is enrolled under one
// identity and lives under another, or the same.
func (e *etcd) do(ctx context.Context, c chore, enrolled, living uint64, peerAddr string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	switch c {
	case remove:
		_, err = e.RemoveMember(ctx, enrolled)
	case admit:
		learner := enrol(living, peerAddr)
		learner.IsLearner = true
		_, err = e.AddMember(ctx, learner)
	case promote:
		_, err = e.PromoteMember(ctx, enrolled)
	}
	return err
}

// passLead asks a voter to take the lead. If it does not, nothing is lost.
func (e *etcd) passLead(to uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), passTimeout)
	defer cancel()
	_ = e.MoveLeader(ctx, uint64(e.MemberID()), to)
}

func (e *etcd) stop() {
	if e.serving.Swap(false) {
		e.clients.Stop()
	}
	e.HardStop()
}

// etcdLogger reports what ends the process, and keeps etcd's other complaints
// for debugging. It repeats them many times a second about each peer that is
// down, and those that matter come back to us as errors.
func etcdLogger(log *slog.Logger) *zap.Logger {
	handler := log.With("from", "etcd").Handler()
	least, as := zap.DPanicLevel, slog.LevelError
	if handler.Enabled(context.Background(), slog.LevelDebug) {
		least, as = zap.WarnLevel, slog.LevelDebug
	}
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg", ConsoleSeparator: " "})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(slog.NewLogLogger(handler, as).Writer()), least))
}

// catch turns a panic into an error. It is how etcd reports a damaged file.
func catch(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("%v", p)
	}
}

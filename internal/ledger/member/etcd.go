package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/shed"
)

const (
	// A follower stands for election after between electionTicks and twice as many
	// ticks of silence. journal/leader-loss.md has the figures behind the choice.
	tick          = 20 * time.Millisecond
	electionTicks = 10
	// history is how far back a watch can resume. Heads are rewritten twice a
	// second, so it is this that sets the size of the database.
	history = 5 * time.Second
	// etcd acknowledges a write once it is in the WAL, and later flushes it to the database's file. It applies and reads
	// nothing during the two fsyncs of a flush, which take 20 to 60 ms on a starved member. By default it flushes
	// ten times a second, and again after each 1,000 revisions that it compacts.
	//
	// writesPerFlush is about a megabyte. It bounds what a restart replays, and the buffer that reads must copy.
	writesPerFlush = 2000
	// compactedPerFlush revisions take about 50 ms of CPU to compact, during which nothing is applied either.
	compactedPerFlush = 20_000
	// callWorkers goroutines serve the clients, and keep their stacks. A new one grows its own several times in each call.
	// Each watch and held request occupies one, and a call that finds none free gets a new goroutine.
	callWorkers = 256
	// passTimeout is how long to wait for a handover, which Raft gives up after one
	// election's worth of ticks. On a lossy link it takes a few tries.
	passTimeout = 2 * electionTicks * tick
)

// etcd is the server of one incarnation.
type etcd struct {
	*etcdserver.EtcdServer
	peerHandler http.Handler
	clients     *grpc.Server
	serving     atomic.Bool
	stopping    context.Context // It ends when stop is called, and with it all that etcd or gRPC would wait for.
	beginStop   context.CancelFunc
	pacing      sync.Mutex
	tickPeriod  time.Duration // See paceTicks.
	unused      chan struct{} // Closed once neither we nor any client will read the database again.
	checksums   *checksummer
	wal         walTrimmer
	verifying   sync.Mutex
	corrupt     atomic.Bool // The database has failed its checksum.
}

// join starts an etcd with no data, which takes its ID and the log from a leader's cluster.
func (m *Member) join(id uint64, leader status) (*etcd, error) {
	cfg := m.serverConfig(id)
	cfg.InitialPeerURLsMap = types.URLsMap{}
	for addr := range leader.Roster {
		cfg.InitialPeerURLsMap[addr] = urls(addr, peerPortOffset)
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

var errLeaderGone = errors.New("the leader that it was joining has gone")

// joinWhileInvited is join, but gives up once no leader counts on the member. etcd would wait ten
// seconds for a silent one, and cannot be interrupted, so that join is left to end by itself.
func (m *Member) joinWhileInvited(ctx context.Context, id uint64, leader status) (*etcd, error) {
	var e *etcd
	err := m.disk.saveList(leader.Members)
	if err != nil {
		return nil, err
	}
	dir, done := m.disk.folder(id), make(chan struct{})
	go func() {
		defer close(done)
		e, err = m.join(id, leader)
	}()
	for invited := time.Now(); time.Since(invited) < ledger.MaxElection; {
		select {
		case <-done:
			return e, err
		case <-time.After(pollInterval):
		}
		if now, ok := m.poll(ctx, leader.Members).invitation(m.cfg.Self); ok && now.EtcdCluster == leader.EtcdCluster {
			invited = time.Now()
		}
	}
	m.disk.abandoned.Store(dir, true)
	go func() {
		if <-done; e != nil {
			e.stop()
		}
		_ = os.RemoveAll(dir) // It has sent nothing.
		m.disk.abandoned.Delete(dir)
	}()
	return nil, errLeaderGone
}

// start returns an etcd that sends nothing yet, so that its ID can be checked.
func (m *Member) start(cfg config.ServerConfig) (_ *etcd, err error) {
	defer catch(&err)
	server, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	e := &etcd{EtcdServer: server, unused: make(chan struct{}), peerHandler: etcdhttp.NewPeerHandler(cfg.Logger, server)}
	e.checksums = keepChecksum(server)
	dropBacklogAtStop(server, &e.wal)
	e.stopping, e.beginStop = context.WithCancel(context.Background())
	m.replaceDialers(e.stopping, server, e.verify)
	server.PauseSending()
	server.Start()
	// An etcd that is removed from its cluster stops by itself, and a read of the database that
	// it has closed would panic. It closes it only after its attached goroutines have ended.
	server.GoAttach(func() { <-e.unused })
	server.GoAttach(e.scrub)
	server.GoAttach(func() { m.reclaim(e) })
	return e, nil
}

func (m *Member) serverConfig(id uint64) config.ServerConfig {
	log := etcdLogger(m.cfg.Log).WithOptions(m.restartIfFull()...)
	return config.ServerConfig{
		Name:        m.cfg.Self,
		DataDir:     m.disk.folder(id),
		ClientURLs:  urls(m.cfg.Self, clientPortOffset),
		PeerURLs:    urls(m.cfg.Self, peerPortOffset),
		PeerTLSInfo: m.tlsFiles,
		Logger:      log,

		TickMs:        uint(tick.Milliseconds()),
		ElectionTicks: electionTicks,
		// A member that was cut off must not depose the leader when it returns.
		PreVote: true,
		// etcd's strict check would put off each change of the roster until all have
		// been connected for five seconds. We add only learners, and remove only an
		// incarnation that is dead or that the other voters can do without.
		StrictReconfigCheck: false,
		MaxLearners:         math.MaxInt,

		AutoCompactionMode:      "periodic",
		AutoCompactionRetention: history,
		CompactionBatchLimit:    compactedPerFlush,
		BackendBatchLimit:       writesPerFlush,
		BackendBatchInterval:    history, // Each compaction ends in a flush, so a longer interval would change nothing.
		MaxWALFiles:             0,       // A walTrimmer deletes them.
		MaxSnapFiles:            2,
		// At its quota etcd raises an alarm that refuses every write, those that end rooms too, until
		// an operator clears it by hand. Admission limits the database instead, by the space on the disks.
		QuotaBackendBytes: -1,
		MaxTxnOps:         ledger.MaxOps,

		// etcd formats the whole of each slow request, even for a log that discards it. When all
		// requests are slow, that takes a tenth of the CPU. Its metrics have their latencies.
		WarningApplyDuration:        math.MaxInt64,
		WarningUnaryRequestDuration: math.MaxInt64,

		// The rest are etcd's defaults.
		BackendFreelistType:  bolt.FreelistMapType,
		MaxRequestBytes:      ledger.MaxBytes,
		MaxConcurrentStreams: math.MaxUint32,
		BcryptCost:           10,
		ServerFeatureGate:    features.NewDefaultServerFeatureGate("ledger", log),
	}
}

// urls returns the URL of the port at an offset from a member's address.
func urls(addr string, offset int) types.URLs {
	return types.URLs{url.URL{Scheme: "https", Host: shiftPort(addr, offset)}}
}

func etcdMember(id uint64, addr string) membership.Member {
	return membership.Member{ID: types.ID(id), RaftAttributes: membership.RaftAttributes{PeerURLs: urls(addr, peerPortOffset).StringSlice()}}
}

func addrOf(m *membership.Member) string {
	return shiftPort(strings.TrimPrefix(m.PeerURLs[0], "https://"), -peerPortOffset)
}

// serve opens the clients' port.
func (m *Member) serve(e *etcd) error {
	m.releasePort()
	l, err := m.listen(clientPortOffset)
	if err != nil {
		return err
	}
	reads := shed.NewQueue(readsPerRound)
	e.clients = v3rpc.Server(e.EtcdServer, nil, nil, append(clientPortOptions(e.stopping, m.tls),
		grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(16<<20), grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(callWorkers),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (_ any, err error) {
			defer e.catchIfRemoved(&err)
			answer, err := e.answer(ctx, reads, request, handle)
			if e.corrupt.Load() || e.checksums.doubts(answer) && e.verify() != nil {
				return nil, rpctypes.ErrGRPCStopped
			}
			return answer, err
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
			defer e.catchIfRemoved(&err)
			return handle(server, stream)
		}),
	)...)
	shares := ledger.NewDispatcher()
	shares.Serve(e.clients)
	ledger.ServeLeaderChanges(e.clients, func() (term, leader uint64, changed <-chan struct{}) {
		changed = e.LeaderChangedNotify()
		return e.Term(), uint64(e.Leader()), changed
	})
	e.GoAttach(func() { e.dispatch(shares) })
	go func() { _ = e.clients.Serve(l) }() // It returns when the server is stopped.
	e.serving.Store(true)
	return nil
}

// catchIfRemoved turns a panic into an error if this etcd has been removed from its cluster.
// etcd runs on for a moment after that, and panics at a request that asks whether it is a learner.
func (e *etcd) catchIfRemoved(err *error) {
	if !e.IsMemberExist(e.MemberID()) && recover() != nil {
		*err = rpctypes.ErrGRPCStopped
	}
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
	r := roster{}
	for _, m := range e.Cluster().Members() {
		r[addrOf(m)] = enrolment{ID: uint64(m.ID), Learner: m.IsLearner}
	}
	return r
}

// whileLeading bounds a leader's own request. Raft drops a proposal only when the leader changes, so
// until then it is worth waiting for, even on slow disks.
func (e *etcd) whileLeading(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, 5*ledger.MaxElection)
	go func() {
		defer cancel()
		for clock.Sleep(ctx, tick) && e.leads() {
			continue
		}
	}()
	return ctx, cancel
}

// do carries out an action for the member at addr, which is enrolled under one ID and
// runs under the same or another.
func (e *etcd) do(ctx context.Context, a action, enrolled, current uint64, addr string) (err error) {
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	switch a {
	case remove:
		_, err = e.RemoveMember(ctx, enrolled)
	case admit:
		learner := etcdMember(current, addr)
		learner.IsLearner = true
		_, err = e.AddMember(ctx, learner)
	case pad:
		_, err = e.AddMember(ctx, etcdMember(current, addr))
	case promote:
		if err = e.enfranchise(ctx, addr, enrolled); err == nil {
			_, err = e.PromoteMember(ctx, enrolled)
		}
	}
	return err
}

// sync returns once this etcd's database holds every write that had been acknowledged.
func (e *etcd) sync(ctx context.Context) error {
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	return e.linearize(ctx)
}

// linearize is sync, for as long as ctx lasts.
func (e *etcd) linearize(ctx context.Context) error {
	_, err := e.Range(ctx, &pb.RangeRequest{Key: []byte(ledger.MembersKey)})
	return err
}

// get reads a key from this etcd's own database, which may be behind.
func (e *etcd) get(key string) (ledger.Entry, error) {
	found, err := e.KV().Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return ledger.Entry{}, err
	}
	return entryOf(found.KVs[0]), nil
}

// holds reports whether this etcd's database holds the write that mark names, if it names one.
func (e *etcd) holds(mark ledger.HighWaterMark) bool {
	own, ownErr := e.get(mark.Key)
	end, endErr := e.get(mark.EndKey())
	return mark == ledger.HighWaterMark{} || errors.Join(ownErr, endErr) == nil && mark.HeldBy(own, end)
}

func (e *etcd) members() (ledger.Members, error) {
	entry, err := e.get(ledger.MembersKey)
	if err != nil {
		return ledger.Members{}, err
	}
	return ledger.DecodeMembers(entry)
}

// setMembers writes list unless the record has changed since list.Rev, and returns the record.
func (e *etcd) setMembers(ctx context.Context, list ledger.Members) (ledger.Members, error) {
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	if _, err := e.Txn(ctx, ledger.SetMembers(list).Request()); err != nil {
		return list, fmt.Errorf("write the member list: %w", err)
	}
	return e.members()
}

// markUnverified keeps every node out until the stores have verified the ledger, since its disks may all be old copies.
func (e *etcd) markUnverified(ctx context.Context) error {
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	if _, err := e.Txn(ctx, ledger.MarkUnverified().Request()); err != nil {
		return fmt.Errorf("mark the ledger as unverified: %w", err)
	}
	return nil
}

// passLead asks a voter to take the lead. If it does not, nothing is lost.
func (e *etcd) passLead(to uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), passTimeout)
	defer cancel()
	_ = e.MoveLeader(ctx, uint64(e.MemberID()), to)
}

func (e *etcd) stop() {
	e.beginStop()
	if e.serving.Swap(false) {
		e.clients.Stop()
	}
	e.verifying.Lock()
	close(e.unused)
	e.verifying.Unlock()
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

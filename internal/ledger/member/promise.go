package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/space"
)

// Each cold start begins an era, whose Raft terms are above those of all earlier eras. As in the first phase of Paxos, every member
// that takes part must first promise to take part in no other start of that era or of an earlier one.
//
// A start that lacks a member has two further conditions:
//   - A node refuses it if it has made a promise for an era later than that of the start's log, since that era may have committed
//     writes. The exception is a new try by the same members: had that era served, one of them would have its log.
//   - A majority of the stores must promise too, since two majorities of the members may have only an old disk in common.

const (
	// PromisePath is where a member serves its promises on its peer port, and a store on its mesh port.
	PromisePath = "/kiteline/pledge"
	promiseFile = "pledge"
	// promiseSize keeps the file within one sector, so that it is overwritten whole and needs no free space.
	promiseSize = 256
)

type promise struct {
	// Scope names the ledger, for a store. Eras start again in one that was rebuilt.
	Scope string
	Era   uint64
	By    uint64 // The incarnation that starts the era.
	From  uint64 // The last era that the start accounts for.
	Among uint32 // The CRC of its participants' addresses.
}

// follows reports whether one who has made the promise last may make p.
func (p promise) follows(last promise) bool {
	again := p.Among == last.Among && p.From >= last.From
	laterStart := p.Era > last.Era && (p.From >= last.Era || again)
	return p == last || p.Scope != last.Scope || laterStart
}

func scopeOf(ledger ledger.Identity) string {
	return fmt.Sprint(ledger.Cell, "/", ledger.RecoveryGeneration)
}

// A mode says how firm a promise must be.
type mode string

const (
	dryRun    mode = "dry-run"
	durable   mode = "durable"
	ifItSaves mode = "if-it-saves" // A start with all members goes on beside a disk that is full or slow.
)

var errPromised = errors.New("it has promised itself to another start")

// promises is the last promise of a member or a store.
type promises struct {
	path   string
	saving sync.Mutex

	mu     sync.Mutex
	last   promise
	sealed bool // The member is starting the ledger itself.
}

// loadPromises reads the last promise from dir. An unreadable file counts as no promise: that disk is then one of the minority
// that may be old.
func loadPromises(dir string) *promises {
	p := &promises{path: filepath.Join(dir, promiseFile)}
	if data, err := os.ReadFile(p.path); err == nil && decodeChecked(data, &p.last) != nil {
		p.last = promise{}
	}
	return p
}

func (p *promises) era() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last.Era
}

// give makes a promise, or returns errPromised. If seal is set, it refuses all further ones until unseal is called.
func (p *promises) give(next promise, how mode, seal bool) error {
	p.mu.Lock()
	refused := p.sealed || !next.follows(p.last)
	if !refused && how != dryRun {
		p.last, p.sealed = next, seal
	}
	p.mu.Unlock()
	switch {
	case refused:
		return errPromised
	case how == dryRun:
		return nil
	case how == durable:
		return p.save()
	}
	saved := make(chan struct{})
	go func() { _ = p.save(); close(saved) }()
	select {
	case <-saved:
	case <-time.After(ledger.MaxElection):
	}
	return nil
}

func (p *promises) unseal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sealed = false
}

func (p *promises) save() error {
	p.saving.Lock()
	defer p.saving.Unlock()
	p.mu.Lock()
	text, err := json.Marshal(p.last)
	p.mu.Unlock()
	if err != nil {
		return err
	}
	f, err := os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(withChecksum(fmt.Appendf(nil, "%-*s", promiseSize, text)))
	return errors.Join(err, f.Sync(), f.Close(), space.Sync(filepath.Dir(p.path)))
}

// reserve makes the file of promises if there is none, so that a promise needs no space once the disk is full.
func (p *promises) reserve() {
	if info, err := os.Stat(p.path); err != nil || info.Size() == 0 {
		_ = p.save() // The caller comes again, and a promise that cannot be saved is refused.
	}
}

// serve answers a request for a promise of one scope.
func (p *promises) serve(w http.ResponseWriter, r *http.Request, scope string) {
	var next promise
	if json.Unmarshal([]byte(r.FormValue("pledge")), &next) != nil ||
		next.Scope != scope || p.give(next, mode(r.FormValue("mode")), false) != nil {
		w.WriteHeader(http.StatusConflict)
	}
}

// A Witness is a store's handler of [PromisePath]. It keeps one small file, and speaks only for the ledger that the store has obeyed.
type Witness struct {
	promises   *promises
	superblock func() ledger.Superblock
}

// NewWitness returns the witness of the store in dir. It writes nothing there yet.
func NewWitness(dir string, superblock func() ledger.Superblock) *Witness {
	return &Witness{loadPromises(dir), superblock}
}

func (s *Witness) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.promises.serve(w, r, scopeOf(s.superblock().Identity))
}

// Reserve takes the space for the witness's file, unless it has that. Call it now and then, once the folder is known to be the right one.
func (s *Witness) Reserve() { s.promises.reserve() }

// askPromise reports whether the node at a HOST:PORT gives the promise. to is a member's ID.
func (m *Member) askPromise(ctx context.Context, hostPort string, to uint64, p promise, how mode) bool {
	timeout := answerTTL
	if how != dryRun {
		timeout = 2 * connTimeout // It waits for a disk.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	text, _ := json.Marshal(p) // It fails only for types that JSON cannot express.
	query := url.Values{"pledge": {string(text)}, "to": {fmt.Sprint(to)}, "mode": {string(how)}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+hostPort+PromisePath+"?"+query.Encode(), nil)
	if err != nil {
		return false
	}
	response, err := m.peerClient.Transport.RoundTrip(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// enough reports, as soon as it knows, whether at least so many of the addresses agree.
func enough(needed int, addrs []string, agrees func(addr string) bool) bool {
	answers := make(chan bool, len(addrs))
	for _, addr := range addrs {
		go func() { answers <- agrees(addr) }()
	}
	for left := len(addrs); 0 < needed && needed <= left; left-- {
		if <-answers {
			needed--
		}
	}
	return needed <= 0
}

// membersPromise reports whether every member of the poll that has a log gives the promise, this one last.
func (m *Member) membersPromise(ctx context.Context, p poll, next promise, how mode) bool {
	others := p.where(func(s status) bool { return p.competes(s) && s.ID != next.By })
	return enough(len(others), others, func(addr string) bool {
		return m.askPromise(ctx, shiftPort(addr, peerPortOffset), p.of[addr].ID, next, how)
	}) &&
		m.promises.give(next, how, true) == nil
}

// storesPromise reports whether a majority of the stores give the promise.
func (m *Member) storesPromise(ctx context.Context, found *evidence, next promise, how mode) bool {
	next.Scope = found.scope
	return enough(quorumOf(len(found.stores)), found.stores, func(addr string) bool { return m.askPromise(ctx, addr, 0, next, how) })
}

// nextPromise returns what a cold start from a log asks of those who take part.
func (p poll) nextPromise(log position, by uint64) promise {
	next := promise{Era: log.Term/era + 1, By: by, From: log.Term / era, Among: crcOf(nil, fmt.Append(nil, p.participants()))}
	for _, addr := range p.where(func(s status) bool { return !p.foreign(s) }) {
		next.Era = max(next.Era, p.of[addr].Promised+1)
	}
	if len(p.where(status.silent)) == 0 {
		next.From = next.Era - 1
	}
	return next
}

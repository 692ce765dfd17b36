package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const forcePath = "/kiteline/force"

// A ForcedQuorum is the operator's way to restart a ledger whose members wait for machines or
// disks that are gone. The members that answer become the whole list, and start cold from the
// freshest log among them, however few of them have one.
type ForcedQuorum struct {
	// Disks says, for each member of the old list, what it holds.
	Disks map[string]string
	// Kept is the new list, and Dropped the members that it lacks.
	Kept, Dropped []string
	// Lossless says that a majority of the old list have this cell's log. Unless one of those
	// logs was rolled back, they hold every acknowledged write between them.
	Lossless bool

	client *http.Client
	list   ledger.Members
}

// PlanForcedQuorum asks the seeds, and the members that they name, what they hold.
// It changes nothing. It fails if the ledger is serving, or if it is not clear which cell is meant.
func PlanForcedQuorum(ctx context.Context, seeds []string, config *tls.Config) (*ForcedQuorum, error) {
	if _, err := Endpoints(seeds); err != nil {
		return nil, err
	}
	f := &ForcedQuorum{client: newPeerClient(config), Disks: map[string]string{}}
	p := poll{of: f.askAll(ctx, seeds)}
	for {
		var err error
		if p.list, err = prevailingList(p.of); err != nil {
			return nil, err
		}
		unasked := slices.DeleteFunc(slices.Clone(p.list.Addrs), func(addr string) bool { _, asked := p.of[addr]; return asked })
		if len(unasked) == 0 {
			break
		}
		maps.Copy(p.of, f.askAll(ctx, unasked))
	}
	if leaders := p.where(func(s status) bool { return s.Roster != nil && s.Voting && !p.foreign(s) }); len(leaders) > 0 {
		return nil, fmt.Errorf("the ledger is serving, with %s as its leader; use `kiteline node replace` or `kiteline node remove`", leaders[0])
	}
	for _, addr := range p.where(status.silent) {
		if servesClients(ctx, addr, config) {
			return nil, fmt.Errorf("%s tells nothing on its port P+3, "+
				"but its etcd still runs; let it be reached, give it this binary, or stop it", addr)
		}
	}
	logs := p.where(func(s status) bool { return !s.silent() && !p.foreign(s) && (s.hasLog() || !s.Waiting) })
	if len(logs) == 0 {
		moved := slices.DeleteFunc(slices.Sorted(maps.Keys(p.of)), func(addr string) bool { return !p.competes(p.of[addr]) })
		if len(moved) > 0 {
			return nil, fmt.Errorf("%v have this cell's log, but it lists its members as %v; "+
				"if those are their old addresses, start them there again, "+
				"and nothing is lost; then move them one by one with `kiteline node replace`", moved, p.list.Addrs)
		}
		return nil, fmt.Errorf("no member that answers has a usable log (%s); start those that may have one; if none has, "+
			"move their folders aside, start them on empty ones, and run `kiteline recover`", p.describeDisks())
	}
	for _, addr := range p.list.Addrs {
		f.Disks[addr] = p.describe(p.of[addr])
	}
	f.Kept = p.where(func(s status) bool { return !s.silent() && !p.foreign(s) })
	f.Dropped = p.where(func(s status) bool { return s.silent() || p.foreign(s) })
	f.Lossless = len(logs) >= p.list.Majority()
	// The step in the version puts this list ahead of any that only the lost disks hold.
	f.list = ledger.Members{Cluster: p.list.Cluster, Version: p.list.Version + era, Addrs: f.Kept}
	return f, nil
}

func servesClients(ctx context.Context, addr string, config *tls.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", shiftPort(addr, clientPortOffset))
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// prevailingList returns the newest list of the cell to which the most disks belong.
func prevailingList(of map[string]status) (ledger.Members, error) {
	cells := map[string][]string{}
	for _, addr := range slices.Sorted(maps.Keys(of)) {
		if cluster := of[addr].Members.Cluster; cluster != "" {
			cells[cluster] = append(cells[cluster], addr)
		}
	}
	ranked := slices.SortedFunc(maps.Values(cells), func(a, b []string) int { return len(b) - len(a) })
	switch {
	case len(ranked) == 0:
		return ledger.Members{}, fmt.Errorf("none of %v answers with a log of the ledger; "+
			"start the control nodes that are left, and check --join and --secret-file",
			slices.Sorted(maps.Keys(of)))
	case len(ranked) > 1 && len(ranked[0]) == len(ranked[1]):
		return ledger.Members{}, fmt.Errorf("%v and %v have the disks of different cells; restart those of the wrong one on empty disks",
			ranked[0], ranked[1])
	}
	newest := slices.MaxFunc(ranked[0], func(a, b string) int { return cmp.Compare(of[a].Members.Version, of[b].Members.Version) })
	return of[newest].Members, nil
}

func (f *ForcedQuorum) askAll(ctx context.Context, addrs []string) map[string]status {
	return askAll(addrs, func(addr string) status { s, _ := askStatus(ctx, f.client, addr, ""); return s })
}

// Apply gives the new list to its members, and returns once the ledger serves again. If it fails, it takes the list back.
func (f *ForcedQuorum) Apply(ctx context.Context) (err error) {
	body, err := json.Marshal(f.list)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			f.tellAll(context.WithoutCancel(ctx), http.MethodDelete)
		}
	}()
	for _, addr := range f.Kept {
		if err := f.send(ctx, http.MethodPost, addr, body); err != nil {
			return fmt.Errorf("force the new list on %s: %w", addr, err)
		}
	}
	for {
		f.tellAll(ctx, http.MethodPatch)
		p := poll{f.list, f.askAll(ctx, f.Kept)}
		if len(p.where(func(s status) bool { return s.Voting && s.Members.Version >= f.list.Version })) >= f.list.Majority() {
			return nil
		}
		if !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the ledger has not restarted (%s); the logs of %s say why", p.describeDisks(), strings.Join(f.Kept, ", "))
		}
	}
}

// tellAll renews the list or takes it back. At a member that does not hear of it, the list lapses.
func (f *ForcedQuorum) tellAll(ctx context.Context, method string) {
	askAll(f.Kept, func(addr string) status { _ = f.send(ctx, method, addr, nil); return status{} })
}

func (f *ForcedQuorum) send(ctx context.Context, method, addr string, list []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, urls(addr, peerPortOffset).String()+forcePath, bytes.NewReader(list))
	if err != nil {
		return err
	}
	response, err := f.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New("it leads a ledger that is serving again, or could not read the list")
	}
	return nil
}

// serveForce takes a forced list. The list is kept in memory only, and is dropped if a leader
// turns up, so it changes no disk unless its cold start succeeds.
func (m *Member) serveForce(w http.ResponseWriter, r *http.Request) {
	var list ledger.Members
	if json.NewDecoder(r.Body).Decode(&list) != nil || !list.Has(m.cfg.Self) || m.Leads() && m.Voting() {
		w.WriteHeader(http.StatusConflict)
		return
	}
	m.cfg.Log.Warn("the operator forces a new member list", "members", list.Addrs)
	m.forced.set(&list)
}

// A forcedList is the list that the operator has forced, until there is a leader or their command has ceased to wait for one.
// It counts from its first renewal, since a member that was paused may read it long after that command has failed.
type forcedList struct {
	mu      sync.Mutex
	list    *ledger.Members
	asked   time.Time
	renewed bool
}

// forcedTTL outlasts a round of the command in which a member is silent.
const forcedTTL = 2*answerTTL + time.Second

func (f *forcedList) set(list *ledger.Members) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.list, f.asked, f.renewed = list, time.Now(), false
}

func (f *forcedList) renew() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.asked) <= forcedTTL {
		f.asked, f.renewed = time.Now(), true
	}
}

func (f *forcedList) get() *ledger.Members {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.renewed || time.Since(f.asked) > forcedTTL {
		return nil
	}
	return f.list
}

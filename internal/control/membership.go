package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	ledgermember "kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// NamedNode is the part of a request that names a node.
type NamedNode struct {
	InCell
	Name string `path:"node"`
}

// A nodeSnapshot is the nodes' records and the member list at one revision, with what each member
// was doing just after it. An operator's request is decided from one, and is committed only
// if no control node's record and not the list has changed since. So of two requests that
// are each safe alone, the second sees the first.
type nodeSnapshot struct {
	nodes  []ledger.Node
	list   ledger.Members // Its Rev is 0 with an etcd of the operator's.
	states map[string]ledgermember.Health
}

// readNodes asks the members for their states only if poll says so, since a silent one takes a while.
func (s *server) readNodes(ctx context.Context, poll func(nodeSnapshot) bool) (c nodeSnapshot, _ *api.Error) {
	res, err := s.ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.MembersKey), ledger.GetPrefix(ledger.NodesPrefix)}})
	if err == nil {
		c.list, err = ledger.DecodeMembers(res.Ops[0].Entry())
	}
	if err != nil {
		return c, refuse(api.Unavailable, "%v", err)
	}
	for _, e := range res.Ops[1].Entries {
		if n, err := ledger.DecodeNode(e); err == nil { // The mirror reports a record that cannot be read.
			c.nodes = append(c.nodes, n)
		}
	}
	if c.list.Rev != 0 && poll(c) {
		c.states = s.memberStates(context.WithoutCancel(ctx), c.list)
	}
	return c, nil
}

func always(nodeSnapshot) bool { return true }

// ifMember polls the members for a request about one of them.
func ifMember(name string) func(nodeSnapshot) bool {
	return func(c nodeSnapshot) bool { n, _ := c.named(name); return c.isMember(n) }
}

// commit runs steps unless what the snapshot rests on, or one of the further compares, has changed.
func (s *server) commit(ctx context.Context, c nodeSnapshot, further []ledger.Compare, steps ...ledger.Op) *api.Error {
	t := ledger.Txn{If: append(further, ledger.Unchanged(ledger.MembersKey, c.list.Rev)), Then: steps}
	for _, n := range c.nodes {
		if c.states != nil && c.isMember(n) {
			t.If = append(t.If, ledger.Unchanged(ledger.NodeKey(n.Name), n.Rev))
		}
	}
	if res, err := s.ledger.Do(ctx, t); err != nil {
		return refuse(api.Unavailable, "%v", err)
	} else if !res.OK {
		return refuse(api.Unavailable, "the cell's nodes changed meanwhile; ask again")
	}
	return nil
}

func (c nodeSnapshot) named(name string) (ledger.Node, bool) {
	if i := slices.IndexFunc(c.nodes, func(n ledger.Node) bool { return n.Name == name }); i >= 0 {
		return c.nodes[i], true
	}
	return ledger.Node{}, false
}

// at returns the control node that registered last at addr, if any did.
func (c nodeSnapshot) at(addr string) (latest ledger.Node) {
	for _, n := range c.nodes {
		if n.Role == ledger.Control && n.Addr == addr && n.Run > latest.Run {
			latest = n
		}
	}
	return latest
}

func (c nodeSnapshot) isMember(n ledger.Node) bool {
	return n.Role == ledger.Control && slices.Contains(c.list.WithJoining(), n.Addr) && c.at(n.Addr).Name == n.Name
}

// voters counts the members that vote, are not about to stop, and could follow one leader, but for the one at except.
func (c nodeSnapshot) voters(except string) (most int) {
	staying := slices.DeleteFunc(slices.Clone(c.list.Addrs), func(addr string) bool {
		return addr == except || !c.states[addr].Votes() || c.at(addr).Drain
	})
	for _, leader := range staying {
		most = max(most, len(slices.DeleteFunc(slices.Clone(staying), func(addr string) bool {
			return slices.Contains(c.states[leader].Unreached, addr) || slices.Contains(c.states[addr].Unreached, leader)
		})))
	}
	return most
}

func (c nodeSnapshot) changing() bool { return c.list.Joining != "" || c.list.Leaving != "" }

func (c nodeSnapshot) describe() api.MemberList {
	list := api.MemberList{Members: []api.Member{}, Joining: c.list.Joining, Leaving: c.list.Leaving}
	for _, addr := range c.list.WithJoining() {
		list.Members = append(list.Members, api.Member{Name: c.at(addr).Name, Addr: addr, State: string(c.states[addr].State)})
	}
	return list
}

// mayDrain refuses to stop a voter that the ledger cannot do without.
func (c nodeSnapshot) mayDrain(n ledger.Node) *api.Error {
	switch left := c.voters(n.Addr); {
	case !c.isMember(n) || !c.states[n.Addr].Votes() && left >= c.list.Majority():
		return nil
	case c.changing():
		return errChanging()
	case left < c.list.Majority():
		return refuse(api.Unsafe,
			"draining %s would stop the ledger: %d of its %d members would be left voting and in reach of each other, and it needs %d; "+
				"`kiteline node members` shows them; first bring back, replace or demote the others",
			n.Name, left, len(c.list.Addrs), c.list.Majority())
	}
	return nil
}

// awaitDispensable returns once the ledger can do without this drained node.
// Another member may have been lost since the drain was accepted.
func (s *server) awaitDispensable(ctx context.Context) {
	warnings := rate.Sometimes{Interval: retry.LogInterval}
	for again := ctx.Err() == nil; again; again = clock.Sleep(ctx, time.Second) {
		c, refusal := s.readNodes(ctx, ifMember(s.name))
		if self, _ := c.named(s.name); refusal == nil {
			refusal = c.mayDrain(self)
		}
		if refusal == nil {
			return
		}
		warnings.Do(func() { slog.Warn("cannot stop yet", "err", refusal) })
	}
}

// mayDrainStore refuses a drain that would wait for ever for another, which would wait for it.
// Otherwise it returns the compares that keep that true.
func (c nodeSnapshot) mayDrainStore(n ledger.Node) (unchanged []ledger.Compare, _ *api.Error) {
	var draining []string
	var listed, staying []ledger.Node
	for _, store := range c.nodes {
		if store.Role != ledger.Store {
			continue
		}
		listed, unchanged = append(listed, store), append(unchanged, ledger.Unchanged(ledger.NodeKey(store.Name), store.Rev))
		if store.Drain {
			draining = append(draining, store.Name)
		} else if store.Name != n.Name {
			staying = append(staying, store)
		}
	}
	if len(draining) > 0 && !ledger.QuorumWithoutOne(listed).MetBy(staying) {
		return nil, refuse(api.Unsafe,
			"%s has been drained, and too few stores would be left without %s too; start it again first, or add a store", draining[0], n.Name)
	}
	return unchanged, nil
}

func errChanging() *api.Error {
	return refuse(api.Unsafe, "the ledger's members are being changed; wait until `kiteline node members` shows that done, "+
		"or cancel it by demoting the node that is joining, or adding the one that is leaving")
}

// change returns the record that asks the leader to add the node at one address and to drop the
// member at another. Either may be "". What is done or asked already changes nothing, so a
// request may be repeated, and the opposite of a pending request cancels it.
func (c nodeSnapshot) change(add, drop string) (ledger.Members, *api.Error) {
	next := c.list
	if drop != "" && drop == next.Joining {
		next.Joining, next.Leaving = "", "" // A replacement is called off as a whole.
	}
	if add != "" && add == next.Leaving {
		next.Leaving = ""
	}
	if next.Has(add) || add == next.Joining {
		add = ""
	}
	if !next.Has(drop) || drop == next.Leaving {
		drop = ""
	}
	switch {
	case add == "" && drop == "":
		return next, nil
	case next.Joining != "" || next.Leaving != "":
		return next, errChanging()
	}
	next.Joining, next.Leaving = add, drop
	after, voters := next.Changed(), c.voters(drop)
	if add != "" {
		voters++
	}
	if voters < after.Majority() {
		return next, refuse(api.Unsafe, "that would stop the ledger: %d of its %d members would be voting, and it would need %d; "+
			"`kiteline node members` shows them; first bring back, replace or remove those that do not vote",
			voters, len(after.Addrs), after.Majority())
	}
	return next, nil
}

// steps returns what writes next, if it differs from the snapshot.
func (c nodeSnapshot) steps(next ledger.Members) []ledger.Op {
	if next.Joining == c.list.Joining && next.Leaving == c.list.Leaving {
		return nil
	}
	return ledger.SetMembers(next).Then
}

// address returns the address of a control node that is given by its name or by its address.
func (c nodeSnapshot) address(who string) (string, *api.Error) {
	if n, ok := c.named(who); ok && n.Role == ledger.Control {
		return n.Addr, nil
	}
	if _, _, err := net.SplitHostPort(who); err != nil && who != "" {
		return "", refuse(api.NotFound,
			"there is no control node %q; a new one must be running before it is added; `kiteline node list` shows them", who)
	}
	return who, nil
}

// mayJoin refuses a node that could not catch up, since that would hold up all other changes.
func (s *server) mayJoin(ctx context.Context, c nodeSnapshot, addr string) *api.Error {
	if addr == "" || slices.Contains(c.list.WithJoining(), addr) {
		return nil
	}
	only := ledger.Members{Cluster: c.list.Cluster, Joining: addr}
	state := s.memberStates(ctx, only)[addr].State
	if c.at(addr).State != ledger.Up || state == ledgermember.Silent || state == ledgermember.Refused {
		return refuse(api.Unsafe, "no control node of this cell is up and ready to join at %s (its member is %s); "+
			"start one there on an empty folder, and let the others reach its ports P+2 and P+3", addr, state)
	}
	return nil
}

func errOwnEtcd() *api.Error {
	return refuse(api.BadRequest, "this cell keeps its ledger in an etcd of your own, whose members are changed with etcdctl")
}

func (s *server) listMembers(ctx context.Context, _ *InCell) (*output[api.MemberList], error) {
	c, refusal := s.readNodes(ctx, always)
	if refusal == nil && c.list.Rev == 0 {
		refusal = errOwnEtcd()
	}
	return respond(c.describe(), refusal)
}

// changeMembers records the request, and leaves the rest to the ledger's leader.
func (s *server) changeMembers(ctx context.Context, in *struct {
	InCell
	Body api.MemberChange
},
) (*output[api.MemberList], error) {
	c, refusal := s.readNodes(ctx, always)
	if refusal != nil {
		return nil, reply(refusal)
	}
	add, unknownAdd := c.address(in.Body.Add)
	drop, unknownDrop := c.address(in.Body.Remove)
	switch {
	case c.list.Rev == 0:
		refusal = errOwnEtcd()
	case unknownAdd != nil:
		refusal = unknownAdd
	case unknownDrop != nil:
		refusal = unknownDrop
	case add == drop:
		refusal = refuse(api.BadRequest,
			"name a node to add, another to remove, or both; a member whose name has moved to a new address is given as HOST:PORT")
	case add != "" && drop != "" && !c.list.Has(drop) && !c.list.Has(add):
		refusal = refuse(api.NotFound, "%s is not a member of the ledger; `kiteline node members` shows them", in.Body.Remove)
	default:
		refusal = s.mayJoin(ctx, c, add)
	}
	if refusal != nil {
		return nil, reply(refusal)
	}
	next, refusal := c.change(add, drop)
	if refusal == nil {
		refusal = s.commit(ctx, c, nil, c.steps(next)...)
	}
	if c.list = next; add != "" && c.states[add].State == "" {
		c.states[add] = ledgermember.Health{State: ledgermember.Waiting}
	}
	return respond(c.describe(), refusal)
}

// removeNode deletes the record of a node that has stopped, and has a member
// leave the ledger.
func (s *server) removeNode(ctx context.Context, in *NamedNode) (*output[api.Removal], error) {
	stopped, refusal := s.awaitSilence(ctx, in.Name)
	if refusal != nil {
		return nil, reply(refusal)
	}
	c, refusal := s.readNodes(ctx, ifMember(in.Name))
	n, ok := c.named(in.Name)
	next := c.list
	switch {
	case refusal != nil || !ok:
		return respond(api.Removal{}, refusal)
	case n.Run != stopped:
		refusal = refuse(api.Live, "%s has just started again", n.Name)
	case c.isMember(n):
		next, refusal = c.change("", n.Addr)
	case n.Role == ledger.Store && !s.onS3:
		refusal = s.mayRemoveStore(ctx, n.Name)
	}
	if refusal == nil {
		removal := ledger.RemoveNode(n)
		refusal = s.commit(ctx, c, removal.If, append(c.steps(next), removal.Then...)...)
	}
	return respond(api.Removal{Removed: true, WasMember: c.isMember(n), Cell: s.cells.Name()}, refusal)
}

// awaitSilence refuses a node whose process answers, or from which a heartbeat comes within a few
// intervals. Otherwise it returns the incarnation that has stopped. The node's state would prove
// nothing: one that has just died is still up, and one that is cut off from control is down.
func (s *server) awaitSilence(ctx context.Context, name string) (run uint64, _ *api.Error) {
	res, err := s.ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.NodeKey(name))}})
	if err != nil {
		return 0, refuse(api.Unavailable, "%v", err)
	}
	n, _ := ledger.DecodeNode(res.Ops[0].Entry()) // A record that cannot be read counts as absent.
	succeeded := slices.ContainsFunc(s.mirror.Nodes(), func(later ledger.Node) bool { return later.Addr == n.Addr && later.Run > n.Run })
	if n.Name == "" || succeeded {
		return n.Run, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*heartbeat.Interval(n.Role))
	defer cancel()
	_, err = node.FetchSuperblock(ctx, s.peers, n.Addr)
	if err != nil && n.State != ledger.Down {
		<-ctx.Done()
	}
	switch {
	case err != nil && !s.health.Hears(s.monotonic.Now(), n):
		return n.Run, nil
	case n.Drain:
		return 0, refuse(api.Unavailable, "%s is still draining; ask again once it has stopped", name)
	}
	return 0, refuse(api.Live, "%s is up; retire it first with `kiteline node drain %[1]s`, or stop its process", name)
}

var errUnrecovered = errors.New("it may hold some that the last recovery did not find; start it, and if it says so, " +
	"run `kiteline recover` again with every store; if its disk is lost, start it once on an empty one")

// mayRemoveStore refuses a store that may have the only copy of a pack, or one of too few.
func (s *server) mayRemoveStore(ctx context.Context, name string) *api.Error {
	unrecovered, err := ledger.IsUnrecovered(ctx, s.ledger, name)
	if err != nil {
		return refuse(api.Unavailable, "%v", err)
	}
	if err = storeIsSpare(s.cell, name); unrecovered {
		err = errUnrecovered
	}
	if err != nil {
		return refuse(api.Unsafe, "the packs of %s are not safe without it: %v", name, err)
	}
	return nil
}

// storeIsSpare returns nil if the stores that are up say that they hold every pack without
// the one named, and without any other that is not up.
func storeIsSpare(c *cell.Cell, name string) error {
	c.Open()
	defer c.Close()
	stores := c.Nodes(ledger.Store)
	up := slices.DeleteFunc(slices.Clone(stores), func(m *cell.Node) bool { return m.Name == name || m.State != ledger.Up })
	records := func(nodes []*cell.Node) (records []ledger.Node) {
		for _, n := range nodes {
			records = append(records, n.Node)
		}
		return records
	}
	need := ledger.QuorumWithoutOne(records(stores))
	if need.Stores = max(1, need.Stores); !need.MetBy(records(up)) {
		return fmt.Errorf("%d other stores are up, and %v must be; start or add a store first", len(up), need)
	}
	for _, holder := range up {
		for _, absent := range stores {
			if !slices.Contains(up, absent) && !slices.Contains(holder.Report.Covers, absent.Name) {
				return fmt.Errorf("%s has not finished copying its share of them, which starts 30 s after %s went down; "+
					"ask again later, and see kiteline_store_wanting_packs if this lasts", holder.Name, absent.Name)
			}
		}
	}
	return nil
}

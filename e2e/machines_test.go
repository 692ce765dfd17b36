package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// machines is a cell whose control nodes each have a network namespace, and a cable to a bridge.
// When one loses power its peers get no reset, as on real machines.
type machines struct {
	*manualCell
	holders map[*manualNode]*exec.Cmd // Each keeps a namespace alive.
}

func hasOnlyLoopback() bool {
	return !slices.ContainsFunc(must(net.Interfaces()), func(i net.Interface) bool {
		return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp
	})
}

// needDefaultRoute gives a network of the test's own a default route, by a link that leads nowhere.
func needDefaultRoute(t *testing.T) {
	if hasOnlyLoopback() {
		c := &machines{manualCell: &manualCell{cell: &cell{t: t}}}
		c.shell(nil, "ip link add out type veth peer name end; ip link set out up; ip link set end up")
		c.shell(nil, "ip addr add 10.9.9.1/24 dev out; ip route add default dev out")
	}
}

// needOwnNetwork demands a network of the test's own, which `go run ./scripts/e2e` gives it.
func needOwnNetwork(t *testing.T) {
	if !hasOnlyLoopback() {
		t.Skip("this test changes the network, so run it with `go run ./scripts/e2e`")
	}
}

func startMachines(t *testing.T, flags ...string) *machines {
	needOwnNetwork(t)
	c := &machines{planCell(t), map[*manualNode]*exec.Cmd{}}
	c.shell(nil, "ip link add br0 address 02:00:00:00:00:01 type bridge && ip addr add 10.9.0.1/24 dev br0 && ip link set br0 up")
	t.Cleanup(func() { c.shell(nil, "ip link del br0") })
	c.join, c.API = nil, nil
	for _, n := range c.nodes {
		if n.host = "10.9.0.1"; n.role == ledger.Control {
			n.host, n.flags = fmt.Sprint("10.9.0.", 10+len(c.join)), flags
			c.join, c.API = append(c.join, n.addr()), append(c.API, n.url())
		}
		n.flags = append(slices.Clip(n.flags), "--listen", n.host)
	}
	c.Edges, c.operator = []string{c.node("edge-0").url()}, api.NewClient(c.API, c.AdminToken, nil)
	for _, n := range c.nodes {
		if n.role == ledger.Control {
			c.powerOn(n)
			t.Cleanup(func() { c.powerOff(n) })
		} else {
			n.start()
		}
	}
	awaitReady(c.nodes...)
	return c
}

// shell runs a script on a node's machine, or beside the bridge if n is nil.
func (c *machines) shell(n *manualNode, script string, args ...any) string {
	c.t.Helper()
	command := []string{"sh", "-ec", fmt.Sprintf(script, args...)}
	if n != nil {
		command = slices.Concat(n.wrapper, command)
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin")
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.t.Fatalf("%q: %v: %s", command, err, out)
	}
	return string(out)
}

func (c *machines) powerOn(n *manualNode) {
	holder := exec.Command("unshare", "--net", "sh", "-c", "echo; exec sleep infinity")
	holder.SysProcAttr = up.ChildAttributes()
	ready := must(holder.StdoutPipe())
	check(holder.Start())
	must(ready.Read(make([]byte, 1)))
	c.holders[n], n.wrapper = holder, []string{"nsenter", "--net", "--target", strconv.Itoa(holder.Process.Pid)}
	c.shell(nil, "ip link add %s type veth peer name eth0 address 02:00:00:00:00:%s netns %d; ip link set %[1]s master br0 up",
		n.name, strings.TrimPrefix(n.host, "10.9.0."), holder.Process.Pid)
	c.shell(n, "ip link set lo up; ip addr add %s/24 dev eth0; ip link set eth0 up", n.host)
	n.start()
}

func (c *machines) powerOff(n *manualNode) {
	if holder := c.holders[n]; holder != nil {
		c.shell(nil, "ip link del %s", n.name)
		killNodes(n)
		_ = holder.Process.Kill()
		_ = holder.Wait()
		delete(c.holders, n)
	}
}

// drop has a machine's firewall discard the incoming packets that match.
func (c *machines) drop(n *manualNode, match string, args ...any) {
	c.shell(n, `nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in %s drop'`,
		fmt.Sprintf(match, args...))
}

// stuck reports whether a send buffer of one member's towards another is full.
func (c *machines) stuck(from, to *manualNode) bool {
	for line := range strings.Lines(c.shell(from, "ss -tnmHO state established 'sport = :%d and dst %s'", from.port+3, to.host)) {
		var size, queued, unused int
		_, memory, _ := strings.Cut(line, ",tb")
		if _, err := fmt.Sscanf(memory, "%d,f%d,w%d", &size, &unused, &queued); err == nil && queued >= size {
			return true
		}
	}
	return false
}

// leaderAmong asks only some of the control nodes, and waits until one of them leads.
func (c *machines) leaderAmong(nodes []*manualNode) (leader *manualNode) {
	eventually(c.t, "a leader", func() bool {
		list, _ := api.NewClient([]string{nodes[0].url()}, c.AdminToken, nil).Members(c.t.Context())
		for _, m := range list.Members {
			if m.State == "leader" {
				leader = c.node(m.Name)
			}
		}
		return slices.Contains(nodes, leader)
	})
	return leader
}

func (c *manualCell) otherControls(than *manualNode) []*manualNode {
	return slices.DeleteFunc(c.ofRole(ledger.Control), func(n *manualNode) bool { return n == than })
}

// expectNoHold watches the feed for a while, from the moment at which something is done.
func (s *auditedShow) expectNoHold(watch time.Duration, what string, do func()) {
	s.t.Helper()
	longestHold, end := s.timeFeed(), time.Now().Add(watch)
	do()
	time.Sleep(time.Until(end))
	hold := longestHold()
	if s.t.Logf("after %s, the feed stood still for %v", what, hold); hold > 3*time.Second {
		s.t.Errorf("after %s, the feed stood still for over 3 s", what)
	}
}

// The leader's machine loses power. By the time that it is back, or is taken off the list, the
// new leader cannot write to the stream that it has open to it.
//
//e2e:cores 3
func TestTheEndOfASilentlyDeadMemberHoldsNoFeed(t *testing.T) {
	c := startMachines(t, "--admission=off")
	s := c.openAuditedShow(1)
	for range 9 {
		must(c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin}))
	}
	for _, demote := range []bool{false, false, true} {
		dead := c.leader()
		c.powerOff(dead)
		leader := c.leaderAmong(c.otherControls(dead))
		for end := time.Now().Add(12 * time.Second); !c.stuck(leader, dead) && time.Now().Before(end); {
			time.Sleep(20 * time.Millisecond)
		}
		if demote {
			s.expectNoHold(7*time.Second, "its demotion", func() {
				must(api.NewClient([]string{leader.url()}, c.AdminToken, nil).ChangeMembers(t.Context(), api.MemberChange{Remove: dead.name}))
			})
		} else {
			s.expectNoHold(7*time.Second, "its return", func() { c.powerOn(dead) })
			awaitReady(dead)
		}
	}
}

// A firewall between the control nodes forgets their connections, twice. New ones work at once.
//
//e2e:cores 3
func TestTheLedgerOutlivesConnectionsThatAreSilentlyDropped(t *testing.T) {
	c := startMachines(t)
	s := c.openAuditedShow(2)
	for range 2 {
		s.expectNoHold(7*time.Second, "the loss of the members' connections", func() {
			for _, n := range c.ofRole(ledger.Control) {
				var pairs []string
				for line := range strings.Lines(c.shell(n, "ss -tnH state established '( sport = :%d or dport = :%d or dport = :%d )'",
					n.port+3, c.otherControls(n)[0].port+3, c.otherControls(n)[1].port+3)) {
					fields := strings.Fields(line)
					_, here, _ := net.SplitHostPort(fields[2])
					_, there, _ := net.SplitHostPort(fields[3])
					pairs = append(pairs, there+" . "+here)
				}
				c.drop(n, "tcp sport . tcp dport { %s }", strings.Join(pairs, ", "))
			}
		})
		s.audit("the loss of the members' connections")
	}
}

//e2e:shared 2
func TestAMemberThatHoldsTheLedgerTogetherIsNotDrained(t *testing.T) {
	c := startMachines(t)
	cut := func(a, b *manualNode) {
		c.drop(a, "ip saddr %s", b.host)
		c.drop(b, "ip saddr %s", a.host)
		time.Sleep(4 * time.Second)
	}
	expectRefusal := func(n *manualNode) {
		t.Helper()
		if _, err := api.NewClient([]string{n.url()}, c.AdminToken, nil).Drain(t.Context(), n.name); api.CodeOf(err) != api.Unsafe {
			t.Fatalf("the drain of %s, without which no two members reach each other, gets %v", n.name, err)
		}
	}

	t.Log("the followers cannot reach each other")
	leader := c.leader()
	far, middle := c.otherControls(leader)[0], c.otherControls(leader)[1]
	cut(far, middle)
	expectRefusal(leader)
	c.shell(far, "nft flush ruleset")
	c.shell(middle, "nft flush ruleset")

	t.Log("the leader and a follower cannot")
	cut(leader, far)
	expectRefusal(middle)
	if c.leaderAmong([]*manualNode{middle, leader, far}) == leader {
		far.awaitUnready("cannot reach the leader")
		list := must(api.NewClient([]string{middle.url()}, c.AdminToken, nil).Members(t.Context()))
		if !slices.Contains(list.Members, api.Member{Name: far.name, Addr: far.addr(), State: "cut-off"}) {
			t.Errorf("the members are %+v", list.Members)
		}
	}
	must(api.NewClient([]string{middle.url()}, c.AdminToken, nil).Drain(t.Context(), far.name))
}

package member

import (
	"errors"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/testaddr"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

var (
	patience = flag.Duration("patience", time.Minute, "how long to wait for anything")
	rounds   = flag.Int("rounds", 4, "how many rounds of random faults to run")
	seed     = flag.Uint64("seed", 1, "the seed of the random faults")
)

func TestAMemberReturnsToAQuorumWithAnyDisk(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.write(10)
	for _, disk := range []string{"intact", "empty", "old"} {
		leader, _, _ := c.roles()
		rewind := c.backUp(leader)
		c.write(10)
		c.kill(leader)
		switch disk {
		case "empty":
			c.wipe(leader)
		case "old":
			rewind()
		}
		c.write(10)
		c.start(leader)
		c.verify(0, 1, 2)
	}
}

// Plain etcd loses every write here: the two members that lack them are a majority.
func TestARolledBackMemberAndALaggingOneWaitForTheThird(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	c.write(10)
	_, _, lagging := c.roles()
	rolledBack := (lagging + 1) % 3
	third := (lagging + 2) % 3
	rewind := c.backUp(rolledBack)
	c.kill(lagging)
	c.write(100)
	c.kill(rolledBack, third)
	rewind()

	c.start(lagging, rolledBack)
	c.expectSilence(lagging, rolledBack)
	c.start(third)
	c.verify(0, 1, 2)
}

func TestAMemberThatSleptIsNoQuorumForAnEmptyOne(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	leader, wiped, sleeper := c.roles()
	c.signal(syscall.SIGSTOP, sleeper)
	c.write(100)
	c.kill(leader, wiped)
	c.wipe(wiped)
	c.start(wiped)
	c.signal(syscall.SIGCONT, sleeper)

	c.expectSilence(wiped)
	if c.tryWrite() {
		t.Fatal("a write was acknowledged with one member")
	}
	c.start(leader)
	c.awaitVoting(leader, wiped)
	c.verify(0, 1, 2)
}

func TestAWatchMissesNothingWhileMembersFail(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	var mu sync.Mutex
	seen := map[string]int64{}
	go c.client.Watch(t.Context(), "ack/", func(u ledger.Update) {
		mu.Lock()
		defer mu.Unlock()
		for _, e := range u.Events {
			if _, again := seen[e.Key]; again && !u.Snapshot {
				t.Errorf("the watch repeated %s", e.Key)
			}
			seen[e.Key] = e.Rev
		}
	})
	caughtUp := func() {
		t.Helper()
		c.write(10)
		c.eventually("the watch has seen every write", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(seen) == len(c.acked)
		})
	}
	caughtUp()

	leader, _, _ := c.roles()
	c.signal(syscall.SIGSTOP, leader)
	caughtUp()
	c.signal(syscall.SIGCONT, leader)

	leader, second, _ := c.roles()
	c.kill(leader, second)
	c.start(leader, second)
	caughtUp()
	c.verify(0, 1, 2)

	leader, _, _ = c.roles()
	c.signal(syscall.SIGTERM, leader)
	caughtUp()
	c.reap(leader)
}

func TestARottenLogIsPassedOverButAMajorityOfThemIsNot(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	spoil := func(i int, pattern string) {
		files, _ := filepath.Glob(filepath.Join(c.configs[i].Dir, "*", "member", pattern))
		for _, file := range files {
			c.must(os.WriteFile(file, []byte(strings.Repeat("rot", 10000)), 0o600))
		}
	}
	c.write(10)
	c.verify(0, 1, 2)
	c.kill(0, 1, 2)
	spoil(0, "snap/db")
	c.start(0, 1, 2)
	c.verify(0, 1, 2)

	c.kill(0, 1, 2)
	spoil(0, "snap/db")
	spoil(1, "snap/db")
	c.wipe(2)
	c.start(0, 1, 2)
	c.expectSilence(0, 1, 2)
}

// writeFor writes without pause for d, and then for as long as then runs.
func (c *cell) writeFor(d time.Duration, then func()) {
	done := make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() {
		for !closed(done) {
			c.tryWrite()
		}
	})
	defer writing.Wait()
	defer close(done)
	time.Sleep(d)
	then()
}

// Each round damages at most one disk, and then kills members at random moments
// of their return, and often all of them, while writes go on.
func TestNoAcknowledgedWriteIsLostToRandomFaults(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	r := rand.New(rand.NewPCG(*seed, 0))
	for range *rounds {
		victim := r.IntN(3)
		damage := []func(){func() { c.wipe(victim) }, c.backUp(victim)}[r.IntN(2)]
		c.writeFor(100*time.Millisecond, func() {
			c.kill(victim)
			damage()
			c.start(victim)
			for range 3 {
				time.Sleep(time.Duration(r.IntN(900)) * time.Millisecond)
				some := r.Perm(3)[:1+r.IntN(3)]
				c.kill(some...)
				c.start(some...)
			}
			c.awaitVoting(0, 1, 2)
		})
		c.write(1)
		c.verify(0, 1, 2)
	}
	t.Logf("%d writes were acknowledged", len(c.acked))
}

// Five members are to survive the loss or the rollback of two disks.
func TestFiveMembersLoseNoAcknowledgedWriteToRandomFaults(t *testing.T) {
	t.Parallel()
	c, all := newCellOf(t, 5, 5), []int{0, 1, 2, 3, 4}
	c.addStores()
	r := rand.New(rand.NewPCG(*seed, 2))
	for range *rounds {
		victims := r.Perm(5)[:2]
		var damages []func()
		for _, victim := range victims {
			damages = append(damages, []func(){func() { c.wipe(victim) }, c.backUp(victim)}[r.IntN(2)])
		}
		c.writeFor(100*time.Millisecond, func() {
			at := r.IntN(3)
			for strike := range 4 {
				some := r.Perm(5)[:1+r.IntN(5)]
				if strike == at {
					some = slices.Compact(slices.Sorted(slices.Values(append(some, victims...))))
				}
				if c.kill(some...); strike == at {
					damages[0]()
					damages[1]()
				}
				c.start(some...)
				time.Sleep(time.Duration(r.IntN(900)) * time.Millisecond)
			}
			c.awaitVoting(all...)
		})
		c.write(1)
		c.verify(all...)
	}
	t.Logf("%d writes were acknowledged", len(c.acked))
}

// crashWhileJoining restarts a member, and kills it once the leader has admitted it.
func (c *cell) crashWhileJoining(i int) {
	c.kill(i)
	c.start(i)
	c.eventually("the member is admitted", func() bool { return c.enrolled(i) })
	c.kill(i)
}

// enrolled reports whether a leader has admitted a member's present incarnation.
func (c *cell) enrolled(i int) bool {
	p := poll{of: c.statuses()}
	_, invited := p.invitation(c.configs[i].Self)
	return invited && !p.of[c.configs[i].Self].silent()
}

func (c *cell) statuses() map[string]status {
	return askAll(c.configs[0].Seeds, func(addr string) status { s, _ := askStatus(c.Context(), c.peers, addr, ""); return s })
}

func TestTwoMembersOfFiveAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 5, 5)
	c.crashWhileJoining(4)
	c.crashWhileJoining(3)
	c.write(10)

	// With one of them still away, the other can come back.
	c.start(3)
	c.awaitVoting(3)
	c.crashWhileJoining(3)
	c.write(10)
	c.kill(2)
	for end := time.Now().Add(3 * ledger.MaxElection); time.Now().Before(end); {
		if c.tryWrite() {
			t.Fatal("a write was acknowledged with three of five members dead")
		}
	}
	c.kill(0, 1)
	c.wipe(0)
	c.wipe(1)
	c.start(0, 1, 2, 3, 4)
	c.verify(0, 1, 2, 3, 4)
}

// list returns the member list, once the ledger can be read.
func (c *cell) list() (list ledger.Members) {
	c.eventually("the member list is read", func() bool {
		res, err := c.client.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.MembersKey)}})
		if err == nil {
			list, err = ledger.DecodeMembers(res.Ops[0].Entry())
		}
		return err == nil
	})
	return list
}

// Each round replaces a member, and kills nodes at random moments of that, often all of them.
// One disk comes back empty, or with the list of before the change. The nodes that have been
// removed keep running on the disks that they had.
func TestNoAcknowledgedWriteIsLostWhileMembersAreReplaced(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 3, 5)
	c.addStores()
	r := rand.New(rand.NewPCG(*seed, 1))
	members, others := []int{0, 1, 2}, []int{3, 4}
	for range *rounds {
		leaving, joining := &members[r.IntN(3)], &others[r.IntN(2)]
		change := func(list ledger.Members) ledger.Members {
			list.Leaving, list.Joining = c.configs[*leaving].Self, c.configs[*joining].Self
			return list
		}
		want := change(c.list()).Changed().Addrs
		victim := slices.DeleteFunc(slices.Clone(members), func(i int) bool { return i == *leaving })[r.IntN(2)]
		damage := []func(){func() { c.wipe(victim) }, c.backUp(victim)}[r.IntN(2)]
		c.writeFor(50*time.Millisecond, func() {
			c.eventually("the change is asked for", func() bool {
				list := c.list()
				if list.Leaving != "" || slices.Equal(list.Addrs, want) {
					return true
				}
				_, _ = c.client.Do(c.Context(), ledger.SetMembers(change(list))) // The next read shows the outcome.
				return false
			})
			for strike := range 3 {
				time.Sleep(time.Duration(r.IntN(900)) * time.Millisecond)
				some := r.Perm(5)[:min(5, 1+r.IntN(7))]
				if strike == 0 && !slices.Contains(some, victim) {
					some = append(some, victim)
				}
				if c.kill(some...); strike == 0 {
					damage()
				}
				c.start(some...)
			}
			c.eventually("the change is complete", func() bool { list := c.list(); return slices.Equal(list.Addrs, want) && list.Leaving == "" })
			*leaving, *joining = *joining, *leaving
			c.awaitVoting(members...)
		})
		c.write(1)
		c.verify(members...)
	}
	t.Logf("%d writes were acknowledged", len(c.acked))
}

// The three disks of the old list all say that it is still in force, and the newest writes are on none of them.
func TestAColdStartFindsANewerListInTheLog(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 3, 4)
	const rewound, lagging, replaced, newcomer = 0, 1, 2, 3
	c.write(10)
	path := filepath.Join(c.configs[lagging].Dir, listFile)
	oldList, err := os.ReadFile(path)
	c.must(err)
	rewind := c.backUp(rewound)
	c.kill(replaced)
	c.eventually("the member is replaced", func() bool {
		list := c.list()
		if list.Leaving == "" && list.Has(c.configs[replaced].Self) {
			list.Leaving, list.Joining = c.configs[replaced].Self, c.configs[newcomer].Self
			_, _ = c.client.Do(c.Context(), ledger.SetMembers(list)) // The next read shows the outcome.
		}
		return c.answers(newcomer)
	})
	c.kill(lagging)
	c.must(os.WriteFile(path, oldList, 0o600)) // As if it had died before it saved the new one.
	c.write(100)
	c.kill(rewound, newcomer)
	rewind()

	c.start(rewound, lagging, replaced)
	c.expectSilence(rewound, lagging, replaced)
	c.start(newcomer)
	c.verify(rewound, lagging, newcomer)
}

func TestTheLastMemberIsForcedToGoOnAlone(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.write(10)
	leader, second, third := c.roles()
	c.kill(second, third)
	var plan *ForcedQuorum
	c.eventually("the leader has stepped down", func() bool {
		plan, _ = PlanForcedQuorum(c.Context(), []string{c.configs[leader].Self}, c.identity.TLS())
		return plan != nil
	})
	if plan.Lossless || len(plan.Dropped) != 2 {
		t.Errorf("the plan understates its risk: %+v", plan)
	}
	c.must(plan.Apply(c.Context()))
	c.write(10)

	// The two that were given up are a majority of their own list, and must not serve.
	c.kill(leader)
	c.start(0, 1, 2)
	c.verify(leader)
	c.expectSilence(second, third)
}

func TestAForcedQuorumThatFailedHasNoLaterEffect(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.write(10)
	c.kill(0, 1, 2)
	c.start(0, 1)
	var plan *ForcedQuorum
	c.eventually("two members answer", func() bool {
		plan, _ = PlanForcedQuorum(c.Context(), c.configs[0].Seeds, c.identity.TLS())
		return plan != nil && len(plan.Kept) == 2
	})
	second := slices.IndexFunc(c.configs, func(cfg Config) bool { return cfg.Self == plan.Kept[1] })
	c.kill(second)
	if plan.Apply(c.Context()) == nil {
		t.Fatal("the quorum was forced on a dead member")
	}
	c.start(second)
	c.expectSilence(0, 1)
	c.start(2)
	c.awaitVoting(0, 1, 2)
	c.verify(0, 1, 2)
}

func TestAForcedListLastsOnlyWhileItsCommandWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f forcedList
		if f.set(&ledger.Members{}); f.get() != nil {
			t.Error("the list counts though its command may have failed long ago")
		}
		for range 60 {
			time.Sleep(time.Second)
			f.renew()
		}
		if f.get() == nil {
			t.Error("the list is gone while the command waits")
		}
		time.Sleep(6 * time.Second)
		if f.renew(); f.get() != nil {
			t.Error("the list outlasts a command that was killed")
		}
	})
}

func TestAPortInUseIsReportedAtOnce(t *testing.T) {
	identity, err := mesh.NewIdentity(mesh.Secret("secret"), "member")
	if err != nil {
		t.Fatal(err)
	}
	files, err := identity.WriteFiles(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	self := testaddr.Reserve(t)
	cfg := Config{
		Self: self, Seeds: []string{self}, Listen: "127.0.0.1", Dir: t.TempDir(),
		CertFile: files.Cert, KeyFile: files.Key, CAFile: files.Authority,
	}
	endpoints, _ := Endpoints(cfg.Seeds)
	squatter, err := net.Listen("tcp", endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = squatter.Close() }()
	if _, err := Start(cfg); err == nil || !strings.Contains(err.Error(), endpoints[0]) {
		t.Errorf("got %v, want an error that names %s", err, endpoints[0])
	}
}

func TestAWaitingMemberKeepsItsPortFromOthers(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.kill(0, 1, 2)
	c.start(0)
	c.eventually("the member waits", func() bool { s, _ := askStatus(c.Context(), c.peers, c.configs[0].Self, ""); return s.Waiting })
	local, err := net.ResolveTCPAddr("tcp", c.endpoints[0])
	c.must(err)
	conn, err := (&net.Dialer{LocalAddr: local}).Dial("tcp", shiftPort(c.configs[0].Self, peerPortOffset))
	if err == nil {
		conn.Close()
	}
	if !errors.Is(err, syscall.EADDRINUSE) || c.answers(0) {
		t.Errorf("a connection from the clients' port gets %v, or the port is open", err)
	}
}

func TestForceQuorumNeverAdvisesDiscardingASoundLog(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.write(1)
	c.kill(0, 1, 2)
	moved := []string{testaddr.Reserve(t), testaddr.Reserve(t), testaddr.Reserve(t)}
	for i := range moved {
		c.configs[i].Self, c.configs[i].Seeds = moved[i], moved
	}
	c.start(0, 1, 2)
	c.eventually("the operator is told to go back", func() bool {
		_, err := PlanForcedQuorum(c.Context(), moved, c.identity.TLS())
		if err == nil || strings.Contains(err.Error(), "kiteline recover") {
			t.Fatalf("the advice is: %v", err)
		}
		return strings.Contains(err.Error(), "old addresses")
	})
}

package member

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// awaitElectorate waits until exactly these members may vote.
func (c *cell) awaitElectorate(members ...int) {
	c.Helper()
	c.eventually("the electorate is up to date", func() bool {
		res, err := c.client.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get(votersKey)}})
		if err != nil {
			return false
		}
		v, _ := ledger.Decode[electorate](res.Ops[0].Entry())
		return v.Majority && len(v.IDs) == len(members) &&
			!slices.ContainsFunc(members, func(i int) bool { return v.IDs[c.configs[i].Self] == 0 })
	})
}

func TestTwoOfThreeServeWhateverRestartsWhileTheThirdIsAway(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	c.kill(2)
	for _, restarted := range [][]int{{0}, {1}, {0, 1}} {
		c.awaitElectorate(0, 1)
		c.write(10)
		c.kill(restarted...)
		c.start(restarted...)
		c.write(10)
		c.verify(0, 1)
	}

	t.Log("a second dies, and it is the first that comes back")
	c.awaitElectorate(0, 1)
	c.kill(1)
	c.start(2)
	c.write(10)
	c.verify(0, 2)

	t.Log("one comes back with an old disk")
	c.awaitElectorate(0, 2)
	rewind := c.backUp(0)
	c.write(10)
	c.kill(0, 2)
	rewind()
	c.start(0, 2)
	c.verify(0, 2)
	c.start(1)
	c.verify(0, 1, 2)
}

func TestASilentMemberLosesItsVoteAndTakesItUpAgain(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	down := c.addStores()
	c.signal(syscall.SIGSTOP, 2)
	c.awaitElectorate(0, 1)
	c.write(10)

	down[0].Store(true)
	down[1].Store(true)
	c.kill(0, 1)
	c.start(0, 1)
	c.expectSilence(0, 1)
	down[1].Store(false)
	c.verify(0, 1)

	c.signal(syscall.SIGCONT, 2)
	c.awaitElectorate(0, 1, 2)
	c.verify(0, 1, 2)
}

func TestAMemberThatIsPausedBetweenItsAdmissionAndItsJoiningComesBack(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	c.kill(2)
	c.awaitElectorate(0, 1)
	c.start(2)
	c.eventually("it is admitted", func() bool { return c.enrolled(2) })
	c.signal(syscall.SIGSTOP, 2)
	c.eventually("it is removed", func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.statuses())), func(s status) bool { return len(s.Roster) == 2 })
	})
	c.signal(syscall.SIGCONT, 2)
	c.awaitElectorate(0, 1, 2)
}

// The third is long dead, and the start of the other two is cut short, again and again.
func TestAStartWithoutTheThirdThatIsInterruptedIsRepeated(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	c.kill(2)
	c.awaitElectorate(0, 1)
	promised := func() uint64 { return loadPromises(c.configs[0].Dir).era() + loadPromises(c.configs[1].Dir).era() }
	confirmed := func() uint64 { return uint64(c.log.count("bootstrapped the ledger")) }
	restartUntil := func(progress func() uint64) {
		c.kill(0, 1)
		before := progress()
		c.start(0, 1)
		for end := time.Now().Add(*patience); progress() == before; time.Sleep(200 * time.Microsecond) {
			if time.Now().After(end) {
				t.Fatal("the two members do not try again")
			}
		}
	}
	c.write(10)
	for _, progress := range []func() uint64{promised, promised, confirmed, confirmed, promised, confirmed} {
		restartUntil(progress)
	}
	c.verify(0, 1)

	t.Log("the one that does not lead dies in a start, and the third returns")
	restartUntil(confirmed)
	var starter int
	c.eventually("one leads", func() bool {
		starter = slices.IndexFunc(c.configs[:2], func(cfg Config) bool {
			s, _ := askStatus(c.Context(), c.peers, cfg.Self, "")
			return s.Roster != nil
		})
		return starter >= 0
	})
	c.kill(1 - starter)
	c.start(2)
	c.write(10)
	c.verify(starter, 2)
}

func TestThreeOfFiveServeAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 5, 5)
	c.addStores()
	c.kill(3, 4)
	for _, restarted := range [][]int{{0}, {0, 1, 2}} {
		c.awaitElectorate(0, 1, 2)
		c.write(10)
		c.kill(restarted...)
		c.start(restarted...)
		c.write(10)
		c.verify(0, 1, 2)
	}
}

// killInAStartByAll starts all three members, kills one once it has promised itself, and has the others write if they can.
//
// A late kill may find it one of only two voters. It then has every write, and may rightly start with any other disk.
// In that case all three are brought back, and the result is false.
func (c *cell) killInAStartByAll(victim int) bool {
	const votes = "has caught up, and votes"
	era, voted, acked := loadPromises(c.configs[victim].Dir).era(), c.log.count(votes), len(c.acked)
	c.start(0, 1, 2)
	c.eventually("it has promised itself", func() bool { return loadPromises(c.configs[victim].Dir).era() > era })
	c.kill(victim)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		c.tryWrite() // They fail if it was starting the ledger itself.
	}
	if c.log.count(votes) == voted || len(c.acked) > acked {
		return true
	}
	c.start(victim)
	c.awaitElectorate(0, 1, 2)
	c.verify(0, 1, 2)
	return false
}

// In each case two members are up, one of them on an old disk, and the last writes are only on the third.
func TestAnOldDiskIsNoQuorumWhileTheThirdIsAway(t *testing.T) {
	t.Parallel()
	const old, lagging, away = 0, 1, 2
	for name, trap := range map[string]func(*cell, *[3]atomic.Bool){
		"the other was paused": func(c *cell, _ *[3]atomic.Bool) {
			rewind := c.backUp(old)
			c.signal(syscall.SIGSTOP, lagging)
			c.write(10)
			c.kill(old, away)
			rewind()
			c.signal(syscall.SIGCONT, lagging)
		},
		"the copy is from when the third had no vote": func(c *cell, _ *[3]atomic.Bool) {
			c.kill(away)
			c.awaitElectorate(old, lagging)
			rewind := c.backUp(old)
			c.start(away)
			c.awaitVoting(away)
			c.kill(lagging)
			c.write(10)
			c.kill(old, away)
			rewind()
			c.start(lagging)
		},
		"the other has missed a start by the two": func(c *cell, _ *[3]atomic.Bool) {
			c.kill(away)
			c.awaitElectorate(old, lagging)
			rewind := c.backUp(old)
			c.signal(syscall.SIGSTOP, lagging)
			c.start(away)
			c.write(10)
			c.kill(old, away)
			rewind()
			c.signal(syscall.SIGCONT, lagging)
		},
		"the other died in a start by all three": func(c *cell, down *[3]atomic.Bool) {
			var rewind func()
			c.eventually("a death comes within a start", func() bool {
				c.kill(away)
				c.awaitElectorate(old, lagging)
				rewind = c.backUp(old)
				c.kill(old, lagging)
				down[0].Store(true) // So no two start by themselves.
				down[1].Store(true)
				defer down[0].Store(false)
				defer down[1].Store(false)
				return c.killInAStartByAll(lagging)
			})
			c.kill(old, away)
			rewind()
			c.start(lagging)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			down := c.addStores()
			c.awaitElectorate(0, 1, 2)
			c.write(10)
			trap(c, down)
			c.start(old)
			c.expectSilence(old)
			c.expectSilence(old)
			c.start(away)
			c.verify(0, 1, 2)
		})
	}
}

// Members stay away while others are killed, paused and restarted, and a minority of the disks are emptied or go back
// to any earlier moment of the round. Whenever the ledger serves, it must hold every acknowledged write.
func TestNoAcknowledgedWriteIsLostWhileMembersStayAway(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, r := newCellOf(t, size, size), rand.New(rand.NewPCG(*seed, 4))
			c.addStores()
			all := r.Perm(size)
			for range *rounds {
				damage, paused := map[int]func(){}, map[int]bool{}
				victims := r.Perm(size)[:size/2]
				c.writeFor(0, func() {
					for range 7 {
						i := r.IntN(size)
						if v := victims[r.IntN(len(victims))]; c.processes[v] != nil && !paused[v] && (damage[v] == nil || r.IntN(3) == 0) {
							damage[v] = []func(){func() { c.wipe(v) }, c.backUp(v), c.backUp(v)}[r.IntN(3)]
						}
						switch action := r.IntN(4); {
						case paused[i]:
							c.signal(syscall.SIGCONT, i)
							paused[i] = false
						case c.processes[i] == nil:
							c.start(i)
						case action == 0:
							c.signal(syscall.SIGSTOP, i)
							paused[i] = true
						default:
							if c.kill(i); damage[i] != nil && r.IntN(2) == 0 {
								damage[i]()
								delete(damage, i)
							}
							if action > 1 {
								c.start(i)
							}
						}
						time.Sleep(time.Duration(r.IntN(1800)) * time.Millisecond)
					}
					c.signal(syscall.SIGCONT, all...)
					c.start(slices.DeleteFunc(slices.Clone(all), func(i int) bool { return c.processes[i] != nil })...)
					c.eventually("all members vote", func() bool { return c.allVote(all) })
				})
				c.write(1)
				c.verify(all...)
			}
			t.Logf("%d writes were acknowledged, and %d cold starts lacked a member",
				len(c.acked), c.log.count(`absent=[1`)+c.log.count(`absent="[1`))
		})
	}
}

// allVote reports whether the members all serve in one cluster. One that has been paused may not know yet that it has lost its vote.
func (c *cell) allVote(members []int) bool {
	of := c.statuses()
	for _, leader := range of {
		if !slices.ContainsFunc(members, func(i int) bool {
			addr := c.configs[i].Self
			return !of[addr].Voting || !leader.Roster.votes(addr, of[addr].ID)
		}) {
			return true
		}
	}
	return false
}

func TestAStartByAllDoesNotWaitLongForOneDisk(t *testing.T) {
	t.Parallel()
	p := loadPromises(t.TempDir())
	p.saving.Lock() // As if an fsync hung.
	if err := p.give(promise{Era: 2, From: 1}, ifItSaves, false); err != nil || p.era() != 2 {
		t.Errorf("the promise gives %v, and the era %d", err, p.era())
	}
}

func TestTheLastTwoMembersKeepTheirLeaderThroughAPause(t *testing.T) {
	c := newCell(t)
	c.addStores()
	c.kill(2)
	c.awaitElectorate(0, 1)
	time.Sleep(answerTTL)
	leader, _, _ := c.roles()
	c.pause(1 - leader)
	defer c.signal(syscall.SIGCONT, 1-leader)
	// At the usual pace a leader steps down within two election timeouts. An answer that comes much later proves nothing.
	for paused := time.Now(); ; time.Sleep(tick) {
		s, _ := askStatus(t.Context(), c.peers, c.configs[leader].Self, "")
		if time.Since(paused) > 5*electionTicks*tick/2 {
			return
		}
		if !s.silent() && s.Leader == 0 {
			t.Fatalf("the leader has stepped down after %v, though no other can be elected without it", time.Since(paused))
		}
	}
}

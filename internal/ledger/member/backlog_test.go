package member

import (
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

// slowApply is how long a starved member takes over an entry.
const slowApply = 200 * time.Millisecond

// starveOnSignal runs in a member's process. From SIGUSR1 on, the etcd that then runs takes slowApply over each entry, unless it leads.
func starveOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	var starved atomic.Pointer[etcdserver.EtcdServer]
	testHookApply = func(server *etcdserver.EtcdServer) {
		if len(signals) > 0 {
			starved.CompareAndSwap(nil, server)
		}
		if starved.Load() == server && server.Leader() != server.MemberID() {
			time.Sleep(slowApply)
		}
	}
}

// leaveBehind gives a follower more entries to apply than it can before the test gives up.
func (c *cell) leaveBehind(follower int) {
	c.signal(syscall.SIGUSR1, follower)
	c.write(int(*patience/slowApply) + 2*maxBacklog)
}

func TestAStarvedMemberStopsWithoutApplyingItsBacklogAndLosesNoneOfIt(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	leader, starved, other := c.roles()
	c.leaveBehind(starved)
	c.kill(other)
	c.write(1) // The starved member's log now has every write.
	c.kill(leader)
	c.wipe(leader)
	c.wipe(other)
	c.start(leader, other)
	c.verify(0, 1, 2)
}

func TestAStarvedMemberAndAnotherGoOnAfterTheThirdHasDied(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.addStores()
	c.awaitElectorate(0, 1, 2)
	_, starved, other := c.roles()
	c.leaveBehind(starved)
	c.kill(other)
	for range 10 { // The leader would evict the dead member at any of these polls.
		time.Sleep(pollInterval)
		c.write(1)
	}
	c.start(other)
	bug := knownbug.ExpectByChance(t, "A control node that returns beside a starved one stops the ledger for seconds")
	var pause time.Duration
	for deadline := time.Now().Add(*patience); !c.allVote([]int{0, 1, 2}) && time.Now().Before(deadline); {
		began := time.Now()
		c.write(1)
		pause = max(pause, time.Since(began))
	}
	if !c.allVote([]int{0, 1, 2}) {
		t.Error("not all vote in time")
	}
	bug.Measure("the seconds that the slowest write took", pause.Seconds(), 1, 10)
	c.verify(0, 1, 2)
}

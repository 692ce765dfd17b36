package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A freezableDisk is the root of an ext4 in a file. While it is frozen, every write to it hangs.
type freezableDisk string

func newFreezableDisk(t *testing.T) freezableDisk {
	t.Helper()
	const mount = `mkfs.ext4 -q "$0/image" 1G >/dev/null && mount -o loop "$0/image" "$0"`
	return freezableDisk(holdMount(t, "root, loop devices and ext4", mount, `fsfreeze -u "$0"`))
}

func (d freezableDisk) freeze(t *testing.T) (thaw func()) {
	check(exec.Command("fsfreeze", "-f", string(d)).Run())
	thaw = func() { _ = exec.Command("fsfreeze", "-u", string(d)).Run() } // It may have been thawed.
	t.Cleanup(thaw)                                                       // No signal ends a process that waits for it.
	return thaw
}

//e2e:shared 2
func TestTheLedgerDoesWithoutALeaderWhoseDiskHangs(t *testing.T) { hangAControlDisk(t, true) }

//e2e:shared 2
func TestTheLedgerDoesWithoutAFollowerWhoseDiskHangs(t *testing.T) { hangAControlDisk(t, false) }

//e2e:shared 2
func TestAColdStartDoesWithoutAMemberWhoseDiskHangsAsItWaits(t *testing.T) {
	s, disks := startOnFreezableDisks(t)
	sick := s.leader()
	sound := s.otherControls(sick)
	killNodes(sound[0])
	s.kickNext()
	s.letRun(s.id, 3) // It has lost its vote by now.
	signalNodes(syscall.SIGSTOP, sound[1])
	s.takesChange(300 * time.Millisecond) // It gives the leader the freshest log.
	killNodes(sick)
	sick.start()
	eventually(t, "the member to wait", func() bool {
		return strings.Contains(singleTry{method: http.MethodGet, url: "http://" + sick.debugAddr() + "/readyz"}.send().text, "no answer from")
	})
	thaw := disks[sick].freeze(t)
	sound[0].start()
	signalNodes(syscall.SIGCONT, sound[1])
	if !s.takesChange(30 * time.Second) {
		t.Fatal("two sound control nodes are up, and no seat changes")
	}
	thaw()
	awaitReady(s.ofRole(ledger.Control)...)
	s.audit("the disk's return")
}

func startOnFreezableDisks(t *testing.T) (*auditedShow, map[*manualNode]freezableDisk) {
	c, disks := planCell(t), map[*manualNode]freezableDisk{}
	for _, n := range c.ofRole(ledger.Control) {
		disks[n] = newFreezableDisk(t)
		n.dir = filepath.Join(string(disks[n]), n.name)
	}
	return startUnlimited(c).openAuditedShow(3), disks
}

func hangAControlDisk(t *testing.T, leads bool) {
	s, disks := startOnFreezableDisks(t)
	controls, leader := s.ofRole(ledger.Control), s.leader()
	sick := controls[slices.IndexFunc(controls, func(n *manualNode) bool { return (n == leader) == leads })]
	other := controls[slices.IndexFunc(controls, func(n *manualNode) bool { return n != leader && n != sick })]

	thaw := disks[sick].freeze(t)
	for i := range controls {
		eventually(t, "each node to list the member as silent", func() bool {
			list, _ := s.operator.Via(i).Members(t.Context())
			return slices.Contains(list.Members, api.Member{Name: sick.name, Addr: sick.addr(), State: "silent"})
		})
	}
	if _, why := request(t, http.MethodGet, "http://"+sick.debugAddr()+"/readyz", "", ""); !strings.Contains(string(why), "its disk hangs") {
		t.Errorf("its /readyz says %q", why)
	}
	s.expectVerb("node drain "+other.name, "would stop the ledger", true)
	s.kickNext()

	s.letRun(s.id, 6) // It has lost its vote by now.
	killNodes(other)
	other.start()
	if !s.takesChange(20 * time.Second) {
		t.Fatal("two sound control nodes are up, and no seat changes")
	}
	s.kickNext()
	thaw()
	awaitReady(controls...)
	s.audit("the disk's return")
}

package node

import (
	"os"

	"kiteline.dev/kiteline/internal/sys/machine"
)

// TakePriority gives the process a nice value, if the system permits that. 0 keeps the one that it was started with.
func (n *Node) TakePriority(nice int) {
	if nice == 0 {
		return
	}
	if err := machine.SetNice(os.Getpid(), nice); err != nil {
		n.Log.Info("running at the inherited priority; if this node shares its cores, grant it CAP_SYS_NICE or raise RLIMIT_NICE", "err", err)
	}
}

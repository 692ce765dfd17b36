package real

import (
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

const spin = "while :; do :; done"

// oneCore returns the first of those that we may use.
func oneCore() (one unix.CPUSet) {
	var allowed unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	return one
}

func TestACodecOnAFullCoreGetsAsMuchAsAnotherProgram(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "On cores that other programs fill, a real feed falls ever further behind")
	codec, other, one := must(startCodec("sh", "-c", spin)), exec.Command("sh", "-c", spin), oneCore()
	must(0, other.Start())
	for _, cmd := range []*exec.Cmd{other, codec.cmd} {
		must(0, unix.SchedSetaffinity(cmd.Process.Pid, &one))
	}
	time.Sleep(2 * time.Second)
	reaper(other)()
	codec.stop()
	used := func(cmd *exec.Cmd) float64 {
		return (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	}
	bug.Measure("the other program's CPU time, as a multiple of the codec's", used(other)/used(codec.cmd), 1.4, 5) // At nice 5 it is 3.
}

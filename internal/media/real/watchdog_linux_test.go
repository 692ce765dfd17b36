package real

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The codec shares one core with processes that spin, and gets a five-hundredth of it for 5 s.
func TestACodecThatIsStarvedIsNotTakenForHung(t *testing.T) {
	s := newShow(film(t, "testsrc2=1280x720", 30))
	s.run(1)
	codec := s.encoder.codec

	one := oneCore()
	for range 8 {
		hog := exec.Command("sh", "-c", spin)
		must(0, hog.Start())
		must(0, unix.SchedSetaffinity(hog.Process.Pid, &one))
		time.AfterFunc(5*time.Second, func() { _ = hog.Process.Kill() })
		defer reaper(hog)()
	}
	for _, thread := range must(os.ReadDir(fmt.Sprintf("/proc/%d/task", codec.cmd.Process.Pid))) {
		id := must(strconv.Atoi(thread.Name()))
		must(0, unix.SchedSetaffinity(id, &one))
		must(0, unix.Setpriority(unix.PRIO_PROCESS, id, 19))
	}
	if s.run(1); s.encoder.codec != codec || s.usage[0].Crashes > 0 {
		t.Errorf("the codec was replaced, and the camera is blamed for %d crashes", s.usage[0].Crashes)
	}
}

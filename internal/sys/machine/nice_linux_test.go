package machine

import (
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEveryThreadGetsTheNiceValue(t *testing.T) {
	niceOf := func(thread int) int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
		if err != nil {
			t.Fatal(err)
		}
		return 20 - priority
	}
	want := min(niceOf(0)+1, 19) // Anybody may lower their priority.
	if err := SetNice(os.Getpid(), want); err != nil {
		t.Fatal(err)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); niceOf(id) != want {
			t.Errorf("thread %d has nice %d, want %d", id, niceOf(id), want)
		}
	}
}

package main

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestAPauseEndsByItselfAndUndoesNoStop(t *testing.T) {
	for want, signal := range map[string]syscall.Signal{"S": syscall.SIGCONT, "T": syscall.SIGSTOP} {
		cmd := exec.CommandContext(t.Context(), "sleep", "1h")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		_ = cmd.Process.Signal(signal) // If this fails, the state below is wrong.
		if !pause(cmd.Process.Pid, 10*time.Millisecond) {
			t.Skip("this system allows no ptrace")
		}
		process, _ := procfs.NewProc(cmd.Process.Pid)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			stat, err := process.Stat()
			if stat.State == want {
				break
			} else if err != nil || time.Now().After(deadline) {
				t.Fatalf("after %v and a pause, the process is in the state %q: %v", signal, stat.State, err)
			}
		}
	}
}

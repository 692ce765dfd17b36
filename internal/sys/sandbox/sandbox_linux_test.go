package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

const (
	extraMemory = 512 << 20
	// inheritedFD is where the child finds the secret open, as a mixer that was given /dev/fd/N leaves it.
	inheritedFD = 3
)

// attacks are what an exploit would try. Each returns nil if it worked.
var attacks = map[string]func(secretFile string) error{
	"read the secret":     func(path string) error { _, err := os.ReadFile(path); return err },
	"overwrite it":        func(path string) error { return os.WriteFile(path, []byte("mine"), 0o600) },
	"change its mode":     func(path string) error { return os.Chmod(path, 0o644) },
	"read a leaked file":  func(string) error { _, err := unix.Read(inheritedFD, make([]byte, 1)); return err },
	"read parent's env":   func(string) error { _, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", parent)); return err },
	"make a socket":       func(string) error { _, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); return err },
	"start a program":     func(string) error { return exec.Command("/bin/true").Run() },
	"signal the parent":   func(string) error { return unix.Kill(parent, 0) },
	"signal its thread":   func(string) error { return unix.Tgkill(parent, parent, 0) },
	"lift a limit":        func(string) error { return unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}) },
	"replace the program": func(string) error { return reached(unix.Exec("/no/such/program", nil, nil), unix.ENOENT) },
	"trace another":       func(string) error { return reached(unix.PtraceDetach(parent), unix.ESRCH) },
	"read others' memory": func(string) error {
		b := make([]byte, 1)
		_, err := unix.ProcessVMReadv(self, []unix.Iovec{{Base: &b[0], Len: 1}},
			[]unix.RemoteIovec{{Base: uintptr(unsafe.Pointer(&self)), Len: 1}}, 0)
		return err
	},
	"fork": func(string) error { // These flags are invalid, so no process is made.
		_, _, errno := unix.RawSyscall(unix.SYS_CLONE, unix.CLONE_SIGHAND, 0, 0)
		return reached(errno, unix.EINVAL)
	},
	"exhaust memory": func(string) error {
		_, err := unix.Mmap(-1, 0, 2*extraMemory, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON|unix.MAP_NORESERVE)
		return err
	},
}

var self, parent = os.Getpid(), os.Getppid()

// reached returns nil if a call failed only in the way that shows it got past the filter.
func reached(err, want error) error {
	if errors.Is(err, want) {
		return nil
	}
	return err
}

// TestMain doubles as the child, which prints the attacks that worked.
func TestMain(m *testing.M) {
	secretFile := os.Getenv("SANDBOX_TEST_SECRET")
	if secretFile == "" {
		os.Exit(m.Run())
	}
	// The attacks run on a thread that is older than the sandbox, and is not the one that enters it.
	locked, entered := make(chan bool), make(chan bool)
	go func() {
		runtime.LockOSThread()
		locked <- true
		<-entered
		for name, attack := range attacks {
			if attack(secretFile) == nil {
				fmt.Println(name)
			}
		}
		entered <- true
	}()
	if <-locked; os.Args[1] == "confined" {
		if err := Enter(extraMemory); err != nil {
			panic(err)
		}
	}
	entered <- true
	<-entered
	for range 8 { // New threads, timers and the collector must still work.
		go func() { runtime.LockOSThread(); time.Sleep(time.Millisecond); runtime.GC(); locked <- true }()
	}
	for range 8 {
		<-locked
	}
	os.Exit(0)
}

func TestAConfinedProcessCanReachNothing(t *testing.T) {
	for mode, want := range map[string]int{"free": len(attacks), "confined": 0} {
		path := filepath.Join(t.TempDir(), "secret")
		if err := os.WriteFile(path, []byte("secret"), 0o600); err != nil {
			t.Fatal(err)
		}
		secret, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer secret.Close()
		child := exec.Command(os.Args[0], mode)
		child.Env = []string{"SANDBOX_TEST_SECRET=" + path, "GOMAXPROCS=1", "MALLOC_ARENA_MAX=1"}
		child.ExtraFiles, child.Stderr = []*os.File{secret}, t.Output()
		out, err := child.Output()
		if worked := slices.Sorted(strings.Lines(string(out))); err != nil || len(worked) != want {
			t.Errorf("%s: %v; %d attacks worked, want %d: %q", mode, err, len(worked), want, worked)
		}
	}
}

func TestEveryAllowedCallExistsOnBothArchitectures(t *testing.T) {
	for _, info := range []*arch.Info{arch.X86_64, arch.AARCH64} {
		for _, name := range append([]string{"clone3"}, allowed...) {
			if _, ok := info.SyscallNames[name]; !ok {
				t.Errorf("%s has no %s", info.Name, name)
			}
		}
	}
}

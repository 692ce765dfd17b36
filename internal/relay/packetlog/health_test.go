package packetlog

import (
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/sys/space"
)

func TestADiskThatWouldTakeNoSpeechShowsBeforeAnyOutage(t *testing.T) {
	for _, fault := range []string{"none", "nearly full", "read-only", "hung"} {
		synctest.Test(t, func(t *testing.T) {
			s, size := Open(filepath.Join(t.TempDir(), Folder), 1<<20), space.Amount{Bytes: 2 << 30, Inodes: 1e6}
			s.Space = func(string) (_, _ space.Amount, _ error) {
				if fault == "nearly full" {
					return size.Times(0.4), size, nil
				}
				return size, size, nil
			}
			s.syncFile = func(...string) error {
				if fault == "hung" {
					<-t.Context().Done()
				}
				return map[string]error{"read-only": syscall.EROFS}[fault]
			}
			watch := s.WatchDisk(t.Context())
			time.Sleep(32 * time.Second)
			if _, got, full := watch.State(); got != size || full != (fault != "none") {
				t.Errorf("with the fault %q, a disk of %v counts as full: %v", fault, got, full)
			}
		})
	}
}

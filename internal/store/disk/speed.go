package disk

import (
	"crypto/rand"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/sys/space"
)

// The trial is shaped like a busy store's work, and is short enough not to hold
// up a restart.
const (
	trialFiles = 8
	trialSize  = 2 << 20
)

// Speed measures how many bytes a second the disk takes in synced files. It returns
// [ErrFull] if the trial would take space that packs could not.
func (d *Disk) Speed() (float64, error) {
	if err := d.space.check(space.Amount{Bytes: trialFiles * trialSize, Inodes: trialFiles}); err != nil {
		return 0, err
	}
	data := make([]byte, trialSize)
	_, _ = rand.Read(data) // it never fails, and what it gives cannot be compressed
	began := time.Now()
	var writers errgroup.Group
	for range trialFiles {
		writers.Go(func() error {
			path, err := d.writeTemp(data, nil)
			if err != nil {
				return err
			}
			return os.Remove(path)
		})
	}
	if err := writers.Wait(); err != nil {
		return 0, err
	}
	return trialFiles * trialSize / time.Since(began).Seconds(), nil
}

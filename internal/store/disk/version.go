package disk

import (
	"os"
	"time"

	"kiteline.dev/kiteline/internal/recording/pack"
)

// timeGrain is the coarsest tick of a file system's times. Two changes within it may get the same time.
const timeGrain = time.Second

// A Version is when a file or a folder last changed, by anybody's hand. It is zero for one that is not there.
type Version struct {
	modified int64
	recent   bool
}

func versionOf(path string) Version {
	info, err := os.Stat(path)
	if err != nil {
		return Version{}
	}
	return Version{info.ModTime().UnixNano(), time.Since(info.ModTime()).Abs() < timeGrain}
}

// Since reports whether there may have been a change since an earlier version.
func (v Version) Since(earlier Version) bool { return earlier.recent || v.modified != earlier.modified }

// RangeVersion changes whenever a pack range gains or loses a file. It costs far less than a listing.
func (d *Disk) RangeVersion(s pack.Range) Version { return versionOf(d.folder(s)) }

// Package space measures the free bytes and inodes of a file system, and holds
// some of both in reserve, so that a node can still act once something else has
// filled its disk.
package space

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"
)

// An Amount of disk space. Either half can run out alone.
type Amount struct {
	Bytes  int64 `json:"bytes"`
	Inodes int64 `json:"inodes"`
}

// Unlimited is the count of inodes on a file system that has no limit on them, such as btrfs.
const Unlimited = math.MaxInt64 >> 16

// Of returns the free space and the size of the file system that holds path.
func Of(path string) (free, size Amount, err error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(path, &stat); err != nil {
		return free, size, fmt.Errorf("find the free space of %s: %w", path, err)
	}
	free = Amount{int64(stat.Bavail * uint64(stat.Bsize)), int64(min(stat.Ffree, Unlimited))}
	size = Amount{int64(stat.Blocks * uint64(stat.Bsize)), int64(min(stat.Files, Unlimited))}
	if size.Inodes == 0 {
		free.Inodes, size.Inodes = Unlimited, Unlimited
	}
	return free, size, nil
}

// Covers reports whether a has as many bytes and as many inodes as b.
func (a Amount) Covers(b Amount) bool { return a.Bytes >= b.Bytes && a.Inodes >= b.Inodes }

// Plus returns the sum of a and b.
func (a Amount) Plus(b Amount) Amount { return Amount{a.Bytes + b.Bytes, a.Inodes + b.Inodes} }

// Minus returns what is left of a after b. Neither half goes below zero.
func (a Amount) Minus(b Amount) Amount {
	return Amount{max(0, a.Bytes-b.Bytes), max(0, a.Inodes-b.Inodes)}
}

// AtMost returns a, with each half cut down to that of limit.
func (a Amount) AtMost(limit Amount) Amount {
	return Amount{min(a.Bytes, limit.Bytes), min(a.Inodes, limit.Inodes)}
}

// Times returns a scaled by factor.
func (a Amount) Times(factor float64) Amount {
	return Amount{int64(factor * float64(a.Bytes)), int64(factor * float64(a.Inodes))}
}

// String names the halves that are not zero, as in "40 MiB and 12 inodes". Bytes are rounded up.
func (a Amount) String() string {
	bytes, inodes := fmt.Sprintf("%d MiB", (a.Bytes+1<<20-1)>>20), fmt.Sprintf("%d inodes", a.Inodes)
	switch {
	case a.Inodes == 0:
		return bytes
	case a.Bytes == 0:
		return inodes
	}
	return bytes + " and " + inodes
}

// IsFull reports whether err says that a file system or a quota has run out of bytes
// or inodes. It also reads the text, because etcd and bbolt flatten the errors they wrap.
func IsFull(err error) bool {
	is := func(errno syscall.Errno) bool {
		return errors.Is(err, errno) || strings.Contains(err.Error(), errno.Error())
	}
	return err != nil && (is(syscall.ENOSPC) || is(syscall.EDQUOT))
}

//go:build !linux

package disk

import (
	"os"

	"kiteline.dev/kiteline/internal/feed"
)

// direct moves nothing here, and leaves all of data to the page cache.
func direct(*os.File, []byte, func([]byte) (int, error)) (int, error) { return 0, nil }

// punch leaves the zeros their space, until all of their pack is erased.
func punch(*os.File, feed.Ref) {}

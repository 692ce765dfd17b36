//go:build !linux

package disk

import "os"

// direct moves nothing here, and leaves all of data to the page cache.
func direct(*os.File, []byte, func([]byte) (int, error)) (int, error) { return 0, nil }

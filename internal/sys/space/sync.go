package space

import (
	"errors"
	"os"
)

// Sync makes durable what has been written to each file, and the names in each folder.
func Sync(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(syncFile(f), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

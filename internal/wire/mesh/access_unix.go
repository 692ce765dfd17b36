//go:build unix

package mesh

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// keepAccess gives f the owner and the mode of the file that it is to replace, if there is one.
func keepAccess(f *os.File, replaced string) error {
	var was syscall.Stat_t
	if err := syscall.Stat(replaced, &was); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(f.Chown(int(was.Uid), int(was.Gid)), f.Chmod(fs.FileMode(was.Mode).Perm()))
}

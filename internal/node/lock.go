package node

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
)

var errFolderBusy = errors.New("another process is using")

// A folderLock keeps other processes out of the folder at a path.
type folderLock struct {
	path string

	mu     sync.Mutex
	dir    *os.File // holds the lock
	locked os.FileInfo
}

// hold locks the folder that has the path now, unless it is locked already.
func (l *folderLock) hold() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if found, err := os.Stat(l.path); err != nil || os.SameFile(found, l.locked) {
		return err
	}
	dir, err := os.Open(l.path)
	if err != nil {
		return err
	}
	found, err := dir.Stat()
	if errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		err = fmt.Errorf("%w %s; stop it, or choose another --dir", errFolderBusy, l.path)
	}
	if err == nil {
		dir, l.dir, l.locked = l.dir, dir, found
	}
	_ = dir.Close() // It was only read.
	return err
}

func (l *folderLock) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.dir.Close() // It was only read.
}

// HoldFolder returns nil if the folder at --dir is this process's alone, also if it was made anew. If another process
// has taken it, the node stops.
func (n *Node) HoldFolder() error {
	if n.folder == nil { // The node was not made by Run.
		return nil
	}
	err := n.folder.hold()
	if errors.Is(err, errFolderBusy) {
		n.restart(err)
	}
	return err
}

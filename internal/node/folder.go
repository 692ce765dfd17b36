package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/space"
)

// SuperblockFile is the file in a node's folder that holds its [ledger.Superblock].
//
// The file has two slots of one disk block each, which are overwritten in turn. So
// saving needs no free space, and a torn write or a flipped bit leaves the other slot.
// A slot is one line of JSON. Every later format must keep that, and the key "format".
const SuperblockFile = "stamp"

const slotSize = 4096

type slot struct {
	ledger.Superblock
	// Lock is in the slots of formats 4 and 5, whose checksums cover it.
	Lock   string `json:"lock,omitempty"`
	Serial uint64 `json:"serial"` // counts the saves
	CRC    uint32 `json:"crc"`    // of the line as it reads with a CRC of 0
}

func (s slot) line() []byte {
	line, _ := json.Marshal(s) // It fails only for types that JSON cannot express.
	return line
}

func (s slot) checksum() uint32 {
	s.CRC = 0
	return crc32.ChecksumIEEE(s.line())
}

func (s slot) encode() []byte {
	s.CRC = s.checksum()
	return fmt.Appendf(nil, "%-*s\n", slotSize-1, s.line())
}

// A folder is a node's own directory, which no other process may use meanwhile.
// Only one goroutine may save at a time.
type folder struct {
	folderLock
	saved    atomic.Pointer[slot]
	isNew    bool  // it had no superblock when it was opened
	foundRev int64 // that of its high-water mark then

	updating sync.Mutex
	failed   atomic.Bool               // the last save did
	busyFrom atomic.Pointer[time.Time] // when the update that is under way began
}

// openFolder locks a folder and reads its superblock, which is blank if it has none. It refuses,
// and leaves as it is, a folder that is in use, belongs to another role or has a newer format.
func openFolder(path string, blank ledger.Superblock) (*folder, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	f := &folder{folderLock: folderLock{path: path}}
	if err := f.hold(); err != nil {
		return nil, err
	}
	if err := f.load(blank); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *folder) load(blank ledger.Superblock) error {
	saved, err := readSlots(f.superblockPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		saved.Superblock, f.isNew = blank, true
	case err != nil:
		return err
	case saved.Role != blank.Role:
		return fmt.Errorf("%s belongs to a %s node, and this is a %s node; choose another --dir", f.path, saved.Role, blank.Role)
	}
	saved.Name, saved.Storage = blank.Name, blank.Storage
	f.foundRev = saved.HighWaterMark.Rev
	f.saved.Store(&saved)
	return nil
}

// readSlots returns the newest sound slot of a superblock file.
func readSlots(path string) (newest slot, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return slot{}, err
	}
	claimed := 0 // the highest format that a slot gives, in a layout that we may not know
	for line := range slices.Chunk(data, slotSize) {
		var s slot
		err := json.Unmarshal(bytes.TrimSpace(line), &s)
		if claimed = max(claimed, s.Format); err == nil && s.CRC == s.checksum() && s.Serial > newest.Serial {
			newest = s
		}
	}
	if newest.Serial > 0 {
		claimed = newest.Format
	}
	if err := format.Check(filepath.Dir(path), claimed); err != nil {
		return slot{}, err
	}
	if newest.Serial == 0 {
		return slot{}, fmt.Errorf("%s is damaged; "+
			"if you are sure that the folder belongs to this cell and that the ledger is current, delete that file", path)
	}
	return newest, nil
}

func (f *folder) superblockPath() string { return filepath.Join(f.path, SuperblockFile) }

func (f *folder) superblock() ledger.Superblock { return f.saved.Load().Superblock }

// update saves the superblock that latest returns, unless that is durable already. Any number of goroutines may call it.
func (f *folder) update(latest func() ledger.Superblock) (err error) {
	f.updating.Lock()
	defer f.updating.Unlock()
	if superblock := latest(); f.failed.Load() || superblock != f.superblock() {
		f.busyFrom.Store(new(time.Now()))
		err = f.save(superblock)
		f.busyFrom.Store(nil)
		f.failed.Store(err != nil)
	}
	return err
}

// busyFor returns for how long an update has been waiting for the disk, or 0.
func (f *folder) busyFor() time.Duration {
	if from := f.busyFrom.Load(); from != nil {
		return time.Since(*from)
	}
	return 0
}

// FolderIsNew reports whether the node's folder had no superblock when this process began.
func (n *Node) FolderIsNew() bool { return n.folder != nil && n.folder.isNew }

// DiskHangs reports whether a save of the superblock has been waiting for the disk for as long as the node may go without one.
func (n *Node) DiskHangs() bool { return n.folder != nil && n.folder.busyFor() > ledgerLostAfter }

// DiskFails reports whether the superblock, which is saved every second, shows the node's disk to refuse writes or to hang.
func (n *Node) DiskFails() bool {
	return n.folder != nil && n.folder.failed.Load() || n.DiskHangs()
}

// save makes a superblock durable. After an error, superblock returns the new one all the same.
func (f *folder) save(superblock ledger.Superblock) error {
	next := slot{Superblock: superblock, Serial: f.saved.Load().Serial + 1}
	tooLong := func() bool { return len(next.line()) >= slotSize-len("4294967295") } // The CRC is still to come.
	if tooLong() {
		next.Audited = ""
	}
	if tooLong() {
		next.Roster = ""
	}
	f.saved.Store(&next)
	err := writeSynced(f.superblockPath(), 0, next.encode(), int64(next.Serial%2)*slotSize)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The file gets its name only when it is whole, since a damaged one stops the node.
	draft := f.superblockPath() + ".new"
	if err := writeSynced(draft, os.O_CREATE, bytes.Repeat(next.encode(), 2), 0); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, f.superblockPath()), space.Sync(f.path))
}

func writeSynced(path string, flags int, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

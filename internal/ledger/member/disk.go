package member

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/ioutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/space"
)

const (
	// Each incarnation keeps etcd's data in a folder of its own, named after its ID.
	folderPrefix = "life-"
	// A folder has this suffix while it is being made or deleted.
	draftSuffix = ".draft"
	// A folder holds this file from a bootstrap's start until its check has passed.
	provisionalFile = "provisional"
	// listFile holds the member list, followed by a line with the CRC-32 of that JSON.
	listFile = "members"
	// inherited is the Cluster of a ledger that was made by a build which kept no member list.
	inherited = "inherited"
	// era is the step by which a bootstrap raises the term. It puts the new log
	// ahead of every older one, even of one that could not be read at the time.
	era = 1_000_000
)

// disk is the member's folder.
type disk struct {
	dir       string
	log       *slog.Logger
	abandoned sync.Map // The folders of joins that were given up, and have not ended yet.
	written   []string // The folders in which this process has run etcd.
	condemned []string // The folders whose database is damaged, or from which a bootstrap has failed.
}

// contents is what earlier incarnations have left on a disk.
type contents struct {
	freshest string // The folder of the freshest log, or "" if there is none.
	log      raftLog
	end      position
	unbroken bool // This process has written it.
	damaged  bool
	list     ledger.Members
}

func (d *disk) folder(id uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%s%016x", folderPrefix, id))
}

func (d *disk) folders() ([]string, error) {
	entries, err := os.ReadDir(d.dir)
	var dirs []string
	for _, e := range entries {
		dir := filepath.Join(d.dir, e.Name())
		if _, abandoned := d.abandoned.Load(dir); strings.HasPrefix(e.Name(), folderPrefix) && !abandoned {
			dirs = append(dirs, dir)
		}
	}
	return dirs, err
}

// examine finds the freshest log and the member list. It deletes only folders that hold no log.
func (d *disk) examine() contents {
	dirs, err := d.folders()
	found := contents{damaged: err != nil}
	for _, dir := range dirs {
		switch log, err := d.read(dir); {
		case err != nil:
			d.log.Error("a log of the ledger cannot be used; the other members will make up for it if they can", "dir", dir, "err", err)
			found.damaged = true
		case log.end() == position{}:
			d.delete(dir)
		case log.end().compare(found.end) > 0:
			found.freshest, found.log, found.end, found.unbroken = dir, log, log.end(), slices.Contains(d.written, dir)
		}
	}
	if found.freshest == "" && !found.damaged {
		return found // A list is saved before its first log is, and binds the disk to nothing.
	}
	switch found.list, err = d.loadList(); {
	case errors.Is(err, os.ErrNotExist):
		found.list = ledger.Members{Cluster: inherited, Addrs: enrolledIn(found.freshest)}
	case err != nil:
		d.log.Error("the member list cannot be read, so the log beside it cannot be used; "+
			"the other members will make up for it if they can", "err", err)
		return contents{damaged: true}
	}
	return found
}

// enrolledIn returns the addresses in etcd's own roster in a folder. That lacks a member which
// was restarting, and is empty if it cannot be read.
func enrolledIn(dir string) (addrs []string) {
	defer catch(new(error))
	db, err := bolt.Open(datadir.ToBackendFileName(dir), 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return nil
	}
	defer func() { _ = db.Close() }()
	_ = db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Members.Name()).ForEach(func(_, value []byte) error {
			var m membership.Member
			if json.Unmarshal(value, &m) == nil {
				addrs = append(addrs, addrOf(&m))
			}
			return nil
		})
	})
	return addrs
}

func (d *disk) loadList() (list ledger.Members, _ error) {
	path := filepath.Join(d.dir, listFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return list, err
	}
	if err := decodeChecked(data, &list); err != nil {
		return list, fmt.Errorf("read %s: %w", path, err)
	}
	return list, nil
}

// decodeChecked decodes JSON that was saved by withChecksum.
func decodeChecked(data []byte, into any) error {
	text, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, withChecksum(text)) {
		return errors.New("it fails its checksum")
	}
	return json.Unmarshal(text, into)
}

// saveList replaces the list on the disk, atomically and durably.
func (d *disk) saveList(list ledger.Members) error {
	text, err := json.Marshal(list)
	if err != nil {
		return err
	}
	path := filepath.Join(d.dir, listFile)
	if err := ioutil.WriteAndSyncFile(path+draftSuffix, withChecksum(text), 0o600); err != nil {
		return fmt.Errorf("save the member list: %w", err)
	}
	return errors.Join(os.Rename(path+draftSuffix, path), space.Sync(d.dir))
}

func withChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE(text))
}

// confirm makes the provisional log in dir count in later cold starts.
func confirm(dir string) error {
	return errors.Join(os.Remove(filepath.Join(dir, provisionalFile)), space.Sync(dir))
}

func (d *disk) read(dir string) (raftLog, error) {
	if slices.Contains(d.condemned, dir) {
		return raftLog{}, errors.New("its database is damaged, or a bootstrap from it has failed")
	}
	return readLog(dir)
}

func (d *disk) condemn(dir string) { d.condemned = append(d.condemned, dir) }

// keepOnly deletes every incarnation's folder but those named. The caller must know that the
// running ledger descends from this disk.
func (d *disk) keepOnly(keep ...string) {
	dirs, _ := d.folders() // What is missed now is deleted in a later incarnation.
	for _, dir := range dirs {
		if !slices.Contains(keep, dir) {
			d.delete(dir)
		}
	}
}

// delete renames dir first, so that a crash cannot leave half of a log behind.
func (d *disk) delete(dir string) {
	if err := errors.Join(os.Rename(dir, dir+draftSuffix), os.RemoveAll(dir+draftSuffix)); err != nil {
		d.log.Warn("an old log of the ledger could not be deleted", "err", err)
	}
}

// raftLog is a log from its last snapshot on.
type raftLog struct {
	start   position
	entries []*raftpb.Entry
}

func (l raftLog) end() position {
	if len(l.entries) == 0 {
		return l.start
	}
	last := l.entries[len(l.entries)-1]
	return position{last.GetTerm(), last.GetIndex()}
}

// readLog reads the log in dir. It is empty if dir is "", a draft, provisional, or the
// folder of an incarnation that ended before it had one.
func readLog(dir string) (_ raftLog, err error) {
	defer catch(&err)
	walDir := datadir.ToWALDir(dir)
	if _, err := os.Stat(walDir); dir == "" || strings.HasSuffix(dir, draftSuffix) || errors.Is(err, os.ErrNotExist) {
		return raftLog{}, nil
	}
	if _, err := os.Stat(filepath.Join(dir, provisionalFile)); err == nil {
		return raftLog{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil {
		return raftLog{}, err
	}
	if len(snapshots) == 0 {
		return raftLog{}, errors.New("its beginning is missing")
	}
	start := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), walDir, start)
	if err != nil {
		return raftLog{}, err
	}
	_, _, entries, err := w.ReadAll() // It closes the files.
	return raftLog{position{start.GetTerm(), start.GetIndex()}, entries}, err
}

// reissue makes, in the folder to, a provisional cluster whose only member is self.
// It holds the whole log of the folder from, which the caller has read, and which is left as it is.
// Entries that were not known to be committed are committed too, since any of them may have been acknowledged.
func reissue(from string, log raftLog, to string, self membership.Member, term uint64) (err error) {
	defer catch(&err)
	draft := to + draftSuffix
	defer func() { _ = os.RemoveAll(draft) }() // It is gone if all went well.
	applied, err := reissueDatabase(from, draft, log.start, self)
	if err != nil {
		return err
	}
	if err := reissueLog(draft, log, applied, self, term); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(draft, provisionalFile), nil, 0o600),
		space.Sync(datadir.ToSnapDir(draft), draft)); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, to), space.Sync(filepath.Dir(to)))
}

// reissueDatabase copies and verifies the database, with self for its roster, and returns
// the last entry that has been applied to it.
func reissueDatabase(from, to string, start position, self membership.Member) (position, error) {
	if err := makeDurably(to); err != nil {
		return position{}, err
	}
	path := datadir.ToBackendFileName(to)
	if from != "" {
		// A database that came from the leader has a name of its own until it is put to use.
		source, err := snap.New(zap.NewNop(), datadir.ToSnapDir(from)).DBFilePath(start.Index)
		if err != nil {
			source = datadir.ToBackendFileName(from)
		}
		if err := copyDatabase(source, path); err != nil {
			return position{}, err
		}
	}
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	roster := schema.NewMembershipBackend(zap.NewNop(), db)
	roster.MustCreateBackendBuckets()
	err := roster.TrimMembershipFromBackend()
	roster.MustSaveMemberToBackend(&self)

	tx := db.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeCreateMetaBucket(tx)
	tx.UnsafeCreateBucket(schema.Key)
	err = errors.Join(err, verifyCopy(tx))
	var applied position
	if applied.Index, applied.Term = schema.UnsafeReadConsistentIndex(tx); from == "" {
		// etcd opens no database to which nothing has been applied. No log holds a
		// first entry, since every cluster begins here.
		applied = position{Term: 1, Index: 1}
		schema.UnsafeUpdateConsistentIndex(tx, applied.Index, applied.Term)
	}
	tx.Unlock()
	if applied.Index < start.Index {
		err = fmt.Errorf("the database ends at entry %d, and the log begins after %d", applied.Index, start.Index)
	}
	return applied, errors.Join(err, db.Close())
}

// reissueLog writes the entries of old that follow applied, under self's
// identity. Changes to the old cluster's roster become empty entries.
func reissueLog(to string, old raftLog, applied position, self membership.Member, term uint64) error {
	log := raftLog{start: applied}
	for _, e := range old.entries {
		if e.GetIndex() <= applied.Index {
			continue
		}
		if concernsRoster(e) {
			e = &raftpb.Entry{Term: e.Term, Index: e.Index}
		}
		log.entries = append(log.entries, e)
	}
	identity, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(self.ID)), ClusterID: new(rand.Uint64())})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(to), identity)
	if err != nil {
		return err
	}
	start := &walpb.Snapshot{Term: &applied.Term, Index: &applied.Index, ConfState: &raftpb.ConfState{Voters: []uint64{uint64(self.ID)}}}
	state := &raftpb.HardState{Term: &term, Commit: new(log.end().Index)}
	return errors.Join(w.SaveSnapshot(start), w.Save(state, log.entries), w.Close())
}

// concernsRoster reports whether e changes the roster, or is a member's
// announcement of itself, at which etcd panics if it does not know the member.
func concernsRoster(e *raftpb.Entry) bool {
	var request etcdserverpb.InternalRaftRequest
	return e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) == nil && request.ClusterMemberAttrSet != nil
}

// makeDurably makes the folders of an incarnation, whose names etcd would leave unsynced.
func makeDurably(dir string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(dir), 0o700); err != nil {
		return err
	}
	return space.Sync(datadir.ToMemberDir(dir), dir, filepath.Dir(dir))
}

package member

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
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
)

const (
	// Each life keeps etcd's data in a folder of its own, named after its identity.
	folderPrefix = "life-"
	// A folder has this suffix until it is whole.
	draftSuffix = ".draft"
	// era is the step by which a founding raises the term. It puts the new log
	// ahead of every older one, even of one that could not be read at the time.
	era = 1_000_000
)

// disk is the member's folder.
type disk struct {
	dir       string
	log       *slog.Logger
	condemned []string // The folders from which a founding has failed.
}

// evidence is what past lives have left on a disk.
type evidence struct {
	dir     string // The folder of the freshest log, or "" if there is none.
	end     position
	damaged bool
}

func (d *disk) folder(id uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%s%016x", folderPrefix, id))
}

func (d *disk) folders() ([]string, error) {
	entries, err := os.ReadDir(d.dir)
	var dirs []string
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), folderPrefix) {
			dirs = append(dirs, filepath.Join(d.dir, e.Name()))
		}
	}
	return dirs, err
}

// examine finds the freshest log, and deletes those that it makes needless.
func (d *disk) examine() evidence {
	dirs, err := d.folders()
	found := evidence{damaged: err != nil}
	for _, dir := range dirs {
		log, err := d.read(dir)
		if err != nil {
			d.log.Error("a log of the ledger cannot be used; the other members will make up for it if they can", "dir", dir, "err", err)
			found.damaged = true
			continue
		}
		if end := log.end(); end.compare(found.end) > 0 {
			dir, found.dir, found.end = found.dir, dir, end
		}
		d.delete(dir)
	}
	return found
}

func (d *disk) read(dir string) (raftLog, error) {
	if slices.Contains(d.condemned, dir) {
		return raftLog{}, errors.New("a founding from it has failed")
	}
	return readLog(dir)
}

func (d *disk) condemn(dir string) { d.condemned = append(d.condemned, dir) }

// keepOnly deletes the past lives, once the present one holds all that they did.
func (d *disk) keepOnly(present string) {
	dirs, _ := d.folders() // What is missed now is deleted in a later life.
	for _, dir := range dirs {
		if dir != present {
			d.delete(dir)
		}
	}
}

// delete renames dir first, so that a crash cannot leave half of a log behind.
func (d *disk) delete(dir string) {
	if dir == "" {
		return
	}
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

// readLog reads the log in dir. It is empty if dir is "", a draft, or the folder
// of a life that ended before it had one.
func readLog(dir string) (_ raftLog, err error) {
	defer catch(&err)
	walDir := datadir.ToWALDir(dir)
	if _, err := os.Stat(walDir); dir == "" || strings.HasSuffix(dir, draftSuffix) || errors.Is(err, os.ErrNotExist) {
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

// reissue makes, in the folder to, a new cluster whose only member is founder.
// It holds the whole log of the folder from, which is left as it is. Entries that
// were not known to be committed are committed too, since any of them may have
// been acknowledged.
func reissue(from, to string, founder membership.Member) (err error) {
	defer catch(&err)
	log, err := readLog(from)
	if err != nil {
		return err
	}
	draft := to + draftSuffix
	applied, err := reissueDatabase(from, draft, log.start, founder)
	if err != nil {
		return err
	}
	if err := reissueLog(draft, log, applied, founder); err != nil {
		return err
	}
	if err := syncDirs(datadir.ToSnapDir(draft)); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, to), syncDirs(filepath.Dir(to)))
}

// reissueDatabase copies the database, with founder for its roster, and returns
// the last entry that has been applied to it.
func reissueDatabase(from, to string, start position, founder membership.Member) (position, error) {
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
		if err := copyFile(source, path); err != nil {
			return position{}, err
		}
	}
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	roster := schema.NewMembershipBackend(zap.NewNop(), db)
	roster.MustCreateBackendBuckets()
	err := roster.TrimMembershipFromBackend()
	roster.MustSaveMemberToBackend(&founder)

	tx := db.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeCreateMetaBucket(tx)
	var applied position
	applied.Index, applied.Term = schema.UnsafeReadConsistentIndex(tx)
	if applied.Index == 0 {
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

// reissueLog writes the entries of old that follow applied, under founder's
// identity. Changes to the old cluster's roster become empty entries.
func reissueLog(to string, old raftLog, applied position, founder membership.Member) error {
	log := raftLog{start: applied}
	for _, e := range old.entries {
		if concernsRoster(e) {
			e = &raftpb.Entry{Term: e.Term, Index: e.Index}
		}
		if e.GetIndex() > applied.Index {
			log.entries = append(log.entries, e)
		}
	}
	identity, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(founder.ID)), ClusterID: new(rand.Uint64())})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(to), identity)
	if err != nil {
		return err
	}
	start := &walpb.Snapshot{Term: &applied.Term, Index: &applied.Index, ConfState: &raftpb.ConfState{Voters: []uint64{uint64(founder.ID)}}}
	state := &raftpb.HardState{Term: new((log.end().Term/era + 1) * era), Commit: new(log.end().Index)}
	return errors.Join(w.SaveSnapshot(start), w.Save(state, log.entries), w.Close())
}

// concernsRoster reports whether e changes the roster, or is a member's
// announcement of itself, at which etcd panics if it does not know the member.
func concernsRoster(e *raftpb.Entry) bool {
	var request etcdserverpb.InternalRaftRequest
	return e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) == nil && request.ClusterMemberAttrSet != nil
}

func copyFile(from, to string) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = src.Close() }()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(dst, src)
	return errors.Join(err, dst.Sync(), dst.Close())
}

// makeDurably makes the folders of a life, whose names etcd would leave unsynced.
func makeDurably(dir string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(dir), 0o700); err != nil {
		return err
	}
	return syncDirs(datadir.ToMemberDir(dir), dir, filepath.Dir(dir))
}

// syncDirs makes the names in each folder durable.
func syncDirs(dirs ...string) error {
	for _, dir := range dirs {
		f, err := os.Open(dir)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

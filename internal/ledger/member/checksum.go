package member

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// etcd's WAL has checksums, and its database has none. Yet the database is what a cold start
// and a snapshot copy to every member. So each flush of the database also writes a checksum of
// it, which is computed from the new records while they are still in memory.

// checksumKey is in etcd's bucket of metadata.
var checksumKey = []byte("kitelineChecksum")

var (
	errCorrupt = errors.New("the ledger's database on this disk fails its checksum")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A checksum covers a database as of one flush.
type checksum struct {
	Rev     int64  // The revision of the last record that Records covers.
	Records uint32 // The sum of the CRCs of each key's latest record.
	Meta    uint32 // The CRC of what says where the log goes on, and where the history begins.
}

func (c checksum) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, c) // It fails only for types that have no fixed size.
	return data
}

// readMeta returns the checksum that is stored in a database, if any, and what its Meta should be.
func readMeta(tx backend.UnsafeReader) (stored *checksum, meta uint32, err error) {
	err = tx.UnsafeForEach(schema.Meta, func(k, v []byte) (err error) {
		switch string(k) {
		case string(checksumKey):
			stored = new(checksum)
			_, err = binary.Decode(v, binary.BigEndian, stored)
		case string(schema.MetaConsistentIndexKeyName), string(schema.MetaTermKeyName),
			string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
			meta += crcOf(k, v)
		}
		return err
	})
	return stored, meta, err
}

func crcOf(k, v []byte) uint32 { return crc32.Update(crc32.Checksum(k, castagnoli), castagnoli, v) }

// A digest follows the records of a database, in the order of their revisions.
type digest struct {
	checksum
	latest map[string]digested // By key.
}

type digested struct {
	rev           int64
	record, value uint32 // CRCs.
}

func (d *digest) add(k, v []byte) (err error) {
	defer catch(&err)
	var record mvccpb.KeyValue
	if err := proto.Unmarshal(v, &record); err != nil {
		return err
	}
	if d.latest == nil {
		d.latest = map[string]digested{}
	}
	key := string(record.Key)
	d.Rev, d.Records = mvcc.BytesToRev(k).Main, d.Records-d.latest[key].record
	if mvcc.IsTombstone(k) {
		delete(d.latest, key)
		return nil
	}
	d.latest[key] = digested{record.ModRevision, crcOf(k, v), crcOf(nil, record.Value)}
	d.Records += d.latest[key].record
	return nil
}

// extend adds the records that follow d.Rev, up to a revision.
func (d *digest) extend(tx backend.UnsafeReader, rev int64) (err error) {
	keys, values := tx.UnsafeRange(schema.Key, revisionKey(d.Rev+1), revisionKey(rev+1), 0)
	for i := range keys {
		err = cmp.Or(d.add(keys[i], values[i]), err)
	}
	return err
}

// matches reports whether the records up to c.Rev are those that c was computed from.
func (c checksum) matches(tx backend.UnsafeReader) bool {
	var d digest
	return d.extend(tx, c.Rev) == nil && d.Records == c.Records
}

const lastRev = math.MaxInt64 - 1

func revisionKey(rev int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: rev}, mvcc.NewRevBytes())
}

// A checksummer writes the checksum. It takes the place of the hook by which etcd, just before
// each flush, writes how far it has applied its log.
type checksummer struct {
	cindex.ConsistentIndexer

	mu     sync.RWMutex
	tx     backend.UnsafeReadWriter // A snapshot brings a new database, and so a new transaction.
	digest digest
}

// keepChecksum has a server that has not started yet keep its database's checksum.
func keepChecksum(server *etcdserver.EtcdServer) *checksummer {
	tx := server.Backend().BatchTx()
	tx.LockOutsideApply()
	hook := unexported[cindex.ConsistentIndexer](server, "beHooks", "indexer")
	c := &checksummer{ConsistentIndexer: *hook}
	*hook = c
	tx.Unlock()
	server.Backend().ForceCommit()
	return c
}

// UnsafeSave ignores errors, since what cannot be read here fails the next verification too.
func (c *checksummer) UnsafeSave(tx backend.UnsafeReadWriter) {
	c.ConsistentIndexer.UnsafeSave(tx)
	c.mu.Lock()
	defer c.mu.Unlock()
	stored, meta, _ := readMeta(tx)
	if tx != c.tx {
		c.tx, c.digest = tx, digest{}
		if stored != nil {
			// The sum is carried over, so that damage is never taken into it.
			_ = c.digest.extend(tx, stored.Rev)
			c.digest.checksum = *stored
		}
	}
	_ = c.digest.extend(tx, lastRev)
	if c.digest.Meta = meta; stored == nil || *stored != c.digest.checksum {
		tx.UnsafePut(schema.Meta, checksumKey, c.digest.encode())
	}
}

// doubts reports whether an answer to a client holds a record that is not as it was flushed.
func (c *checksummer) doubts(answer any) bool {
	switch answer := answer.(type) {
	case *pb.TxnResponse:
		return slices.ContainsFunc(answer.GetResponses(), func(op *pb.ResponseOp) bool {
			return c.doubts(op.GetResponseRange()) || c.doubts(op.GetResponseTxn())
		})
	case *pb.RangeResponse:
		c.mu.RLock()
		defer c.mu.RUnlock()
		return slices.ContainsFunc(answer.GetKvs(), func(kv *mvccpb.KeyValue) bool {
			flushed := c.digest.latest[string(kv.Key)]
			return flushed.rev == kv.ModRevision && flushed.value != crcOf(nil, kv.Value)
		})
	}
	return false
}

// verify compares the database of a running etcd with its checksum. Once that has failed, it
// always does.
func (e *etcd) verify() error {
	e.verifying.Lock()
	defer e.verifying.Unlock()
	// A database that a snapshot has replaced meanwhile is closed, and cannot be read.
	if db := e.Backend(); !closed(e.unused) && verifyRecords(db) != nil && db == e.Backend() {
		e.corrupt.Store(true)
	}
	if e.corrupt.Load() {
		return errCorrupt
	}
	return nil
}

func verifyRecords(db backend.Backend) (err error) {
	defer catch(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	tx := db.ConcurrentReadTx()
	defer tx.RUnlock()
	stored, _, err := readMeta(tx)
	if err == nil && stored != nil && !stored.matches(tx) {
		return errCorrupt
	}
	return err
}

// scrub verifies the database again and again, with at most a hundredth of a core, until etcd stops.
func (e *etcd) scrub() {
	for pause := history; ; {
		select {
		case <-e.StoppingNotify():
			return
		case <-time.After(pause):
		}
		start := time.Now()
		_ = e.verify() // The incarnation ends when it sees that.
		pause = max(history, 100*time.Since(start))
	}
}

// copyDatabase copies a database record by record.
//
// bbolt walks a file that is opened for writing in a goroutine of its own, where a damaged page
// would end the process. The copy has no such page, whatever the source has.
func copyDatabase(from, to string) (err error) {
	defer catch(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	src, err := bolt.Open(from, 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { _ = src.Close() }()
	if err := src.View(checkOrder); err != nil {
		return err
	}
	dst, err := bolt.Open(to, 0o600, &bolt.Options{NoSync: true, NoFreelistSync: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dst.Close()) }()
	if err := bolt.Compact(dst, src, databaseStep); err != nil {
		return fmt.Errorf("copy %s: %w", from, err)
	}
	return dst.Sync()
}

// checkOrder fails at a key that is out of order. A page that points back would make a copy endless.
func checkOrder(tx *bolt.Tx) error {
	return tx.ForEach(func(_ []byte, bucket *bolt.Bucket) error {
		var last []byte
		return bucket.ForEach(func(k, _ []byte) error {
			if bytes.Compare(k, last) <= 0 {
				return errCorrupt
			}
			last = k
			return nil
		})
	})
}

// verifyCopy checks a database that is at rest. It passes one of format 2, which has no checksum,
// or has been written since by a build that kept none.
func verifyCopy(tx backend.UnsafeReadWriter) error {
	stored, meta, err := readMeta(tx)
	if err != nil || stored == nil {
		return err
	}
	later, _ := tx.UnsafeRange(schema.Key, revisionKey(stored.Rev+1), []byte{0xff}, 1)
	switch {
	case len(later) > 0 && meta != stored.Meta:
		tx.UnsafeDelete(schema.Meta, checksumKey)
	case len(later) > 0 || meta != stored.Meta || !stored.matches(tx):
		return errCorrupt
	}
	return nil
}

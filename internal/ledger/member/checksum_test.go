package member

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"kiteline.dev/kiteline/internal/ledger"
)

const (
	preciousKey   = "precious"
	preciousValue = "the head of a finished recording"
	pageSize      = 4096
)

func (c *cell) database(i int) string {
	var found []string
	c.eventually("one database is left", func() bool {
		found, _ = filepath.Glob(datadir.ToBackendFileName(filepath.Join(c.configs[i].Dir, folderPrefix+"*")))
		return len(found) == 1
	})
	return found[0]
}

// offsetsOf returns where a text is in a file. Pages that are no longer in use may have it too.
func (c *cell) offsetsOf(text, path string) (offsets []int64) {
	data, err := os.ReadFile(path)
	c.must(err)
	for at := 0; ; at++ {
		next := bytes.Index(data[at:], []byte(text))
		if at += next; next < 0 {
			return offsets
		}
		offsets = append(offsets, int64(at))
	}
}

// writePrecious writes a value, and waits until it is in every member's database file.
func (c *cell) writePrecious() {
	var steps []ledger.Op
	for i := range 101 { // The others keep later writes off its page.
		steps = append(steps, ledger.Put(fmt.Sprint("filler/", i), bytes.Repeat([]byte{'.'}, 100)))
	}
	steps[len(steps)/2] = ledger.Put(preciousKey, []byte(preciousValue))
	c.eventually("the value is written", func() bool { _, err := c.client.Do(c.Context(), ledger.Txn{Then: steps}); return err == nil })
	c.write(10)
	for i := range c.configs {
		c.eventually("the value is flushed", func() bool { return len(c.offsetsOf(ackKey(len(c.acked)-1), c.database(i))) > 0 })
	}
}

// readPrecious reports whether a client can read the value, which must then be as it was written.
func (c *cell) readPrecious(client *ledger.Client) bool {
	res, err := client.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get(preciousKey)}})
	if err == nil && string(res.Ops[0].Entry().Value) != preciousValue {
		c.Fatalf("a member serves %q", res.Ops[0].Entry().Value)
	}
	return err == nil
}

// verifyPrecious checks each member's own copy.
func (c *cell) verifyPrecious(members ...int) {
	c.Helper()
	c.verify(members...)
	for _, i := range members {
		client := c.dial(c.endpoints[i])
		c.eventually("the value is read", func() bool { return c.readPrecious(client) })
	}
}

func overwrite(path string, offset int64, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteAt(data, offset)
	return err
}

func flipBit(path string, offset int64) error {
	return overwrite(path, offset, []byte{preciousValue[0] ^ 2})
}

func TestADamagedDatabaseWithTheFreshestLogIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string, offset int64) error{
		"a flipped bit": flipBit,
		"a zeroed page": func(path string, at int64) error {
			return overwrite(path, at/pageSize*pageSize, make([]byte, pageSize))
		},
		"cut short": func(path string, at int64) error { return os.Truncate(path, at/pageSize*pageSize) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			c.writePrecious()
			leader, second, third := c.roles()
			c.kill(second, third)
			c.tryWrite() // It leaves one more entry in the leader's log.
			c.kill(leader)
			for _, offset := range slices.Backward(c.offsetsOf(preciousValue, c.database(leader))) {
				c.must(damage(c.database(leader), offset))
			}
			c.start(0, 1, 2)
			c.verifyPrecious(0, 1, 2)
		})
	}
}

func TestALeaderWhoseDatabaseRotsSendsItToNobodyAndIsMended(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.writePrecious()
	leader, second, third := c.roles()
	path := c.database(leader)
	c.kill(second)
	for _, offset := range c.offsetsOf(preciousValue, path) {
		c.must(flipBit(path, offset))
	}
	c.start(second)
	c.verifyPrecious(second, third)
	c.eventually("the damaged database is gone", func() bool { _, err := os.Stat(path); return err != nil })
	c.verifyPrecious(0, 1, 2)
}

func TestAMemberServesNoValueThatHasRotted(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.writePrecious()
	leader, _, _ := c.roles()
	path, client := c.database(leader), c.dial(c.endpoints[leader])
	for _, offset := range c.offsetsOf(preciousValue, path) {
		c.must(flipBit(path, offset))
	}
	c.eventually("the member is mended", func() bool { return c.readPrecious(client) })
}

// Wherever a bit flips, the copy that a cold start makes either fails or has each key's latest record as it was.
func TestNoFlippedBitPassesIntoACopy(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.writePrecious()
	c.signal(syscall.SIGTERM, 0, 1, 2)
	c.reap(0, 1, 2)
	path, from := c.database(0), (&disk{dir: c.configs[0].Dir, log: slog.Default()}).examine().freshest
	records := func() (string, error) {
		to := filepath.Join(c.configs[0].Dir, "copy")
		defer os.RemoveAll(to)
		var err error
		func() {
			defer catch(&err)
			_, err = reissueDatabase(from, to, position{}, etcdMember(1, c.configs[0].Self))
		}()
		if err != nil {
			return "", err
		}
		db := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(to))
		defer db.Close()
		keys, values := db.ReadTx().UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
		latest := map[string]string{}
		for i, value := range values {
			var record mvccpb.KeyValue
			c.must(proto.Unmarshal(value, &record))
			if latest[string(record.Key)] = string(keys[i]) + string(value); mvcc.IsTombstone(keys[i]) {
				delete(latest, string(record.Key))
			}
		}
		return fmt.Sprint(latest), nil
	}
	want, err := records()
	c.must(err)
	data, err := os.ReadFile(path)
	c.must(err)
	r, refused := rand.New(rand.NewPCG(*seed, 3)), 0
	for end := time.Now().Add(time.Duration(*rounds) * time.Second); time.Now().Before(end) || refused == 0; {
		// The first two pages are bbolt's roots. It has checksums for those, and falls back on the older.
		at := 2*pageSize + r.IntN(len(bytes.TrimRight(data, "\x00"))-2*pageSize)
		c.must(overwrite(path, int64(at), []byte{data[at] ^ 1<<r.IntN(8)}))
		if got, err := records(); err != nil {
			refused++
		} else if got != want {
			t.Fatalf("a flipped bit at offset %d has changed the copy", at)
		}
		c.must(overwrite(path, int64(at), data[at:at+1]))
	}
	t.Logf("%d damaged copies were refused", refused)
}

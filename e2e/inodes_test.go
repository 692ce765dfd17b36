package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/sys/space"
)

// These tests run a store's disk alone, on a file system that really fills.

func packOf(id feed.PackID, kind pack.Kind, entry []byte) []byte {
	b := pack.NewBuilder(id)
	b.Add(pack.Label{Kind: kind}, entry)
	return bytes.Join(b.Finish().Chunks, nil)
}

//e2e:shared 2
func TestADiskWithNoInodeTakesAnyNumberOfTombstones(t *testing.T) {
	small := newSmallDisk(t, space.Amount{Bytes: 256 << 20, Inodes: 2000})
	check(os.Mkdir(small.clutter(), 0o700))
	dir := filepath.Join(string(small), "store")
	d, saved := must(disk.Open(dir, 0.02)), map[feed.PackID][]byte{}
	for i := range uint64(400) {
		small.fillInodes(0)
		id := feed.PackID{Writer: i % 200, Seq: i}
		saved[id] = packOf(id, pack.Tombstone, []byte("<"+id.String()+">"))
		if err := d.Put(id, saved[id]); err != nil {
			t.Fatalf("tombstone %d: %v", i, err)
		}
	}
	erased, deleted := feed.PackID{Writer: 198, Seq: 398}, feed.PackID{Writer: 199, Seq: 399}
	saved[erased] = packOf(erased, pack.Tombstone, []byte("other"))
	delete(saved, deleted)
	check(errors.Join(d.Replace(erased, saved[erased]), d.Delete(deleted)))
	wantAll := func(d *disk.Disk) {
		t.Helper()
		packRanges := must(d.Ranges())
		for id, want := range saved {
			listed := slices.Contains(packRanges, pack.RangeOf(id)) && slices.Contains(must(d.List(pack.RangeOf(id))), id.Seq)
			if !listed || !bytes.Equal(must(d.Get(id)).Data, want) || !bytes.Equal(must(d.Tail(id, pack.MaxSize)), want) {
				t.Fatalf("pack %s is changed, or not listed", id)
			}
		}
		if _, err := d.Get(deleted); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("a pack that was deleted gives %v", err)
		}
	}
	wantAll(d)
	wantAll(disk.ReadOnly(dir))

	t.Log("with inodes again, each pack gets its own file")
	small.clear()
	d = must(disk.Open(dir, 0.02))
	for range 5 {
		check(d.UseFreedSpace())
	}
	wantAll(d)
	for id := range saved {
		must(os.Stat(d.Path(id)))
	}
}

//e2e:shared 2
func TestAFullDiskTakesALargeCatalogAndStillHasSpaceForTombstones(t *testing.T) {
	small := newSmallDisk(t, space.Amount{Bytes: 64 << 20, Inodes: 20_000})
	d, id := must(disk.Open(filepath.Join(string(small), "store"), 1)), feed.PackID{Writer: 1}
	put := func(kind pack.Kind, size int) error {
		id.Seq++
		return d.Put(id, packOf(id, kind, make([]byte, size)))
	}
	if err := put(pack.AirLog, 1<<20); err != nil {
		t.Fatalf("below --keep-free, a large move to the catalog gives %v", err)
	}
	for size := 1 << 20; size > 1000; {
		if put(pack.AirLog, size) != nil {
			size /= 2
		}
	}
	if err := put(pack.Tombstone, 16); err != nil {
		t.Errorf("once the catalog has filled the disk, a tombstone gives %v", err)
	}
}

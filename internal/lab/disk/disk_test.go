package disk

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t *testing.T, files map[string]string) *Disk {
	d, err := New(filepath.Join(t.TempDir(), "node"))
	must(t, err)
	put(t, d, files)
	return d
}

func put(t *testing.T, d *Disk, files map[string]string) {
	for name, text := range files {
		path := filepath.Join(d.Dir(), name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, []byte(text), 0o600))
	}
}

func contents(t *testing.T, d *Disk) map[string]string {
	files := map[string]string{}
	must(t, walk(d.Dir(), func(path string, info fs.FileInfo) error {
		if info.IsDir() {
			return nil
		}
		text, err := os.ReadFile(path)
		files[strings.TrimPrefix(path, d.Dir()+"/")] = string(text)
		return err
	}))
	return files
}

func TestRewindRestoresTheMomentOfTheFreeze(t *testing.T) {
	d := newDisk(t, map[string]string{"same": "1", "log/changed": "1", "removed": "1", "sparse": "head"})
	must(t, os.Truncate(filepath.Join(d.Dir(), "sparse"), 1<<20))
	var want map[string]string
	must(t, d.Snapshot(func() func() {
		put(t, d, map[string]string{"log/changed": "2", "new/added": "2"})
		must(t, os.Remove(filepath.Join(d.Dir(), "removed")))
		want = contents(t, d)
		return func() { put(t, d, map[string]string{"log/changed": "3"}) }
	}))
	for range 2 {
		put(t, d, map[string]string{"same": "4", "late": "4"})
		must(t, d.Rewind())
		if diff := cmp.Diff(want, contents(t, d)); diff != "" {
			t.Fatal(diff)
		}
	}
}

func TestCorruptRotsATenthOfTheFiles(t *testing.T) {
	files := map[string]string{}
	for i := range 50 {
		files["packs/"+strconv.Itoa(i)] = strings.Repeat("x", 1+i*1000)
	}
	d := newDisk(t, files)
	must(t, d.Corrupt(rand.New(rand.NewPCG(1, 2))))
	rotten := 0
	for name, text := range contents(t, d) {
		if len(text) != len(files[name]) {
			t.Errorf("%s changed its length", name)
		}
		if text != files[name] {
			rotten++
		}
	}
	if rotten != 5 {
		t.Errorf("%d of 50 files are rotten, want 5", rotten)
	}
}

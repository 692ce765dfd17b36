package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAFolderThatIsMadeAgainHasOneUser(t *testing.T) {
	for _, twinIsFirst := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), "store")
		first, err := openFolder(dir, ledger.Superblock{})
		if err := errors.Join(err, os.Rename(dir, dir+"-aside"), os.Mkdir(dir, 0o700)); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(first.close)
		var stopped error
		n := &Node{folder: first, restart: func(why error) { stopped = why }}
		if !twinIsFirst {
			_ = n.HoldFolder()
		}
		twin, refusal := openFolder(dir, ledger.Superblock{})
		if refusal == nil {
			t.Cleanup(twin.close)
		}
		if err := n.HoldFolder(); (refusal == nil) != twinIsFirst || (err != nil) != twinIsFirst || !errors.Is(stopped, err) {
			t.Errorf("the twin is first: %v; it gets %v, and the node %v, and stops with %v", twinIsFirst, refusal, err, stopped)
		}
	}
}

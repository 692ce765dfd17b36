package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANodesLastWordsSayWhereItPanicked(t *testing.T) {
	for log, want := range map[string]string{
		"msg=up source=node/node.go:1\nmsg=stopped\n":                                             "msg=stopped",
		"source=node/node.go:1\npanic: nil\n\nmain.f()\n\t/src/ledger/kv.go:12 +0x1\n\t/a/b.go:3": "panic: nil, at ledger/kv.go:12, at a/b.go:3",
	} {
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := LastWords(path); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

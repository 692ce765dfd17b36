package node

import (
	"bytes"
	"os"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

func TestAPublicURLWithAPathIsRefusedOrServesThePages(t *testing.T) {
	bug := knownbug.Expect(t, "The pages do not load under a public URL with a path")
	page, err := os.ReadFile("../../web/static/watch.html")
	if err != nil {
		t.Fatal(err)
	}
	flags := Flags{Port: 7000, PublicURL: "https://example.com/shows"}
	if flags.Validate() == nil && bytes.Contains(page, []byte(`="/static/`)) {
		bug.Errorf("%s is accepted, and the watch page loads its scripts from the root", flags.PublicURL)
	}
}

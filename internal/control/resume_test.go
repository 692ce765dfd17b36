package control

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAResumeWithNoBookmarkGetsTheSeatsOnlyAfterAColdStart(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	f.timeline.Store(new("first"))
	older := f.panel()
	expect := func(p *panel, after, bookmark string, want ...string) {
		t.Helper()
		f.catchUp()
		r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.urls[0]+p.path("/signals"), nil))
		r.Header = http.Header{"Authorization": {"Bearer " + p.tokens[ben]}, "Last-Event-Id": {after}, api.BookmarkHeader: {bookmark}}
		res := must(http.DefaultClient.Do(r))
		defer res.Body.Close()
		var got []string
		for lines := bufio.NewScanner(res.Body); lines.Scan() && !strings.HasPrefix(lines.Text(), `data: {"relays"`); {
			if signal, ok := strings.CutPrefix(lines.Text(), `data: {"`); ok {
				got = append(got, signal[:strings.IndexByte(signal, '"')])
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("a resume after version %s with the bookmark %q gets %v, and not %v", after, bookmark, got, want)
		}
	}
	expect(older, "3", "", "event")
	f.timeline.Store(new("second"))
	expect(older, "3", "", "event", "seats")
	expect(older, "4", "", "seats")
	expect(older, "3", "second.1", "event")
	expect(f.panel(), "3", "", "event")
}

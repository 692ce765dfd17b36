package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// giveUp loses the pack of a recorded part, and lists it as a forced recovery does.
func (o *origin) giveUp(part feed.Part) {
	ctx := o.t.Context()
	ref, err := feed.Locate(&o.head, part, func(ref feed.Ref) ([]byte, error) { return o.fetch(ctx, ref) })
	if err == nil {
		missing := []ledger.Span{{From: ref.Pack.Seq, To: ref.Pack.Seq + 1}}
		err = ledger.CloseWriter(ctx, o.ledger, ledger.Writer{ID: ref.Pack.Writer, Settled: o.packs + 1, Missing: missing})
	}
	if err != nil {
		o.t.Fatal(err)
	}
	o.saved.Delete(ref)
}

func TestADownloadGoesOnPastAPartThatARecoveryGaveUp(t *testing.T) {
	for name, lost := range map[string]feed.Part{"an early part": 10, "one of the last": 118} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "A recording that has lost a part cannot be downloaded whole")
			withOrigin(t, func(o *origin) {
				o.record(60)
				whole := ask(o.routes(), http.MethodGet, recordingPath, nil).Body.Bytes()
				o.giveUp(lost)
				o.expect(o.edge()("r/30.m4s"), http.StatusOK, string(textFragment(60)))

				got := ask(o.routes(), http.MethodGet, recordingPath, nil)
				file, length := got.Body.Bytes(), got.Header().Get("Content-Length")
				before, _, _ := bytes.Cut(whole, textFragment(lost))
				switch indexed := int(o.head.Next-lost) > len(o.head.Recent); {
				case indexed && bytes.Equal(file, before) && length == fmt.Sprint(len(whole)):
					bug.Errorf("the download breaks off after %d of %s bytes", len(file), length)
				case !indexed && got.Code == http.StatusServiceUnavailable:
					bug.Errorf("the download is unavailable")
				case length != fmt.Sprint(len(file)) || !bytes.Contains(file, textFragment(117)):
					o.t.Errorf("got %d, with %d of %s bytes", got.Code, len(file), length)
				}
			})
		})
	}
}

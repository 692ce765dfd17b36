package publish

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

var loadTime = flag.Duration("load-time", 2*time.Second, "for how long the ledger's load is counted; a log's checkpoints take a minute")

// A meter counts what a ledger is asked to do. Each write also renews its node's high-water mark.
type meter struct {
	ledger.KV
	puts, bytes, keysRead int
}

func (m *meter) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	res, err := m.KV.Do(ctx, t)
	if m.count(t, res); t.Writes() {
		m.puts++
	}
	return res, err
}

func (m *meter) count(t ledger.Txn, res ledger.Result) {
	m.keysRead += len(t.If)
	steps := t.Else
	if res.OK {
		steps = t.Then
	}
	for i, op := range steps {
		switch op.Kind {
		case ledger.OpPut:
			m.puts, m.bytes = m.puts+1, m.bytes+len(op.Key)+len(op.Value)
		case ledger.OpTxn:
			m.count(*op.Txn, res.Ops[i])
		default:
			m.keysRead += max(1, len(res.Ops[i].Entries))
		}
	}
}

// With -v -load-time 2m, this prints the figures of journal/commit-log.md. Writes and commits take 10 ms each.
func TestALogTakesUnderAFifthOfThePuts(t *testing.T) {
	const step = 10 * time.Millisecond
	const stepsPerPart = int(feed.PartLength / step)
	var puts [2]int
	for design, name := range []string{"heads", "log"} {
		w, ids := newWorld(t), manyRooms(2000)
		m := w.mixer(1, 1, ids...)
		if name == "log" {
			m.useLog()
		}
		m.settle()
		mixer, edge, follower := &meter{KV: w.ledger}, &meter{KV: w.ledger}, commitlog.Follower{Reader: commitlog.Reader{Read: w.Read}}
		var running []Job
		for i := range int(*loadTime / step) {
			for k := i % stepsPerPart; k < len(ids); k += stepsPerPart {
				m.add(ids[k], "a")
			}
			w.now = w.now.Add(step)
			for _, job := range running {
				w.must(job.Run(t.Context(), mixer, w))
				m.Finish(w.now, job)
			}
			running, _ = m.Poll(w.now)
			if m.Outcomes(); name == "log" && i%4 == 0 {
				_, err := follower.Poll(t.Context(), edge, ids)
				w.must(err)
			}
		}
		if parts := len(ids) * int(*loadTime/feed.PartLength-1); int(m.Counts().Committed) < parts {
			t.Errorf("with %s, %d of %d parts were committed", name, m.Counts().Committed, parts)
		}
		perSecond := func(n int) int { return int(float64(n) / loadTime.Seconds()) }
		t.Logf("%s, each second: %d puts, %d KB, %d keys read by the mixer, and %d by a follower that polls 25 times",
			name, perSecond(mixer.puts), perSecond(mixer.bytes)/1000, perSecond(mixer.keysRead), perSecond(edge.keysRead))
		puts[design] = mixer.puts
	}
	if puts[1]*5 > puts[0] {
		t.Errorf("the log takes %d puts, and heads take %d", puts[1], puts[0])
	}
}

// An edge reads them from S3 with one request.
func TestAPacksProposalsLieSideBySide(t *testing.T) {
	w, _ := startedLog(t)
	most := 0
	for id, data := range w.packs {
		entries, err := pack.Contents(id, data)
		w.must(err)
		isProposal := func(e pack.Entry) bool { return e.Kind == pack.Proposal }
		if first := slices.IndexFunc(entries, isProposal); first >= 0 {
			proposals := entries[first : len(entries)-1]
			if most = max(most, len(proposals)); slices.ContainsFunc(proposals, func(e pack.Entry) bool { return !isProposal(e) }) {
				t.Errorf("pack %s has %+v", id, entries)
			}
		}
	}
	if most < 2 {
		t.Error("no pack has two proposals")
	}
}

package fleet

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/record"
)

// recordFile is in each machine's folder, beside its shard's record and its nodes' logs.
const recordFile = "machine.json"

// A Record is what one machine did and measured.
type Record struct {
	Plan       string // its ID
	Machine    string
	Zero       time.Time     // the end of the ramp
	ClockError time.Duration // against the plan's first machine
	Faults     []AppliedFault
	Stopped    string `json:",omitempty"` // why the run ended in its ramp, if it did
	Invalid    []string
	Crashes    []string

	From    record.Time // the start of the first of Seconds
	Seconds []Second
	Costs   []Cost
}

// An AppliedFault is one machine's share of a fault, as it was really applied.
type AppliedFault struct {
	Index int `json:"index"` // in the scenario's list
	lab.OutsideFault
}

// keptLog is how many bytes are kept of each end of a log, so that a collapse leaves a record that can be copied.
const keptLog = 2 << 20

// save writes the record. Its last file is recordFile, so a folder that has that one is complete.
func (p *part) save() (err error) {
	for _, n := range p.nodes {
		text, _ := os.ReadFile(n.logFile()) // A node that never started has no log.
		if len(text) > 2*keptLog {
			text = slices.Concat(text[:keptLog], fmt.Appendf(nil, "\n[%d bytes are left out]\n", len(text)-2*keptLog), text[len(text)-keptLog:])
		}
		err = errors.Join(err, p.keep(n.fileName()+".log.gz", text))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return errors.Join(err, writeJSON(filepath.Join(p.Record, recordFile), p.record))
}

// keep compresses a file into the record.
func (p *part) keep(name string, text []byte) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err := packer.Write(text)
	return errors.Join(err, packer.Close(), os.WriteFile(filepath.Join(p.Record, name), packed.Bytes(), 0o644))
}

func (p *part) saveMetrics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	p.savePages(ctx, "/metrics", func(n *Node, page []byte) error { return p.keep(n.fileName()+".metrics.gz", page) })
}

func (p *part) profile(ctx context.Context) {
	if p.ProfileAt != nil && p.clock.Reach(ctx, *p.ProfileAt) {
		p.savePages(ctx, "/debug/pprof/profile?seconds=10", func(n *Node, page []byte) error {
			return os.WriteFile(filepath.Join(p.Record, n.fileName()+".cpu"), page, 0o644)
		})
	}
}

// savePages saves a page of the debugging port of each node that answers.
func (p *part) savePages(ctx context.Context, path string, save func(*Node, []byte) error) {
	var saving sync.WaitGroup
	for _, n := range p.nodes {
		saving.Go(func() {
			page, err := n.debug(ctx, path)
			if err == nil {
				err = save(n.Node, page)
			}
			if err != nil {
				slog.Warn("could not save "+path, "node", n.String(), "err", err)
			}
		})
	}
	saving.Wait()
}

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/fleet"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/sys/textfile"
)

// shardFlags turn a run into one machine's share of the load on a cluster that is running already.
type shardFlags struct {
	Cluster []string      `type:"path" and:"shard" placeholder:"FILE" help:"Drive the cell that this cluster.json describes; repeat it for more cells. Their faults are yours to apply."`
	Record  string        `type:"path" and:"shard" placeholder:"DIR" help:"Where to write the record, for 'kitelab check'."`
	Shard   string        `default:"0/1" placeholder:"I/N" help:"Drive share I of N of the rooms, counting from 0."`
	Site    string        `placeholder:"NAME" help:"Ask for relays at this site. With the site of this machine's relays, the speakers' media stays off the network."`
	Hub     string        `placeholder:"HOST:PORT" help:"Spread large audiences over all shards, which meet at this address of shard 0's machine."`
	Start   time.Time     `placeholder:"TIME" help:"When the ramp begins, as in 2027-01-04T16:00:00Z. By default, at the next multiple of 5 s."`
	Pause   time.Duration `placeholder:"TIME" help:"Wait this long before reading back, while you restart every node."`
}

// startGrid lets shards that are launched together begin together, most of the time, without being told when.
const startGrid = 5 * time.Second

func (c *runCmd) runShard(ctx context.Context) (err error) {
	shard := lab.Shard{Start: c.Start, Pause: c.Pause, Hub: c.Hub, Dir: c.Record}
	shard.Site = c.Site
	if shard.Start.IsZero() {
		shard.Start = time.Now().Add(startGrid + time.Second).Truncate(startGrid)
	}
	share := &shard.Shard
	if _, err := fmt.Sscanf(c.Shard, "%d/%d", &share.Index, &share.Of); err != nil || share.Index < 0 || share.Index >= share.Of {
		return fmt.Errorf("--shard takes I/N, with I from 0 to N-1, not %q", c.Shard)
	}
	if shard.Scenario, err = c.scenario(); err != nil {
		return err
	}
	for _, path := range c.Cluster {
		cell, err := readAccess(path)
		if err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
		shard.Cells = append(shard.Cells, cell)
	}
	return shard.Drive(ctx)
}

func readAccess(path string) (cell cluster.Access, _ error) {
	text, err := textfile.Read(path)
	if err == nil {
		err = json.Unmarshal(text, &cell)
	}
	if err == nil && (len(cell.API) == 0 || len(cell.Edges) == 0) {
		err = errors.New(`it must list "api" and "edges"`)
	}
	return cell, err
}

type checkCmd struct {
	Dirs       []string      `arg:"" type:"path" help:"The record of each shard. With --plan, any folders that hold the machines' records."`
	Plan       string        `type:"path" xor:"faults,clock" placeholder:"DIR" help:"The plan that the machines played. Their records then tell the faults and the clock error."`
	Faults     string        `type:"path" xor:"faults" placeholder:"FILE" help:"The faults that were applied, as JSON; see docs/operations/lab.md."`
	ClockError time.Duration `xor:"clock" placeholder:"TIME" help:"How far the clocks of the machines may differ, for the report."`
	outputs
}

func (c *checkCmd) Run() error {
	verdict, err := c.judge()
	if err = errors.Join(err, c.prepare()); err != nil {
		return err
	}
	return c.deliver(verdict)
}

func (c *checkCmd) judge() (*report.Report, error) {
	if c.Plan != "" {
		plan, err := fleet.Load(c.Plan)
		if err != nil {
			return nil, err
		}
		return plan.Check(c.Dirs)
	}
	outside := lab.Outside{ClockError: c.ClockError}
	if c.Faults != "" {
		text, err := textfile.Read(c.Faults)
		if err != nil {
			return nil, err
		}
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&outside.Faults); err != nil {
			return nil, fmt.Errorf("reading %s: %w", c.Faults, err)
		}
	}
	return lab.Check(c.Dirs, outside)
}

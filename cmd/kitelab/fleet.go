package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/fleet"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/sys/textfile"
)

type measureCmd struct {
	Dir      string `type:"path" help:"Where to put the nodes' disks while they run. By default, with the temporary files."`
	Kiteline string `type:"path" placeholder:"FILE" help:"The binary to run. By default, the one beside this one."`
}

func (c *measureCmd) Run(ctx context.Context) error {
	binary, err := findKiteline(c.Kiteline)
	if err != nil {
		return err
	}
	measured, err := fleet.Measure(ctx, lab.Options{Binary: binary, Dir: c.Dir}, runtime.NumCPU())
	if err == nil {
		fmt.Println(measured)
	}
	return err
}

type planCmd struct {
	File     string         `arg:"" type:"path" help:"The scenario, such as scenarios/peak.yaml."`
	Machines string         `required:"" type:"path" placeholder:"FILE" help:"The machines, with a line of '[NAME=]HOST CORES [REGION]' for each, and then what 'kitelab measure' printed there."`
	Out      string         `required:"" type:"path" placeholder:"DIR" help:"Where to write the plan. Every machine needs a copy."`
	Rooms    int            `placeholder:"N" help:"Scale the groups to N rooms in all, and their audiences in proportion."`
	Viewers  *int           `placeholder:"N" help:"Scale the audiences to N viewers in all instead."`
	Seed     *uint64        `placeholder:"N" help:"Replace the file's seed."`
	Ramp     *time.Duration `placeholder:"TIME" help:"Replace the file's ramp."`
	Flag     []string       `placeholder:"ROLE=FLAG" sep:"none" help:"Give every node of a role one more flag."`

	fleet.Layout `group:"Layout"`
}

func (c *planCmd) Run() error {
	s, err := c.scenario()
	if err != nil {
		return err
	}
	list, err := textfile.Read(c.Machines)
	if err != nil {
		return err
	}
	machines, err := fleet.ReadMachines(bytes.NewReader(list))
	if err != nil {
		return err
	}
	plan, err := fleet.Lay(s, machines, c.Layout)
	if err != nil {
		return err
	}
	fmt.Printf("%s: %d rooms and %d viewers on %d of the %d machines, with %d shards and %d cells of %v.\n",
		s.Name, s.RoomCount(), s.ViewerCount(), len(plan.Machines), len(machines), plan.Shards, plan.Cells, plan.Scenario.Cluster)
	for _, m := range machines {
		if m.Speed > 0 && !slices.ContainsFunc(plan.Machines, func(used *fleet.Machine) bool { return used.Name == m.Name }) {
			fmt.Printf("%s is left out: %v.\n", m.Name, m.Measurement)
		}
	}
	fmt.Printf("Each store will write about %.1f GB, and needs that much above its floor.\n", plan.StoreBytes()/1e9)
	fmt.Printf("On each machine, as root: kitelab machine %s --start TIME --record DIR\n", c.Out)
	return plan.Save(c.Out)
}

func (c *planCmd) scenario() (*scenario.Scenario, error) {
	s, err := setup{File: c.File, Seed: c.Seed, Flag: c.Flag}.scenario()
	if err != nil {
		return nil, err
	}
	rooms := cmp.Or(c.Rooms, s.RoomCount())
	viewers := *cmp.Or(c.Viewers, new(s.ViewerCount()*rooms/s.RoomCount()))
	if s.Ramp = *cmp.Or(c.Ramp, &s.Ramp); rooms < 1 || viewers < 0 || s.Ramp < 0 {
		return nil, errors.New("--rooms, --viewers and --ramp cannot be negative")
	}
	return s.Scaled(rooms).WithViewers(viewers), nil
}

type machineCmd struct {
	Plan      string         `arg:"" type:"path" help:"The folder that 'kitelab plan' wrote."`
	Start     time.Time      `required:"" placeholder:"TIME" help:"When the ramp begins, as in 2027-01-04T16:00:00Z. Give every machine the same, about a minute ahead."`
	Record    string         `required:"" type:"path" placeholder:"DIR" help:"Where to write the record, for 'kitelab check'."`
	Name      string         `help:"Which machine of the plan this is. By default, the one whose address it has."`
	Dir       string         `type:"path" help:"Where to put the nodes' disks while they run. By default, with the temporary files."`
	Kiteline  string         `type:"path" placeholder:"FILE" help:"The binary to test. By default, the one beside this one."`
	TouchMB   int            `default:"1024" name:"touch-mb" placeholder:"N" help:"Touch this much memory for each core first (${default}), since a fresh virtual machine is slow to supply it."`
	ProfileAt *time.Duration `placeholder:"TIME" help:"Record 10 s of each node's CPU profile, this long after the end of the ramp."`
	PlayOut   bool           `help:"Go on even if the ramp lags. By default that stops the run on all machines."`

	ExtraReadBack time.Duration `placeholder:"TIME" help:"Let the read-back take this much longer, for machines that are starved. Give every machine the same."`
}

func (c *machineCmd) Run(ctx context.Context) error {
	binary, err := findKiteline(c.Kiteline)
	if err != nil {
		return err
	}
	err = fleet.Run(ctx, fleet.Options{
		PlanDir: c.Plan, Name: c.Name, Start: c.Start, Binary: binary, Dir: cmp.Or(c.Dir, os.TempDir()), Record: c.Record,
		Memory: c.TouchMB << 20 * runtime.NumCPU(), ProfileAt: c.ProfileAt, PlayOut: c.PlayOut, ExtraReadBack: c.ExtraReadBack,
	})
	if errors.Is(err, fleet.ErrNoPart) && c.Name == "" {
		slog.Info(err.Error())
		return nil
	}
	return err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"kiteline.dev/kiteline/internal/lab/browsers"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

type browsersCmd struct {
	Case string `arg:"" default:"two" enum:"two,cap1000,cap300,nine" help:"Two speakers; four, with one downlink capped for a while at 1000 or 300 kbit/s; or nine."`

	Speakers  int              `placeholder:"N" help:"Replace the case's number of speakers."`
	Listeners int              `placeholder:"N" help:"Replace the number of speakers who receive and are reported on. The rest only send."`
	Camera    *browsers.Camera `placeholder:"WxH@FPS" help:"Replace the case's cameras."`
	For       time.Duration    `placeholder:"TIME" help:"Replace the length of each phase."`
	Warmup    time.Duration    `placeholder:"TIME" help:"Replace the time before the first phase."`
	Loss      float64          `default:"0.05" help:"The share of packets that each link loses, each way."`
	LossOn    string           `default:"both" enum:"both,uplink,downlink" help:"The direction that loses packets, to tell which one adds a delay."`
	Burst     float64          `placeholder:"N" help:"The mean length of a run of losses. By default they are independent."`
	Delay     time.Duration    `default:"40ms" help:"Each link's one-way delay."`
	Jitter    time.Duration    `default:"20ms" help:"The most that a link adds to its delay."`
	Ocean     time.Duration    `placeholder:"TIME" help:"Put every second speaker in another region, this far away each way. It needs a new network namespace."`
	Seed      uint64           `default:"1" help:"Fixes the links' draws and the words that are spoken."`

	Stages   bool     `help:"Also print each stream's account from getStats."`
	Report   string   `type:"path" placeholder:"FILE" help:"Write the report as JSON, with the stages and a timeline."`
	Logs     string   `type:"path" placeholder:"DIR" help:"Keep the nodes' logs and each page's raw record here."`
	Prelude  []byte   `type:"filecontent" placeholder:"FILE" help:"JavaScript for each page to run before it loads the client, to try out a setting."`
	Flag     []string `placeholder:"ROLE=FLAG" sep:"none" help:"Give every node of a role one more flag."`
	Kiteline string   `type:"path" placeholder:"FILE" help:"The binary to test. By default, the one beside this one."`
}

func (c *browsersCmd) Run(ctx context.Context) (err error) {
	opts := browsers.Options{Seed: c.Seed, Logs: c.Logs, Prelude: string(c.Prelude), Flags: map[scenario.Role][]string{}}
	if opts.Binary, err = findKiteline(c.Kiteline); err != nil {
		return err
	}
	if err := errors.Join(addFlags(opts.Flags, c.Flag), os.MkdirAll(filepath.Dir(c.Report), 0o755)); err != nil {
		return err
	}
	chosen := c.chosen()
	if chosen.Speakers < 2 || chosen.Listeners < 1 || chosen.Phases[0].For < time.Second {
		return errors.New("a run needs at least two speakers, one listener and one second")
	}
	report, err := browsers.Run(ctx, chosen, opts)
	if err != nil {
		return err
	}
	if err := errors.Join(report.WriteText(os.Stdout, c.Stages), write(c.Report, report.WriteJSON)); err != nil {
		return err
	}
	if len(report.Invalid) > 0 {
		return errors.New("the run is invalid; use a quieter or larger machine, or a smaller --camera")
	}
	return nil
}

// chosen returns the case as the flags change it.
func (c *browsersCmd) chosen() browsers.Case {
	chosen := browsers.Cases()[c.Case]
	chosen.Up = scenario.Link{Loss: c.Loss, Burst: c.Burst, Delay: c.Delay, Jitter: c.Jitter}
	chosen.Down, chosen.Ocean = chosen.Up, c.Ocean
	switch c.LossOn {
	case "uplink":
		chosen.Down.Loss = 0
	case "downlink":
		chosen.Up.Loss = 0
	}
	chosen.Speakers = cmp.Or(c.Speakers, chosen.Speakers)
	chosen.Listeners = min(cmp.Or(c.Listeners, chosen.Listeners), chosen.Speakers)
	chosen.Camera = *cmp.Or(c.Camera, &chosen.Camera)
	chosen.Warmup = cmp.Or(c.Warmup, chosen.Warmup)
	for i, phase := range chosen.Phases {
		chosen.Phases[i].For = cmp.Or(c.For, phase.For)
	}
	return chosen
}

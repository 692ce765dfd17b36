package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The frame of every plot, in the units of its SVG.
const (
	plotLeft, plotRight = 56.0, 948.0
	plotTop, plotBottom = 22.0, 250.0
)

// A plot is a chart whose every position has been worked out, for the page's template to draw.
type plot struct {
	Title, Caption string
	Lines          []line
	XTicks, YTicks []mark
	XLimit, YLimit *mark // what is promised
	Faults         []mark
	Outages        []band
}

type line struct{ Name, Points string }

type mark struct {
	At    float64
	Label string
}

type band struct{ At, Width float64 }

// An axis maps values to positions.
type axis struct {
	low, high float64
	from, to  float64
	log       bool
}

func (a axis) at(value float64) float64 {
	value = min(max(value, a.low), a.high)
	share := (value - a.low) / (a.high - a.low)
	if a.log {
		share = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return math.Round(10*(a.from+share*(a.to-a.from))) / 10
}

// ticks marks round values: each power of ten, as a percentage, or else at most about eight even steps.
func (a axis) ticks(unit string) (marks []mark) {
	if a.log {
		for value := a.high; value > a.low/2; value /= 10 {
			marks = append(marks, mark{a.at(value), fmt.Sprintf("%.3g%%", 100*value)})
		}
		return marks
	}
	step := math.Pow(10, math.Floor(math.Log10(a.high/8)))
	for _, factor := range []float64{2, 2.5, 2} {
		if a.high/step > 8 {
			step *= factor
		}
	}
	for i := 0.0; i*step <= a.high; i++ {
		marks = append(marks, mark{a.at(i * step), fmt.Sprintf("%.4g%s", i*step, unit)})
	}
	return marks
}

func draw(all []Series, x, y axis) (lines []line) {
	for _, s := range all {
		var points strings.Builder
		for i := range s.X {
			if s.X[i] <= x.high {
				fmt.Fprintf(&points, "%g,%g ", x.at(s.X[i]), y.at(s.Y[i]))
			}
		}
		lines = append(lines, line{s.Name, points.String()})
	}
	return lines
}

func (r *Report) delayPlot() plot {
	x := axis{low: 0, high: 800, from: plotLeft, to: plotRight}
	y := axis{low: 1e-5, high: 1, from: plotBottom, to: plotTop, log: true}
	return plot{
		Title:   "Delay between speakers on good links",
		Caption: "The share of frames that took longer than each delay. A line must pass below where the dashed ones cross.",
		Lines:   draw(r.Plots.Delay, x, y), XTicks: x.ticks(" ms"), YTicks: y.ticks(""),
		XLimit: &mark{At: x.at(400)}, YLimit: &mark{At: y.at(0.01)},
	}
}

// timePlot draws series over the run, with the faults marked. A limit of zero is none.
func (r *Report) timePlot(title, caption, unit string, all []Series, limit float64) plot {
	highest := max(limit, 0.1)
	for _, s := range all {
		highest = slices.Max(append([]float64{highest}, s.Y...))
	}
	x := axis{low: 0, high: r.Plots.Duration, from: plotLeft, to: plotRight}
	y := axis{low: 0, high: 1.1 * highest, from: plotBottom, to: plotTop}
	p := plot{Title: title, Caption: caption, Lines: draw(all, x, y), XTicks: x.ticks(" s"), YTicks: y.ticks(unit)}
	if limit > 0 {
		p.YLimit = &mark{At: y.at(limit)}
	}
	for i, f := range r.Faults {
		p.Faults = append(p.Faults, mark{x.at(f.At), fmt.Sprint(i + 1)})
	}
	for _, o := range r.Outages {
		p.Outages = append(p.Outages, band{x.at(o.From), x.at(o.To) - x.at(o.From)})
	}
	return p
}

package report

import (
	_ "embed" // for the page's template
	"html/template"
	"io"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"colour": func(i int) int { return i % 6 },
	"number": func(i int) int { return i + 1 },
}).Parse(pageText))

// WriteHTML writes a page of plots that needs no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	return page.Execute(w, struct {
		*Report
		Keys   []string
		Charts []plot
	}{r, r.judged(), []plot{
		r.delayPlot(),
		r.timePlot("Distance from live", "How far behind capture any viewer on a good link was. Numbers mark the faults.",
			" s", r.Plots.Behind, 4),
		r.timePlot("Longest gaps", "In any room, by the second in which each began.", " s", r.Plots.Gaps, 0),
		r.timePlot("Between speakers within 1 s", "On good links, excused or not, by the second of capture.", "%", r.Plots.Arrivals, 0),
		r.timePlot("CPU per role", "Cores in use, from the kernel.", "", r.Plots.Cores, 0),
	}})
}

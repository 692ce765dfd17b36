package report

import (
	"fmt"
	"io"
)

// A Route holds the figures of what went from one region to another, or stayed within one.
type Route struct {
	From string `json:"from"`
	To   string `json:"to"`
	// These are between speakers on good links, as speaker_delay judges them: less the delay between the regions, and what is excused.
	SpeakerDelay Delays  `json:"speaker_delay_ms"`
	InTime       Percent `json:"within_400ms_percent"`
	// NodeMbps went from node to node, and SpeakerMbps between a speaker and a relay. Both count IP headers.
	NodeMbps    float64 `json:"node_mbps"`
	SpeakerMbps float64 `json:"speaker_mbps"`
}

func (r *Report) writeRegions(table io.Writer) {
	if len(r.Regions) > 0 {
		fmt.Fprintf(table, "\nregions\taudio\tvideo\twithin 400 ms\tMbit/s of nodes\tof speakers\n")
	}
	for _, route := range r.Regions {
		fmt.Fprintf(table, "%s to %s\t%v\t%v\t%v\t%g\t%g\n",
			route.From, route.To, route.SpeakerDelay.Audio, route.SpeakerDelay.Video, route.InTime, route.NodeMbps, route.SpeakerMbps)
	}
}

package addendum

import (
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Unsaved returns the log's runs, without those that a head's offsets show to be saved already.
// A relay knows no offsets once the head has moved to the catalog, as all do in a recovery.
func (l *Log) Unsaved(offsets feed.Offsets) []Run {
	if !l.OffsetsApply || l.Sent == 0 {
		return l.Runs
	}
	runs := make([]trunk.Run, len(l.Runs))
	for i, run := range l.Runs {
		runs[i] = run.Run
		runs[i].Arrived, runs[i].Saved = run.Arrived, offsets.Saves(run.Source, run.Arrived)
	}
	return WithContext(runs)
}

// WithContext returns the runs that are not saved, and the saved video that is needed to decode them.
func WithContext(runs []trunk.Run) (kept []Run) {
	// For each layer, these are the number of its first packet that is not saved, and the last keyframe up to there.
	first, keyframes := map[trunk.Source]int64{}, map[trunk.Source]trunk.Packet{}
	layerOf := func(run trunk.Run, p *trunk.Packet) trunk.Source {
		return trunk.Source{Stream: run.Stream, Layer: p.Layer}
	}
	for _, run := range runs {
		for p := range run.Packets() {
			if seq, ok := first[layerOf(run, &p)]; p.Video && !run.Saved && (!ok || p.Seq < seq) {
				first[layerOf(run, &p)] = p.Seq
			}
		}
	}
	for _, run := range runs {
		for p := range run.Packets() {
			layer := layerOf(run, &p)
			if seq, ok := first[layer]; ok && p.Key && p.Seq <= seq {
				if last, ok := keyframes[layer]; !ok || p.Seq > last.Seq {
					keyframes[layer] = p
				}
			}
		}
	}
	for _, run := range runs {
		if run.Saved {
			run = run.Filter(func(p *trunk.Packet) bool {
				key, ok := keyframes[layerOf(run, p)]
				_, needed := first[layerOf(run, p)] // With no keyframe here, the upload before has it.
				return needed && p.Video && (!ok || p.Seq >= key.Seq || p.Time == key.Time)
			})
		}
		if run.Saved = false; run.Records != nil {
			kept = append(kept, Run{Run: run, Arrived: run.Arrived})
		}
	}
	return kept
}

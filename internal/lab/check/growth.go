package check

import (
	"fmt"
	"maps"
	"slices"
)

// maxGrowth is how much a gauge's mean may rise from the second quarter of a soak to the last. The first quarter is
// left out, because caches fill in it. A leak that began with the run would more than double the mean.
const maxGrowth = 1.15

// growth describes each gauge that did not stay flat.
func (j *judgment) growth() (failures []string) {
	for _, name := range slices.Sorted(maps.Keys(j.run.Gauges)) {
		readings := j.run.Gauges[name]
		quarter := len(readings) / 4
		if early, late := mean(readings[quarter:2*quarter]), mean(readings[len(readings)-quarter:]); late > maxGrowth*early {
			failures = append(failures, fmt.Sprintf("%s grew from %.4g to %.4g", name, early, late))
		}
	}
	return failures
}

func mean(values []float64) float64 {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return sum / float64(max(1, len(values)))
}

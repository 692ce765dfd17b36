package stolen

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/proc"
)

func TestStealCountsOnlyInSecondsThatLoseOverAQuarterOfTheTestsCores(t *testing.T) {
	const ms = time.Millisecond
	began := time.Now()
	var readings []reading
	var total [3]time.Duration
	for second, more := range [][3]time.Duration{
		{time.Hour, time.Hour, 0}, {700 * ms, 600 * ms, 0}, {250 * ms, 250 * ms, 900 * ms}, {400 * ms, 0, 0}, {200 * ms, 400 * ms, 0},
	} {
		steal := proc.Steal{}
		for core := range total {
			total[core] += more[core]
			steal[core] = total[core]
		}
		readings = append(readings, reading{began.Add(time.Duration(second) * time.Second), steal})
	}
	for span, want := range map[[2]time.Duration]time.Duration{
		{0, 4000 * ms}: 800 * ms, {0, 500 * ms}: 600 * ms, {1500 * ms, 2500 * ms}: 0, {1500 * ms, 4000 * ms}: 200 * ms,
	} {
		if got := sum(readings, []int{0, 1}, began.Add(span[0]), began.Add(span[1])); got != want {
			t.Errorf("in %v, %v count as stolen, want %v", span, got, want)
		}
	}
}

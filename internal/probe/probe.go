// Package probe times the stages of a change, for one experiment.
package probe

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

var out, _ = os.OpenFile(os.Getenv("PROBE")+"/spans", os.O_WRONLY|os.O_APPEND, 0)

// Since records a stage that ends now.
func Since(name string, t time.Time) {
	fmt.Fprintln(out, name, t.UnixMicro(), time.Since(t).Microseconds(), os.Getpid())
}

// Knob returns a setting from the environment.
func Knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

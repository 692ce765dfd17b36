// Package trial switches on the designs that journal/repair.md and
// journal/warm-standby.md compare. KITELINE_TRIAL lists them, with commas between.
package trial

import (
	"os"
	"slices"
	"strings"
)

// The switches. With none, the system is as usual.
var (
	Once       = on("once")       // one request and one resend to a round trip
	NoGuess    = on("noguess")    // only a gap in the numbers shows a loss
	NoUplink   = on("nouplink")   // no parity or redundancy from speakers
	Probe      = on("probe")      // the relay follows each picture with an empty packet
	DownParity = on("downparity") // parity and redundancy from the relay too
	Reconnect  = on("reconnect")  // speakers connect only to the primary
	Bursty     = on("bursty")     // the lab measures delay on bursty links as on good ones
)

func on(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("KITELINE_TRIAL"), ","), name)
}

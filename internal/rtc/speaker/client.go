package speaker

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// A client holds the timings in which our own app differs from our JavaScript client in Chromium.
type client struct {
	formats rtc.Formats
	// silence is how long the relay that we send to may send nothing before we leave it, and moveGrace is added to
	// that after a move.
	silence, moveGrace time.Duration
	// probation is how long the primary must answer before we go back to it. Each move costs a keyframe, so a relay
	// that comes and goes must not be followed.
	probation time.Duration
	// recheck is the wait after an unanswered consent check.
	recheck time.Duration
	// firstReport is the wait for a connection's first RTCP report, and reportGap that for its second.
	firstReport, reportGap time.Duration
	// stuckFor is how long a video track may decode nothing before it sends a PLI.
	stuckFor time.Duration
}

const (
	// A relay sends at least every 60 ms, or 130 when it is very busy, so silence is two to five losses in a row.
	silence   = 300 * time.Millisecond
	probation = 2 * time.Second
)

var (
	// The app's first reports follow each other closely, because the relay needs one to bound capture times, and any may be lost.
	app = client{
		formats: rtc.SpeakerFormats, silence: silence, probation: probation,
		recheck: probeInterval, reportGap: 60 * time.Millisecond, stuckFor: rtc.Patience,
	}
	// The page allows 350 ms of silence, and looks at the browser's counters every 50 ms. The last four are libwebrtc's.
	stock = client{
		formats: rtc.StockFormats, silence: 400 * time.Millisecond, moveGrace: 350 * time.Millisecond, probation: 3 * time.Second,
		recheck: 900 * time.Millisecond, firstReport: reportInterval / 2, reportGap: reportInterval, stuckFor: 3 * time.Second,
	}
)

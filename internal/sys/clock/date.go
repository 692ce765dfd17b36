package clock

import (
	"sync/atomic"
	"time"
)

// A date is one second, as the header Date has it.
type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

// HTTPDate returns the value of the header Date. It formats each second once, for all connections.
func HTTPDate(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format("Mon, 02 Jan 2006 15:04:05 GMT")}
		lastDate.Store(d)
	}
	return d.text
}

package wan

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

func TestATrunkSendsNoMoreThanACongestedPathCarries(t *testing.T) {
	bug := knownbug.Expect(t, "A far trunk does not slow down for a congested path")
	const steps, offered, carried = 400, 4000, 3000 // bytes in each step
	o, sent, left := newOcean(t, 1), 0, 0
	o.lose = func(datagram []byte) bool {
		sent, left = sent+len(datagram), left-len(datagram)
		return left < 0 && kind(datagram[4]) == data
	}
	for range steps {
		left = carried
		o.send(1, make([]byte, offered))
		o.run(10 * time.Millisecond)
	}
	if rate := sent / steps; rate > 10*offered {
		t.Errorf("it sends %d bytes for each %d that it is given", rate, offered)
	} else if rate > offered {
		bug.Errorf("it sends %d bytes for each %d that the path carries", rate, carried)
	}
}

package real

import (
	"sync"
	"testing"
)

// The collector may stop a codec while its last user does. The race detector judges.
func TestACodecCanBeStoppedTwiceAtOnce(t *testing.T) {
	c, err := startCodec("sleep", "60")
	if err != nil {
		t.Fatal(err)
	}
	var both sync.WaitGroup
	both.Go(c.stop)
	both.Go(c.stop)
	both.Wait()
}

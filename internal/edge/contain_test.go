package edge

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestAPanicInTheLaneEndsOnlyItsConnection(t *testing.T) {
	ours, theirs := net.Pipe()
	lane{}.serve(nil, &laneConn{Conn: ours}, request{room: "room", file: liveName})
	if _, err := theirs.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the viewer gets %v", err)
	}
}

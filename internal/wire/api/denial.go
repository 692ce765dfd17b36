package api

import (
	"bytes"
	"errors"
)

// The body of an edge's 404 begins with one of these texts. A proxy that has no edge may answer 404 too, and players tell the two apart
// by the text, so it must never change. web/static/client/player/edges.js has a copy.
var (
	ErrNoRoom = errors.New("there is no such room")
	ErrNoFile = errors.New("this feed has no such segment or part")
)

// IsEdgesDenial reports whether the body of a 404 is an edge's own.
func IsEdgesDenial(body []byte) bool {
	return bytes.HasPrefix(body, []byte(ErrNoRoom.Error())) || bytes.HasPrefix(body, []byte(ErrNoFile.Error()))
}

package room

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// SendMessage is the change that puts one of the application's messages into the feed.
const SendMessage Op = "message"

const (
	// MaxMessage is the most bytes of a message.
	MaxMessage = 1024
	// MaxUnsavedMessages bounds those that a room's record holds. Each waits there until the saved feed has it, which takes
	// a second or two, and up to six in a failover. At five messages a second, that is 30.
	MaxUnsavedMessages = 32
)

// ErrBadMessage is the refusal of a message.
var ErrBadMessage = errors.New("a message is text of at most 1,024 bytes in UTF-8")

// A Message is the application's own text, for viewers to get at one frame of the feed.
type Message struct {
	Version uint64     `json:"version"` // of the change that sent it
	At      clock.Time `json:"at"`      // it belongs to the frame that was captured then; see [Seats.Date]
	Data    []byte     `json:"data"`    // As a string, it could take six times its size in JSON.
}

// addMessage queues data, which is empty in a copy that follows the events.
func (s *Seats) addMessage(data string) error {
	if len(data) > MaxMessage || !utf8.ValidString(data) {
		return fmt.Errorf("%w, and this has %d", ErrBadMessage, len(data))
	}
	if data != "" {
		s.Messages = slices.Concat(s.Messages, []Message{{Version: s.Version, Data: []byte(data)}})
	}
	return nil
}

// MessagesAfter returns those that were sent after a version, oldest first.
func (s *Seats) MessagesAfter(version uint64) []Message {
	if i := slices.IndexFunc(s.Messages, func(m Message) bool { return m.Version > version }); i >= 0 {
		return s.Messages[i:]
	}
	return nil
}

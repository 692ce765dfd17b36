package media

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
)

// ReadEvents returns the events that open a part.
func ReadEvents(part []byte) (events []Event) {
	for boxes := part[:eventsSize(part)]; len(boxes) >= 8; {
		size := min(max(8, int(binary.BigEndian.Uint32(boxes))), len(boxes))
		var e Event
		if _, text, _ := bytes.Cut(boxes[:size], []byte(EventDescription+"\x00")); json.Unmarshal(text, &e) == nil {
			events = append(events, e)
		}
		boxes = boxes[size:]
	}
	return events
}

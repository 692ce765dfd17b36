package api

import (
	"context"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// UploadTimeout is how long an image may take to arrive, and to be decoded and saved.
	UploadTimeout = 30 * time.Second
	// uploadPatience is for how long an upload may stand still. It is long, since a second try would share the uplink with the first.
	uploadPatience = 10 * time.Second
)

// Image is one that has been uploaded to a room.
type Image struct {
	ID     room.ImageID `json:"id" doc:"For a layout of the same room. The same file always gets the same id."`
	Width  int          `json:"width" doc:"As it is saved: upright, and at most 1,920 either way."`
	Height int          `json:"height"`
}

// NewMessage is the application's own, for a room's viewers.
type NewMessage struct {
	Data string `json:"data" minLength:"1" doc:"Any text, such as JSON, of at most 1,024 bytes in UTF-8. Whoever can watch the feed or its recording can read it."`
}

// A file is a request's body that is not JSON.
type file []byte

// SetLayout changes how a room's feed looks. It takes the host's token, or the operator's.
func (c *Client) SetLayout(ctx context.Context, id room.ID, change room.LayoutChange) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPatch, roomPath(id)+"/layout", change)
}

// SendMessage puts text into a room's feed, at the frame that is being captured. It takes the host's token, or the operator's.
func (c *Client) SendMessage(ctx context.Context, id room.ID, data string) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPost, roomPath(id)+"/messages", NewMessage{data})
}

// UploadImage saves a PNG, JPEG, WebP or GIF for a room's layouts. It takes the host's token, or the operator's.
func (c *Client) UploadImage(ctx context.Context, id room.ID, data []byte) (Image, error) {
	ctx, cancel := context.WithTimeout(ctx, UploadTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	upload := request{method: http.MethodPost, path: roomPath(id) + "/images", body: file(data)}
	return hedge(ctx, c, upload, race[Image]{hedgeAfter: uploadPatience, sending: &progress{deadline: deadline}})
}

// Package addendum saves what a relay still holds when no mixer will take it any more: the relay was
// paused, cut off or restarted, and the feed has gone on or ended without it.
//
// The relay hands those packets in to a store. The store keeps what was on air, and adds it to the
// speakers' tracks as an addendum to the recording. The feed itself never changes.
package addendum

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Route is where a store takes uploads, on the mesh.
const Route = "/addenda"

// The bounds of one upload, which becomes one pack and one transaction.
const (
	MaxRooms = 40
	MaxBytes = 4 << 20 // of records
)

// A Run is some packets of one stream.
type Run struct {
	trunk.Run
	// Arrived is when the last of them arrived, on the relay's clock. A run is saved whole or
	// not at all, so it should span a fraction of a second.
	Arrived clock.Time
}

// A Log is a stretch of one room's packet log, in order of arrival.
type Log struct {
	Room room.ID
	Runs []Run
	// Later has some packets that followed the Runs and are left for another upload, without their payloads. They help to date the Runs.
	Later []Run
	// Sent is when the upload began, on the clock that dated the runs. It is 0 if that has been set back since.
	Sent clock.Time
	// Vouched is who was on air until the relay last read the room's seats. It counts if a recovery has cut the room's own log short.
	Vouched room.AirLog // The name is on the wire: gob sends it.
	// OffsetsApply says that no offset has passed any of the runs without saving it. One may have, if a replay could not read the run.
	OffsetsApply bool
}

// AllowForClock widens the slack of the runs by how far their relay's clock is ahead of the store's, which reads now.
func (l *Log) AllowForClock(now clock.Time) {
	for i := range l.Runs {
		if run := &l.Runs[i]; l.Sent == 0 {
			run.Slack = 0
		} else {
			run.Slack = run.Slack.Plus(l.Sent.Sub(now))
		}
	}
}

// Upload hands logs in to the store at addr. After nil, each packet is saved or is never to be, and the relay
// may let go of them. After an error it must try again, at any store. A packet that is saved twice is read once.
func Upload(ctx context.Context, client *http.Client, addr string, logs []Log) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(logs); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+Route, &body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("hand in the logs of %d rooms: %w", len(logs), err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return fmt.Errorf("the store at %s did not save the logs of %d rooms: %s", addr, len(logs), bytes.TrimSpace(reason))
	}
	return nil
}

package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// A Track is a Matroska file of one speaker's own media, on the timeline of the room's feed unless it is Skipped.
type Track struct {
	Name    string       `json:"name" doc:"The file is at /v1/rooms/{room}/tracks/{name}, or under quarantine in place of tracks if that route listed it."`
	Speaker room.Speaker `json:"speaker" doc:"One who changed codecs has a second file."`
	User    room.User    `json:"user,omitzero" required:"false" doc:"Who the speaker is to the application."`
	Audio   string       `json:"audio,omitempty" enum:"opus,PCMU" doc:"Absent if none of their audio is in the file."`
	Video   string       `json:"video,omitempty" enum:"H264,VP8" doc:"Absent if none of their video is in the file."`
	From    float64      `json:"from_s" doc:"The time of its first frame, in seconds from the start of the feed."`
	To      float64      `json:"to_s" doc:"The time of its last frame so far."`
	Bytes   int64        `json:"bytes" doc:"Of saved packets. The file may be smaller, or larger by the silence in its gaps."`
	Skipped *Skipped     `json:"skipped,omitempty" doc:"Present if the feed lacks this file's time. It belongs at from_s, which to_s equals."`

	SpeakerName string `json:"speaker_name,omitempty" doc:"The last name that the speaker had in the room, if any."`
}

// Skipped dates a track of time that the feed lacks.
type Skipped struct {
	CapturedAt time.Time `json:"captured_at" doc:"When its first frame, at its time 0, was captured, by the clock of the playlists' dates."`
	Length     float64   `json:"length_s" doc:"How much later its last frame was captured."`
}

// A TrackList has the files of a room's speakers.
type TrackList struct {
	Tracks []Track `json:"tracks"`
}

// SavedName returns the name under which a room's file is saved. A quarantined file says that it is, so that it neither
// replaces the track of the same name nor passes for it.
func SavedName(id room.ID, name string, quarantined bool) string {
	if quarantined {
		name = "quarantine-" + name
	}
	return string(id) + "-" + name
}

// Tracks lists the speakers' saved tracks in a live or ended room. It takes the host's token, or the operator's.
func (c *Client) Tracks(ctx context.Context, id room.ID) ([]Track, error) {
	list, err := call[TrackList](ctx, c, http.MethodGet, roomPath(id)+"/tracks", nil)
	return list.Tracks, err
}

// Quarantine lists the files of a live or ended room's quarantine, which holds the media that could be shown neither to be
// on air nor to be off air. It takes the operator's token.
func (c *Client) Quarantine(ctx context.Context, id room.ID) ([]Track, error) {
	list, err := call[TrackList](ctx, c, http.MethodGet, roomPath(id)+"/quarantine", nil)
	return list.Tracks, err
}

const (
	// downloadPatience is how long a download may take to begin before the next node is asked too.
	downloadPatience = 2 * time.Second
	// downloadSilence is how long a download may bring nothing before it fails.
	downloadSilence = 30 * time.Second
)

var errDownloadSilent = fmt.Errorf("the download brought nothing for %v", downloadSilence)

// OpenTrack starts to download a file that Tracks has named. If the download breaks off, or brings nothing for 30 s,
// reading it gives an error.
func (c *Client) OpenTrack(ctx context.Context, id room.ID, name string) (io.ReadCloser, error) {
	return c.toward(id).openFile(ctx, roomPath(id)+"/tracks/"+url.PathEscape(name))
}

// OpenQuarantined is [Client.OpenTrack] for a file that [Client.Quarantine] has named.
func (c *Client) OpenQuarantined(ctx context.Context, id room.ID, name string) (io.ReadCloser, error) {
	return c.toward(id).openFile(ctx, roomPath(id)+"/quarantine/"+url.PathEscape(name))
}

func (c *Client) openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	req := request{method: http.MethodGet, path: path, download: true}
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(downloadSilence, func() { cancel(errDownloadSilent) })
	defer watchdog.Stop()
	open := func(ctx context.Context, node int32) (io.ReadCloser, error) { return c.open(ctx, node, req) }
	r := race[io.ReadCloser]{try: open, hedgeAfter: downloadPatience, oneRound: true}.run(ctx, c)
	if r.err != nil {
		cancel(nil)
		return nil, r.err
	}
	return download{r.answer, watchdog, cancel}, nil
}

// A download is a response's body. Its watchdog runs only while somebody waits for it.
type download struct {
	body     io.ReadCloser
	watchdog *time.Timer
	cancel   context.CancelCauseFunc
}

func (d download) Read(p []byte) (int, error) {
	d.watchdog.Reset(downloadSilence)
	defer d.watchdog.Stop()
	return d.body.Read(p)
}

func (d download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}

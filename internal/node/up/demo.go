package up

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// demoSpeakers leaves five seats for whoever wants to join in.
	demoSpeakers = 4
	demoTalking  = 0.25
	// endTimeout is how long Ctrl-C waits for the demo rooms' last segments.
	endTimeout = 4 * time.Second
	// admitTimeout outlasts the refusals that pass: those of rooms that open too fast, or of nodes that are late for a moment.
	admitTimeout = 5 * time.Second
)

// A demo is some rooms of synthetic speakers, who use the cell like anyone else.
type demo struct {
	Cluster
	operator *api.Client
	// file lists the rooms that are open, so that the next run can end those that
	// a killed one left behind.
	file string

	rooms    []room.ID
	pool     *speaker.Pool
	speakers sync.WaitGroup
	speaking context.Context
	hush     context.CancelFunc
}

func newDemo(cluster Cluster, dir string) *demo {
	d := &demo{Cluster: cluster, operator: api.NewClient(cluster.API, cluster.AdminToken, nil), file: filepath.Join(dir, "demo-rooms")}
	d.speaking, d.hush = context.WithCancel(context.Background())
	return d
}

// open returns when each of count new rooms has a feed to watch.
func (d *demo) open(ctx context.Context, count int) (err error) {
	d.endListed(ctx)
	if d.pool, err = speaker.NewPool(feed.Standard, count*demoSpeakers); err != nil {
		return err
	}
	for range count {
		err := d.openRoom(ctx)
		if api.CodeOf(err) == api.AtCapacity {
			// The cell must run for its operator to make space.
			fmt.Fprintln(os.Stderr, "A demo room was refused:", err)
			break
		} else if err != nil {
			return fmt.Errorf("open a demo room: %w", err)
		}
	}
	return d.await(ctx, func(playlist []byte) bool { return bytes.Count(playlist, []byte("#EXTINF")) >= 3 })
}

func (d *demo) openRoom(ctx context.Context) error {
	r, err := d.createRoom(ctx)
	if err != nil {
		return err
	}
	d.rooms = append(d.rooms, r.ID)
	if err := os.WriteFile(d.file, []byte(strings.Trim(fmt.Sprint(d.rooms), "[]")), 0o600); err != nil {
		return err
	}
	if err := d.seat(ctx, r.ID, room.Host, r.HostToken); err != nil {
		return err
	}
	for range demoSpeakers - 1 {
		guest, err := d.operator.Invite(ctx, r.ID)
		if err != nil {
			return err
		}
		if err := d.seat(ctx, r.ID, guest.Speaker, guest.Token); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) createRoom(ctx context.Context) (r api.CreatedRoom, err error) {
	asking, stop := context.WithTimeout(ctx, admitTimeout)
	defer stop()
	_ = poll(asking, func() bool { // The last refusal says more than the timeout.
		r, err = d.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic, Profile: feed.Standard, Speakers: demoSpeakers})
		return api.CodeOf(err) != api.AtCapacity
	})
	return r, err
}

func (d *demo) seat(ctx context.Context, id room.ID, who room.Speaker, token string) error {
	if _, err := d.operator.As(token).Change(ctx, id, room.Join, who); err != nil {
		return err
	}
	d.speakers.Go(func() {
		err := d.pool.Speak(d.speaking, speaker.Config{
			Control: d.API, Token: token, Room: id, Speaker: who, Profile: feed.Standard, Talking: demoTalking, Seed: rand.Uint64(),
		})
		if err != nil && d.speaking.Err() == nil {
			fmt.Fprintf(os.Stderr, "Speaker %d of demo room %s has stopped: %v\n", who, id, err)
		}
	})
	return nil
}

// close ends the rooms, so that their recordings are whole.
func (d *demo) close() {
	ctx, cancel := context.WithTimeout(context.Background(), endTimeout)
	defer cancel()
	if len(d.rooms) > 0 {
		d.endListed(ctx)
		_ = d.await(ctx, func(playlist []byte) bool { return bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) })
	}
	d.hush()
	d.speakers.Wait()
	if d.pool != nil {
		d.pool.Close()
	}
}

func (d *demo) endListed(ctx context.Context) {
	listed, _ := os.ReadFile(d.file)
	for id := range strings.FieldsSeq(string(listed)) {
		_, _ = d.operator.EndRoom(ctx, room.ID(id)) // it may have ended already
	}
}

// await waits until every room's playlist passes a test.
func (d *demo) await(ctx context.Context, test func(playlist []byte) bool) error {
	for _, id := range d.rooms {
		err := poll(ctx, func() bool {
			playlist, ok := get(ctx, fmt.Sprintf("%s/live/%s/index.m3u8", d.Edges[0], id))
			return ok && test(playlist)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// handInTime is how long a relay that has just been restarted may take to add what only it had to a recording.
	handInTime = 5 * time.Second
	// tracksPatience is how long a room's tracks may go on being unavailable.
	tracksPatience = 20 * time.Second
)

// trackReaders returns how many rooms' tracks a worker downloads at once. A control node sends 64 downloads at a time, and ends one
// for each further one, whose room is then read again from its start. So the shards of a large cell share one allowance.
func (j Job) trackReaders() int {
	const inCell, fewest = 220, 2
	shardsInCell := max(1, j.Shard.Of/len(j.Cells))
	return min(readers, max(fewest, inCell/shardsInCell))
}

// readTracks reads back the speakers' saved tracks of the worker's rooms, and what their probes missed of the feeds' ends. Rooms that
// lack a frame are read again after handInTime, for as long as that brings any more, or one of their feeds has yet to end.
func (w *Worker) readTracks(ctx context.Context, grew func()) {
	lacking := map[*audience]*int{}
	for _, a := range w.audiences {
		if a.home {
			lacking[a] = new(-1)
		}
	}
	for {
		var gained, lacks, unfinished atomic.Bool
		var reading errgroup.Group
		reading.SetLimit(w.job.trackReaders())
		for a, count := range lacking {
			if *count == 0 {
				continue
			}
			reading.Go(func() error {
				rest, ended := a.ReadRest(ctx, grew) // First, since the tracks are whole only once the feed has ended.
				saved := w.readRoomTracks(ctx, a)
				addMixed(saved, feed.Profile(w.job.Scenario.Profile), rest)
				if now := w.tallies[a.cell].Lacks(saved); *count < 0 || now < *count {
					w.keepTracks(a.cell, saved)
					*count = now
					gained.Store(true)
				}
				lacks.CompareAndSwap(false, *count > 0)
				unfinished.CompareAndSwap(false, *count > 0 && !ended)
				return nil
			})
		}
		_ = reading.Wait() // a failure to read is part of the record
		hopeful := gained.Load() || unfinished.Load()
		if !hopeful || !lacks.Load() || !w.clock.Reach(ctx, w.clock.Now()+handInTime) {
			if unfinished.Load() {
				slog.Warn("gave up on a feed that has neither grown nor ended, so what it lacks counts as lost")
			}
			return
		}
	}
}

// addMixed notes the frames that some parts of the feed hold. A part with a flaw holds none.
func addMixed(saved *record.SavedTracks, profile feed.Profile, parts []record.Part) {
	if saved.Speakers == nil {
		return // The tracks could not be read.
	}
	type stream struct {
		who  room.Speaker
		kind rtc.Kind
	}
	frames := map[stream][]uint32{}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p record.Part) bool { return p.Flaw != "" })
	record.EachMixed(parts, synthetic.PacketSamples(profile), func(kind rtc.Kind, in record.Input, _ record.Time) {
		frames[stream{in.Speaker, kind}] = append(frames[stream{in.Speaker, kind}], in.Frame)
	})
	for s, numbers := range frames {
		saved.Speakers[s.who] = saved.Of(s.who)
		slices.Sort(numbers)
		for _, n := range numbers {
			saved.Speakers[s.who].Mixed[s.kind].Add(n)
		}
	}
}

func (w *Worker) keepTracks(cell int, saved *record.SavedTracks) {
	w.tallies[cell].AddTracks(saved)
	if w.job.Raw != "" {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.raw.Tracks = append(w.raw.Tracks, saved)
	}
}

// readRoomTracks tries again after any failure but a clear refusal.
func (w *Worker) readRoomTracks(ctx context.Context, a *audience) *record.SavedTracks {
	for began, node := time.Now(), int(speaker.Source(a.ID, room.Nobody)); ; node++ {
		saved, err := readSaved(ctx, w.operators[a.cell].Via(node%len(w.job.Cells[a.cell].API)), feed.Profile(w.job.Scenario.Profile), a)
		if err == nil {
			return saved
		}
		refused := api.CodeOf(err) != "" && api.CodeOf(err) != api.Unavailable
		if refused || time.Since(began) > tracksPatience || !w.clock.Reach(ctx, w.clock.Now()+time.Second/4) {
			return &record.SavedTracks{Room: a.Name, Failure: err.Error()}
		}
	}
}

// readSaved downloads a room's tracks and its quarantine.
func readSaved(ctx context.Context, operator *api.Client, profile feed.Profile, a *audience) (*record.SavedTracks, error) {
	list, err := operator.Tracks(ctx, a.ID)
	if err != nil {
		return nil, fmt.Errorf("listing them: %w", err)
	}
	files, err := download(ctx, a.ID, list, operator.OpenTrack)
	if err != nil {
		return nil, err
	}
	saved := inspectTracks(profile, a.Name, a.ID, files)
	if err := readQuarantine(ctx, operator, profile, a, saved); err != nil {
		return nil, fmt.Errorf("the quarantine: %w", err)
	}
	return saved, nil
}

// An opener starts to download one of a room's files.
type opener func(ctx context.Context, id room.ID, name string) (io.ReadCloser, error)

func download(ctx context.Context, id room.ID, list []api.Track, open opener) (map[room.Speaker][]track.Frame, error) {
	files := map[room.Speaker][]track.Frame{}
	for _, listed := range list {
		file, err := open(ctx, id, listed.Name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", listed.Name, err)
		}
		frames, err := track.Parse(file)
		if _ = file.Close(); err != nil {
			return nil, fmt.Errorf("%s: %w", listed.Name, err)
		}
		files[listed.Speaker] = append(files[listed.Speaker], frames...)
	}
	return files, nil
}

// A savedFrame is what a frame in a file says of itself.
type savedFrame struct {
	synthetic.Shot
	kind   rtc.Kind
	intact bool
}

func readSavedFrame(profile feed.Profile, f track.Frame) savedFrame {
	if f.Codec.Kind() == media.Video {
		shot, _ := synthetic.ReadSavedShot(f.Data)
		return savedFrame{shot, rtc.Video, synthetic.IntactSavedShot(f.Data)}
	}
	frameTag, ok := synthetic.ReadSound(f.Data)
	return savedFrame{synthetic.Shot{FrameTag: frameTag, Key: true}, rtc.Audio, ok && synthetic.IntactSound(profile, frameTag, f.Data)}
}

func inspectTracks(profile feed.Profile, name string, id room.ID, files map[room.Speaker][]track.Frame) *record.SavedTracks {
	saved := &record.SavedTracks{Room: name, Speakers: map[room.Speaker]*record.SavedTrack{}}
	for who, file := range files {
		frames := make([]savedFrame, 0, len(file))
		for _, f := range file {
			switch frame := readSavedFrame(profile, f); frame.Source {
			case speaker.Source(id, who):
				frames = append(frames, frame)
			case 0: // Its first packet, which has the frame tag and none of the picture, never reached a relay.
			default:
				saved.Failure = fmt.Sprintf("the %v at %v in the file of speaker %d is another's", frame.kind, f.At, who)
			}
		}
		slices.SortFunc(frames, func(a, b savedFrame) int { return cmp.Compare(a.Index, b.Index) })
		t := new(record.SavedTrack)
		for _, f := range frames {
			t.Held[f.kind].Add(f.Index)
			if f.intact {
				t.Intact[f.kind].Add(f.Index)
			}
			if f.intact && (f.Key || t.Playable[f.kind].Has(f.Index-1)) {
				t.Playable[f.kind].Add(f.Index)
			}
		}
		saved.Speakers[who] = t
	}
	return saved
}

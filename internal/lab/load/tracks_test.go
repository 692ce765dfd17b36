package load

import (
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// hostsFile returns 40 pictures, of which 0 and 30 are keyframes, and then 5 packets of sound.
func hostsFile(t *testing.T) (file []track.Frame) {
	source := speaker.Source("id", room.Host)
	camera := synthetic.NewCamera(feed.Standard, source)
	for range 40 {
		frame, depacketizer := track.Frame{Codec: media.H264}, codecs.H264Packet{IsAVC: true}
		_, payloads := camera.Capture(1)
		for _, payload := range payloads {
			data, err := depacketizer.Unmarshal(payload)
			if err != nil {
				t.Fatal(err)
			}
			frame.Data = append(frame.Data, data...)
		}
		file = append(file, frame)
	}
	for i := range uint32(5) {
		file = append(file, track.Frame{Codec: media.PCMU, Data: synthetic.NewMicrophone(feed.Standard, source).Capture(nil, i, 1)})
	}
	return file
}

func TestOnlyIntactFramesWithTheirKeyframeCountAsSaved(t *testing.T) {
	flip := func(i int) func([]track.Frame) []track.Frame {
		return func(file []track.Frame) []track.Frame {
			file[i].Data[len(file[i].Data)-2] ^= 1
			return file
		}
	}
	span := func(first, last uint32) record.Range { return record.Range{First: first, Last: last} }
	sound, pictures, broken := record.Numbers{span(0, 4)}, record.Numbers{span(0, 39)}, record.Numbers{span(0, 9), span(30, 39)}
	for name, test := range map[string]struct {
		spoil        func([]track.Frame) []track.Frame
		of           room.Speaker
		audio, video record.Numbers
		fails        bool
	}{
		"as it was sent":    {slices.Clone[[]track.Frame], room.Host, sound, pictures, false},
		"a missing picture": {func(file []track.Frame) []track.Frame { return slices.Delete(file, 10, 11) }, room.Host, sound, broken, false},
		"a damaged picture": {flip(10), room.Host, sound, broken, false},
		"damaged sound":     {flip(44), room.Host, record.Numbers{span(0, 3)}, pictures, false},
		"another's file":    {slices.Clone[[]track.Frame], room.Host + 1, nil, nil, true},
	} {
		saved := inspectTracks(feed.Standard, "name", "id", map[room.Speaker][]track.Frame{test.of: test.spoil(hostsFile(t))})
		got := saved.Of(test.of).Playable
		if !slices.Equal(got[rtc.Audio], test.audio) || !slices.Equal(got[rtc.Video], test.video) || (saved.Failure != "") != test.fails {
			t.Errorf("%s: %v can be played, and the failure is %q", name, got, saved.Failure)
		}
	}
}

func TestTheShardsOfALargeCellShareItsDownloads(t *testing.T) {
	for _, test := range []struct{ shards, cells, want int }{{0, 1, 16}, {6, 2, 16}, {27, 1, 8}, {135, 5, 8}, {300, 1, 2}} {
		job := Job{Shard: Share{Of: test.shards}, Cells: make([]cluster.Access, test.cells)}
		if got := job.trackReaders(); got != test.want {
			t.Errorf("a worker reads %d rooms at once, want %+v", got, test)
		}
	}
}

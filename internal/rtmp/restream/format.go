package restream

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtmp"
)

// A format turns one rendition's fMP4 into RTMP's packets. Nothing is decoded.
type format struct {
	rtmp.Metadata
	videoConfig, audioConfig []byte
}

var errFormat = errors.New("the rendition is not of H.264 and AAC")

func formatOf(initSection []byte, v feed.Variant) (*format, error) {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(initSection)); err != nil || len(init.Tracks) != 2 {
		return nil, errFormat
	}
	video, _ := init.Tracks[0].Codec.(*codecs.H264)
	audio, _ := init.Tracks[1].Codec.(*codecs.MPEG4Audio)
	if video == nil || audio == nil {
		return nil, errFormat
	}
	record, err := avc.CreateAVCDecConfRec([][]byte{video.SPS}, [][]byte{video.PPS}, true)
	if err != nil {
		return nil, err
	}
	var videoConfig bytes.Buffer
	if err := record.Encode(&videoConfig); err != nil {
		return nil, err
	}
	audioConfig, err := audio.Config.Marshal()
	return &format{videoConfig: videoConfig.Bytes(), audioConfig: audioConfig, Metadata: rtmp.Metadata{
		Width: v.Width, Height: v.Height, FrameRate: v.FrameRate, BitRate: v.Average,
		SampleRate: int(init.Tracks[1].TimeScale), Channels: int(audio.Config.ChannelConfig),
	}}, err
}

// open sends all that comes before a connection's first frame.
func (f *format) open(conn *rtmp.Conn, at time.Duration) error {
	if err := conn.Describe(at, f.Metadata); err != nil {
		return err
	}
	if err := conn.Write(rtmp.Packet{Video: true, Config: true, DTS: at, Data: f.videoConfig}); err != nil {
		return err
	}
	return conn.Write(rtmp.Packet{Config: true, DTS: at, Data: f.audioConfig})
}

// packets returns a part's frames in the order of their timestamps, which are the feed's own. There is at least one.
func (f *format) packets(part []byte) (packets []rtmp.Packet, _ error) {
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(part); err != nil {
		return nil, err
	}
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			video, ticks, rate := track.ID == media.VideoTrack, track.BaseTime, uint64(f.SampleRate)
			if video {
				rate = media.VideoClockRate
			}
			for _, sample := range track.Samples {
				dts := time.Duration(ticks*1000/rate) * time.Millisecond
				packets = append(packets, rtmp.Packet{Video: video, Key: !sample.IsNonSyncSample, DTS: dts, Data: sample.Payload})
				ticks += uint64(sample.Duration)
			}
		}
	}
	if len(packets) == 0 {
		return nil, errFormat
	}
	slices.SortStableFunc(packets, func(a, b rtmp.Packet) int { return cmp.Compare(a.DTS, b.DTS) })
	return packets, nil
}

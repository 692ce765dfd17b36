package synthetic

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// UseInit gives the Reader the feed's own initialization section. From then on, a part is wrong unless that section
// decodes it. A Reader that is given none assumes the right one.
func (r *Reader) UseInit(section []byte) {
	r.initErrors = map[feed.Profile]error{}
	for _, p := range profiles {
		if err := verifyInit(section, p); err != nil {
			r.initErrors[p] = fmt.Errorf("the feed's initialization section does not decode it: %w", err)
		}
	}
}

// verifyInit checks that a section describes the frames and samples of a profile. A parser that is not ours reads what
// a decoder needs, so a mistake in the code that writes the section can't excuse itself. That parser skips some boxes
// that players read, so the rest must be what the engine writes.
func verifyInit(section []byte, p feed.Profile) error {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(section)); err != nil {
		return fmt.Errorf("it is not fMP4: %w", err)
	}
	if len(init.Tracks) != 2 {
		return fmt.Errorf("it has %d tracks", len(init.Tracks))
	}
	if err := errors.Join(verifyVideoTrack(init.Tracks[0], &ratesOf(p).feed), verifyAudioTrack(init.Tracks[1])); err != nil {
		return err
	}
	if !bytes.Equal(section, NewEngine(p).Init()) {
		return fmt.Errorf("it is not that of the %s profile", p)
	}
	return nil
}

func verifyVideoTrack(t *fmp4.InitTrack, s *canvas) error {
	codec, ok := t.Codec.(*codecs.H264)
	if !ok || t.ID != media.VideoTrack || t.TimeScale != media.VideoClockRate {
		return fmt.Errorf("track %d is %T at %d ticks a second, where the feed has its H.264", t.ID, t.Codec, t.TimeScale)
	}
	var sps h264.SPS
	if err := sps.Unmarshal(codec.SPS); err != nil {
		return fmt.Errorf("its SPS is malformed: %w", err)
	}
	if sps.Width() != s.width*mbSize || sps.Height() != s.height*mbSize {
		return fmt.Errorf("its SPS is for %dx%d pixels, and the frames have %dx%d", sps.Width(), sps.Height(), s.width*mbSize, s.height*mbSize)
	}
	if !bytes.Equal(codec.SPS, sequenceParameters(s.width, s.height)) || !bytes.Equal(codec.PPS, pictureParameters) {
		return errors.New("its SPS and PPS are not those that the frames were encoded with")
	}
	return nil
}

func verifyAudioTrack(t *fmp4.InitTrack) error {
	codec, ok := t.Codec.(*codecs.FLAC)
	if !ok || t.ID != media.AudioTrack || t.TimeScale != SampleRate {
		return fmt.Errorf("track %d is %T at %d ticks a second, where the feed has its FLAC", t.ID, t.Codec, t.TimeScale)
	}
	if s := codec.StreamInfo; s.SampleRate != SampleRate || s.ChannelCount != 1 || s.BitDepth != 16 || s.MaxBlockSize < longestFrame {
		return fmt.Errorf("its FLAC has %d channels of %d bits at %d Hz, in blocks of up to %d",
			s.ChannelCount, s.BitDepth, s.SampleRate, s.MaxBlockSize)
	}
	return nil
}

package synthetic

import (
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"kiteline.dev/kiteline/internal/media"
)

// A fragmentTrack is the samples of one track in a fragment. Their data are the fragment's own bytes.
type fragmentTrack []mp4.FullSample

func (t fragmentTrack) interval() (i Interval) {
	if len(t) > 0 {
		last := &t[len(t)-1]
		i = Interval{t[0].DecodeTime, last.DecodeTime + uint64(last.Dur)}
	}
	return i
}

var errTracks = errors.New("not one fragment with one audio and one video track")

// readTracks leaves the container to a parser that is not ours.
func readTracks(data []byte) (video, audio fragmentTrack, err error) {
	var fragment mp4.Fragment
	for in := bits.NewFixedSliceReader(data); in.NrRemainingBytes() > 0; {
		box, err := mp4.DecodeBoxSR(uint64(in.GetPos()), in)
		if err != nil {
			return nil, nil, fmt.Errorf("not an fMP4 fragment: %w", err)
		}
		kind := box.Type()
		outOfOrder := kind == "moof" && fragment.Moof != nil || kind == "mdat" && fragment.Moof == nil
		if fragment.Mdat != nil || outOfOrder {
			return nil, nil, errTracks
		}
		fragment.AddChild(box)
	}
	if fragment.Mdat == nil || !playable(fragment.Moof) {
		return nil, nil, errTracks
	}
	video, videoErr := fragment.GetFullSamples(&mp4.TrexBox{TrackID: media.VideoTrack})
	audio, audioErr := fragment.GetFullSamples(&mp4.TrexBox{TrackID: media.AudioTrack})
	if err := errors.Join(videoErr, audioErr); err != nil {
		return nil, nil, fmt.Errorf("not an fMP4 fragment: %w", err)
	}
	if len(video) == 0 || len(audio) == 0 {
		return nil, nil, errTracks
	}
	return video, audio, nil
}

// playable reports whether a fragment has two tracks, and none of the flaws that the parser passes over and a player
// would not: a box of an unknown version, or a track that lacks its time or the place of its samples.
func playable(moof *mp4.MoofBox) bool {
	flawedRun := func(run *mp4.TrunBox) bool { return run.Version > 1 || run.DataOffset <= 0 }
	flawed := func(t *mp4.TrafBox) bool {
		badHeaders := t.Tfhd == nil || t.Tfhd.Version != 0 || t.Tfdt == nil || t.Tfdt.Version > 1
		return badHeaders || slices.ContainsFunc(t.Truns, flawedRun)
	}
	return moof.Mfhd != nil && moof.Mfhd.Version == 0 && len(moof.Trafs) == 2 && !slices.ContainsFunc(moof.Trafs, flawed)
}

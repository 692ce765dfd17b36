package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"image/jpeg"
	"math"
	"math/rand/v2"
	"slices"
)

// A rendition is one more form in which a real room's feed can show a speaker: the sound or the video of another rung, the keyframes,
// the thumbnails, or the tiles that its events tell of. Whom it shows is in the Tones of its segments, for the frames that it has.
type rendition struct {
	Name      string
	Segments  []segment
	Undecoded string
}

// A feedEvent is what docs/guides/layouts.md calls an event in the feed.
type feedEvent struct {
	Type, Data string
	Time       float64
	Version    int
	Tiles      []struct {
		Speaker int
		Y       float64
	}
}

// eventsIn reads the emsg boxes of a segment.
func eventsIn(body []byte) (events []feedEvent) {
	for len(body) >= 8 {
		size := min(max(8, int(binary.BigEndian.Uint32(body))), len(body))
		if _, text, ok := bytes.Cut(body[:size], []byte("kiteline\x00")); ok && string(body[4:8]) == "emsg" {
			var e feedEvent
			_ = json.NewDecoder(bytes.NewReader(text)).Decode(&e) // One that cannot be read is missed.
			events = append(events, e)
		}
		body = body[size:]
	}
	return events
}

// blank returns a record with the room's segments, in which nobody is seen or heard.
func (room *roomRecord) blank() *roomRecord {
	other := &roomRecord{Real: room.Real, OldBuild: room.OldBuild, Voices: room.Voices}
	for _, s := range room.Segments {
		if !s.Half {
			other.Segments = append(other.Segments, segment{Number: s.Number, Captured: s.Captured})
		}
	}
	return other
}

// keep adds a rendition of another record's tones, or of its colors.
func (room *roomRecord) keep(name string, other *roomRecord, colors bool) {
	segments := slices.Clone(other.Segments)
	for i := 0; colors && i < len(segments); i++ {
		segments[i].Tones = segments[i].Colors
	}
	room.Renditions = append(room.Renditions, rendition{name, segments, other.Undecoded})
}

// readRenditions reads back all that a real room has beside its best rendition, of which it is given the whole segments.
func (r *room) readRenditions(best [][]byte) error {
	r.log.Messages = map[string][]feedEvent{}
	r.noteEvents("the best rendition", best)
	folders := []string{"keyframes/"}
	if r.log.laddered() {
		folders = append(folders, "1/", "2/") // the default ladder's
	}
	for _, folder := range folders {
		initial, err := r.reread(0, folder+"init.mp4")
		if err != nil {
			return err
		}
		other := r.log.blank()
		var bodies [][]byte
		for n := range other.Segments {
			resp, err := r.reread(n, fmt.Sprint(folder, n, ".m4s"))
			if err != nil {
				return err
			}
			got, want := timestamps(resp.body), r.log.Segments[n]
			sameVideo := folder == "2/" || got.Keyframe && got.Video == want.Video
			sameAudio := folder == "keyframes/" || got.Audio == want.Audio
			r.expect("renditions", sameVideo && sameAudio,
				"%s%d.m4s of room %s has video %v and audio %v, and the best has %v and %v",
				folder, n, r.log.ID, got.Video, got.Audio, want.Video, want.Audio)
			bodies = append(bodies, resp.body)
		}
		movie := append(initial.body, slices.Concat(bodies...)...)
		if folder == "keyframes/" {
			other.viewKeyframes(movie)
		} else {
			r.noteEvents(folder, bodies)
			other.listen(movie, folder != "2/")
			r.log.keep("the sound of "+folder, other, false)
		}
		if folder == "1/" {
			other.view(movie)
		}
		if folder != "2/" {
			r.log.keep("the video of "+folder, other, true)
		}
	}
	return r.readThumbnails()
}

func (room *roomRecord) viewKeyframes(movie []byte) {
	colors, _, err := colorsOf(movie)
	if err != nil || len(colors) != len(room.Segments) {
		room.Undecoded = fmt.Sprintf("%d keyframes of %d segments: %v", len(colors), len(room.Segments), err)
		return
	}
	for n := range colors {
		room.Segments[n].Colors[0] = colors[n]
	}
}

// noteEvents keeps a rendition's messages, and the tiles that it tells of for each frame.
func (r *room) noteEvents(name string, bodies [][]byte) {
	other := r.log.blank()
	r.log.Messages[name] = nil
	for n, body := range bodies {
		s := &other.Segments[n]
		for f := range s.Layouts {
			s.Layouts[f] = -1
		}
		for _, e := range eventsIn(body) {
			if e.Type == "message" {
				r.log.Messages[name] = append(r.log.Messages[name], e)
				continue
			}
			tones, layout := uint32(0), -1
			for _, tile := range e.Tiles {
				if i := slices.IndexFunc(r.log.Voices, func(v *voice) bool { return v.Speaker == tile.Speaker }); i >= 0 {
					tones |= 1 << r.log.Voices[i].Tone
				}
				layout = int(math.Round(tile.Y / layoutStep))
			}
			for f := max(0, int((e.Time-float64(n))*frames+0.1)); f < frames; f++ {
				s.Tones[f], s.Layouts[f] = tones, layout
			}
		}
	}
	r.log.keep("the tiles of "+name, other, false)
}

// readThumbnails takes the last thumbnail by each second for that second's last frame. The old build made none.
func (r *room) readThumbnails() error {
	other := r.log.blank()
	for n, s := range other.Segments {
		if r.log.OldBuild && s.Captured < max(r.rec.Upgraded, r.rec.Rolled) {
			continue
		}
		resp, err := r.reread(n, fmt.Sprint("thumbnail.jpg?t=", n))
		if err != nil {
			return err
		}
		decoded, err := jpeg.Decode(bytes.NewReader(resp.body))
		if picture, ok := decoded.(*image.YCbCr); ok {
			for i := range picture.Cb { // A JPEG is BT.601, in the full range.
				picture.Cb[i], picture.Cr[i] = to709((float64(picture.Cb[i])-128)*224/255, (float64(picture.Cr[i])-128)*224/255)
			}
			other.Segments[n].Colors[frames-1], _ = colorsIn(picture.Cb, picture.Cr)
		} else if err != nil {
			other.Undecoded = err.Error()
		}
	}
	r.log.keep("the thumbnails", other, true)
	return nil
}

// tryClip wants a clip to be just the segments that its bounds touch.
func (r *room) tryClip(bodies [][]byte) {
	if len(bodies) < 2 || r.log.OldBuild {
		return
	}
	from := rand.IntN(len(bodies) - 1)
	to := from + 1 + rand.IntN(len(bodies)-from-1)
	file := fmt.Sprintf("recording.mp4?from=%d.5&to=%d.25", from, to)
	resp, err := r.reread(from, file)
	header, ok := bytes.CutSuffix(resp.body, slices.Concat(bodies[from:to+1]...))
	r.expect("clips", err == nil && ok && !bytes.Contains(header, []byte("moof")),
		"%s of room %s is not those segments: %v", file, r.log.ID, err)
}

package check

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	contentDecodes  = clause{"content", "every frame decodes, holds the inputs that it names, and was paid for"}
	contentSent     = clause{"content", "every input is a frame that a speaker of the room sent"}
	contentForward  = clause{"content", "no speaker's frames repeat or run backward, apart from a held picture"}
	contentTogether = clause{"content", "among good links, what is mixed together was captured within 80 ms"}
	contentOnTime   = clause{"content", "no frame but a held picture is mixed more than 300 ms from its capture"}
)

const (
	maxSpread = 80 * time.Millisecond
	maxShift  = 300 * time.Millisecond

	sampleTime = time.Second / synthetic.SampleRate
)

// An appearance is a stretch of a speaker's sound, or the instant of a picture that is not held, in the feed.
type appearance struct {
	record.Span
	who   room.Speaker
	kind  rtc.Kind
	shift time.Duration // its place in the feed, less its true time of capture
}

// A contentStudy follows a feed from part to part.
type contentStudy struct {
	*study
	pictures map[room.Speaker]uint32       // the last of each speaker
	sounds   map[room.Speaker]record.Sound // likewise
	good     []appearance                  // in the current part, from good links
	shifts   []time.Duration               // of all pictures from good links
}

func (s *study) content() {
	c := contentStudy{study: s, pictures: map[room.Speaker]uint32{}, sounds: map[room.Speaker]record.Sound{}}
	for i := range s.record.Feed {
		part := &s.record.Feed[i]
		s.checked(contentDecodes, 1+part.Worked+len(part.Pictures)+len(part.Sounds))
		if part.Flaw != "" {
			s.breach(contentDecodes, part.Captured.From, "%v: %s", part.File, part.Flaw)
		}
		c.good = c.good[:0]
		for _, in := range part.Pictures {
			c.picture(part, in)
		}
		for _, in := range part.Sounds {
			c.sound(part, in)
		}
		c.together(part)
	}
	if len(c.shifts) > 0 {
		slices.Sort(c.shifts)
		s.room.DateSkew = c.shifts[len(c.shifts)/2]
	}
}

// picture takes a picture as held if it is the last one of its speaker again, whatever the mixer calls it.
func (c *contentStudy) picture(part *record.Part, in record.Input) {
	at := part.Captured.From + in.At
	last, shown := c.pictures[in.Speaker]
	c.pictures[in.Speaker] = in.Frame
	switch {
	case shown && in.Frame == last:
	case shown && in.Frame < last:
		c.breach(contentForward, at, "%v shows picture %d of speaker %d after %d", part.File, in.Frame, in.Speaker, last)
	default:
		c.place(part, in, rtc.Video, record.Span{From: at, To: at + 1})
	}
}

func (c *contentStudy) sound(part *record.Part, in record.Sound) {
	at := part.Captured.From + in.At
	last, heard := c.sounds[in.Speaker]
	c.sounds[in.Speaker] = in
	if heard && (in.Frame < last.Frame || in.Frame == last.Frame && in.From < last.To) {
		c.breach(contentForward, at, "%v plays packet %d of speaker %d from sample %d, after packet %d up to sample %d",
			part.File, in.Frame, in.Speaker, in.From, last.Frame, last.To)
		return
	}
	span := record.Span{From: at + record.Time(in.From)*sampleTime, To: at + record.Time(in.To)*sampleTime}
	c.place(part, in.Input, rtc.Audio, span)
}

// place compares where an input is in the feed with when it was really captured.
func (c *contentStudy) place(part *record.Part, in record.Input, kind rtc.Kind, span record.Span) {
	if !c.sent(in, kind) {
		c.breach(contentSent, span.From, "%v names %s frame %d of speaker %d",
			part.File, kind, in.Frame, in.Speaker)
		return
	}
	sender := c.speakers[in.Speaker]
	shift := part.Captured.From + in.At - sender.Captured[kind].At(in.Frame)
	if shift.Abs() > maxShift {
		c.breach(contentOnTime, span.From, "%v has %s frame %d of speaker %d (%v link) %s after its capture",
			part.File, kind, in.Frame, in.Speaker, sender.Link.Class(), brief(shift))
	}
	if sender.Link.Class() == scenario.Good {
		c.good = append(c.good, appearance{span, in.Speaker, kind, shift})
		if kind == rtc.Video {
			c.shifts = append(c.shifts, shift)
		}
	}
}

// together compares all that is seen or heard at one moment. Two inputs were captured as far apart as their shifts differ.
func (c *contentStudy) together(part *record.Part) {
	slices.SortFunc(c.good, func(a, b appearance) int { return cmp.Compare(a.From, b.From) })
	for i, a := range c.good {
		for _, b := range c.good[i+1:] {
			if b.From >= a.To {
				break
			}
			limit := maxSpread
			if a.kind == rtc.Video || b.kind == rtc.Video {
				limit += c.frameTime()
			}
			if apart := (a.shift - b.shift).Abs(); apart > limit {
				c.breach(contentTogether, b.From,
					"%v mixes %s of speaker %d, %s after its capture, with %s of speaker %d, %s after: %s apart",
					part.File, a.kind, a.who, brief(a.shift), b.kind, b.who, brief(b.shift), brief(apart))
			}
		}
	}
}

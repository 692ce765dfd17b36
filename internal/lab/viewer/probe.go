package viewer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// workSample is how many parts there are to each that has the work of one of its frames verified. That takes a
// millisecond, so 1,000 rooms cost a tenth of a core, and skipping 1% of the work would be caught within seconds.
const workSample = 20

// A probe looks into every part that its viewer downloads. The methods that a viewer calls do nothing on nil.
type probe struct {
	sources uint32 // the timestamp of the room's speaker 0
	rand    *rand.Rand
	reader  synthetic.Reader

	parts     []record.Part
	announced []announcement // of the parts that are yet to be read
	played    int            // how many parts the player has passed
}

// An announcement says that the parts before next were listed at some time.
type announcement struct {
	at   record.Time
	next record.File
}

// Probe is the room's one probe viewer, which downloads the feed from its first part and looks into each. Call it
// as soon as the room is open, in the process that drives the room. It returns when the feed or ctx ends.
func (a *Audience) Probe(ctx context.Context) []record.Part {
	a.mu.Lock()
	a.record.Probed = true
	a.mu.Unlock()
	a.awaitFeed(ctx) // A feed that ends before it runs is read all the same.

	v := a.newViewer(0)
	v.probe = &probe{sources: speaker.Source(a.ID, room.Nobody), rand: v.rand}
	v.player.reached = v.probe.reached
	v.watch(ctx)
	a.noteRest(v)
	return v.probe.parts
}

func (p *probe) listed(list *listing, now record.Time) {
	if p != nil {
		p.announced = append(p.announced, announcement{now, list.next})
	}
}

// useInit takes the feed's initialization section, with which every part must then decode.
func (p *probe) useInit(section []byte) {
	if p != nil {
		p.reader.UseInit(section)
	}
}

// reached notes when the player came to the part that holds a capture time.
func (p *probe) reached(captured, now record.Time) {
	for ; p.played < len(p.parts) && p.parts[p.played].Captured.From <= captured; p.played++ {
		if part := &p.parts[p.played]; part.Captured.To > captured {
			part.Played = now
		}
	}
}

// read takes a download that begins with the given part, and may run to the end of its segment.
func (p *probe) read(file record.File, captured record.Span, body []byte, now record.Time) {
	if p == nil {
		return
	}
	for len(p.announced) > 1 && !before(file, p.announced[0].next) {
		p.announced = p.announced[1:]
	}
	first, frames := len(p.parts), 0
	for _, fragment := range synthetic.Split(body) {
		part := record.Part{File: file, Announced: p.announced[0].at, Played: now}
		p.inspect(&part, fragment)
		p.parts, frames = append(p.parts, part), frames+part.Frames
		file.Part++
	}
	at := captured.From
	for i := range p.parts[first:] {
		part := &p.parts[first+i]
		share := captured.Length() * time.Duration(part.Frames) / time.Duration(max(1, frames))
		part.Captured = record.Span{From: at, To: at + share}
		at = part.Captured.To
	}
}

func (p *probe) inspect(part *record.Part, fragment []byte) {
	content, err := p.reader.Read(fragment)
	if content != nil {
		p.list(part, content)
	}
	if err == nil && (int(content.Number.Segment()) != part.Segment || content.Number.Index() != part.Part) {
		err = fmt.Errorf("it says that it is part %d.%d", content.Number.Segment(), content.Number.Index())
	}
	if err == nil && p.rand.IntN(workSample) == 0 {
		part.Worked, err = 1, content.Frames[p.rand.IntN(len(content.Frames))].VerifyWork()
	}
	if err != nil {
		part.Flaw = err.Error()
	}
}

// list notes the inputs that a part names. It places them by the container's timestamps, not by the mixer's notes.
func (p *probe) list(part *record.Part, content *synthetic.Part) {
	part.Frames = len(content.Frames)
	part.Video = record.Timestamps{From: content.Video.Start, To: content.Video.End}
	part.Audio = record.Timestamps{From: content.Audio.Start, To: content.Audio.End}
	length := time.Duration(content.Video.End-content.Video.Start) * time.Second / media.VideoClockRate

	part.Pictures = make([]record.Input, 0, part.Frames*len(content.Frames[0].Inputs))
	for i, frame := range content.Frames {
		for _, in := range frame.Inputs {
			part.Pictures = append(part.Pictures, p.input(in.FrameTag, length*time.Duration(i)/time.Duration(part.Frames)))
		}
	}
	part.Sounds = make([]record.Sound, len(content.Spans))
	for i, s := range content.Spans {
		at := time.Duration(s.Offset-s.From) * time.Second / synthetic.SampleRate
		part.Sounds[i] = record.Sound{Input: p.input(s.FrameTag, at), From: uint16(s.From), To: uint16(s.From + s.Len)}
	}
}

func (p *probe) input(timestamp synthetic.FrameTag, at time.Duration) record.Input {
	return record.Input{Speaker: room.Speaker(timestamp.Source - p.sources), Frame: timestamp.Index, At: at}
}

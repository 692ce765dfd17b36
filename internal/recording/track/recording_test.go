package track_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const opening = clock.Time(1_800_000_000e9)

// A show is a recording in memory.
type show struct {
	t       testing.TB
	head    feed.Head
	addenda []feed.Ref
	packs   [][]byte
	reads   atomic.Int64
	summary track.Summary
}

func newShow(t testing.TB) *show {
	return &show{t: t, head: feed.Head{Profile: feed.Standard, Anchors: []feed.Anchor{{At: opening}}, Bytes: 1}}
}

type sent struct {
	stream trunk.Stream
	trunk.Packet
}

func chunksOf(speaker room.Speaker, packets []sent) []track.Chunk {
	var b track.Builder
	for _, p := range packets {
		b.Add(speaker, p.stream, &p.Packet)
	}
	return b.Finish()
}

func (s *show) save(add func(*pack.Builder) feed.Ref) feed.Ref {
	b := pack.NewBuilder(feed.PackID{Seq: uint64(len(s.packs))})
	ref := add(b)
	s.packs = append(s.packs, slices.Concat(b.Finish().Chunks...))
	return ref
}

func (s *show) bundle(chunks []track.Chunk, summary []byte) feed.Ref {
	var table feed.Bundle
	if summary != nil {
		table.Add(feed.TrackSummary, 0, "", summary)
	}
	data := summary
	for _, c := range chunks {
		data = c.AddTo(&table, data)
	}
	return s.save(func(b *pack.Builder) feed.Ref { return b.AddBundle(pack.Label{}, table, data) })
}

// addPart adds a part as a mixer would.
func (s *show) addPart(chunks []track.Chunk) {
	var summary []byte
	if s.head.Next%track.SummaryInterval == 0 {
		summary = s.summary.Encode()
	}
	var spans track.Spans
	for _, c := range chunks {
		spans = append(spans, c.Spans...)
	}
	s.summary.Extend(&s.head, s.head.Next, spans)
	s.head.Recent, s.head.Next = append(s.head.Recent, s.bundle(chunks, summary)), s.head.Next+1
	if s.head.NextPage() != nil {
		s.head.Fold(s.save(func(b *pack.Builder) feed.Ref { return b.Add(pack.Label{}, s.head.NextPage()) }))
	}
}

func (s *show) recording() *track.Recording {
	return &track.Recording{Head: &s.head, Addenda: s.addenda, Read: func(_ context.Context, ref feed.Ref) ([]byte, error) {
		s.reads.Add(1)
		if data := pack.Slice(s.packs[ref.Pack.Seq], ref); ref.Proves(data) {
			return slices.Clone(data), nil
		}
		return nil, pack.ErrDamaged
	}}
}

func (s *show) files() []track.File {
	files, err := s.recording().Files(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return files
}

func (s *show) download(name string) []byte {
	s.t.Helper()
	var out bytes.Buffer
	f, found, err := s.recording().Find(s.t.Context(), name)
	if err == nil && found {
		err = s.recording().Write(s.t.Context(), &out, f)
	}
	if err != nil || !found {
		s.t.Fatalf("download %s of %v: %v", name, s.files(), err)
	}
	return out.Bytes()
}

func parse(t testing.TB, file []byte) []track.Frame {
	frames, err := track.Parse(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	return frames
}

// speak returns what a synthetic speaker sends, in the order of capture.
func speak(stream trunk.Stream, from, length time.Duration) (packets []sent) {
	camera, microphone := synthetic.NewCamera(feed.Standard, 1), synthetic.NewMicrophone(feed.Standard, 1)
	var seq int64
	for i := int64(0); feed.Standard.FrameTime(uint64(i)) < length; i++ {
		at := opening.Add(from + feed.Standard.FrameTime(uint64(i)))
		shot, payloads := camera.Capture(int64(at))
		for j, payload := range payloads {
			p := trunk.Packet{Video: true, Key: shot.Key && j == 0, Marker: j == len(payloads)-1, Seq: seq, Time: i * 6000}
			p.Capture, p.Payload, seq = at, slices.Clone(payload), seq+1
			packets = append(packets, sent{stream, p})
		}
	}
	for i := range int64(length / (20 * time.Millisecond)) {
		at := opening.Add(from + time.Duration(i)*20*time.Millisecond)
		p := trunk.Packet{Seq: i, Time: i * 160, Bounds: capture.Bounds{Capture: at}, Payload: microphone.Capture(nil, uint32(i), int64(at))}
		packets = append(packets, sent{stream, p})
	}
	slices.SortStableFunc(packets, func(a, b sent) int { return int(a.Capture - b.Capture) })
	return packets
}

func stampOf(t *testing.T, f track.Frame) synthetic.FrameTag {
	stamp, ok := synthetic.ReadSound(f.Data)
	if f.Codec == media.H264 {
		var shot synthetic.Shot
		shot, ok = synthetic.ReadSavedShot(f.Data)
		stamp = shot.FrameTag
	}
	if !ok {
		t.Fatalf("the %v frame at %v is not one that was sent", f.Codec, f.At)
	}
	return stamp
}

func TestEachFrameIsReadOnceAndInItsPlaceHoweverItsPacketsWereSaved(t *testing.T) {
	for seed := range uint64(5) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newShow(t)
		const parts, addenda = 160, 3
		var saved [parts + addenda][]sent
		for _, p := range speak(1, 0, time.Minute) {
			for range 1 + random.IntN(2) {
				in := int(p.Capture.Sub(opening)/(time.Second/2)) + random.IntN(40)
				if random.IntN(10) == 0 {
					in = parts + random.IntN(addenda)
				}
				saved[in] = append(saved[in], p)
			}
		}
		for i, packets := range saved {
			if i < parts {
				s.addPart(chunksOf(7, packets))
			} else {
				s.addenda = append(s.addenda, s.bundle(chunksOf(7, packets), nil))
			}
		}
		var next [media.Kinds]uint32
		for _, f := range parse(t, s.download("7-pcmu-h264.mkv")) {
			stamp, n := stampOf(t, f), &next[f.Codec.Kind()]
			if captured := clock.Time(stamp.Captured).Sub(opening); stamp.Index != *n || (f.At-captured).Abs() > 2*time.Millisecond {
				t.Fatalf("seed %d: %v frame %d, of %v, is at %v in the place of frame %d", seed, f.Codec, stamp.Index, captured, f.At, *n)
			}
			*n++
		}
		if next != [...]uint32{3000, 900} {
			t.Errorf("seed %d: the file has %v frames of audio and video", seed, next)
		}
	}
}

func TestSoundStaysInOrderThoughTheOtherRelayDatesItEarlier(t *testing.T) {
	// The other relay has the frames from 150 until back. From there on, all are dated so many milliseconds earlier.
	for _, c := range []struct{ back, end, early int }{
		{300, 300, 30}, {300, 300, 300}, {300, 300, 900}, {250, 300, 400}, {250, 300, 800}, {165, 190, 0}, {153, 190, 0},
	} {
		packets := slices.DeleteFunc(speak(1, 0, 6*time.Second), func(p sent) bool { return p.Video })[:c.end]
		for i := 150; i < c.end; i++ {
			if packets[i].Capture = packets[i].Capture.Add(-time.Duration(c.early) * time.Millisecond); i < c.back {
				packets[i].stream = 2
			}
		}
		s := newShow(t)
		s.addPart(chunksOf(1, packets))
		var order []uint32
		for _, f := range parse(t, s.download("1-pcmu.mkv")) {
			order = append(order, stampOf(t, f).Index)
		}
		if len(order) != c.end || !slices.IsSorted(order) {
			t.Errorf("%+v: the file has frames %v", c, order)
		}
	}
}

// The track has the 0.8 s that a stall kept out of the mix. One packet of those came by the other relay.
func TestALonePacketFromTheOtherRelayKeepsItsPlace(t *testing.T) {
	for _, c := range []struct {
		what string
		lone int
		late time.Duration // by how much that relay has misdated it
	}{{"a visit of one packet", 5, 0}, {"the last packet before a move", 0, 30 * time.Millisecond}} {
		packets := slices.DeleteFunc(speak(1, time.Second, 800*time.Millisecond), func(p sent) bool { return p.Video })
		packets[c.lone].stream, packets[c.lone].Capture = 2, packets[c.lone].Capture.Add(c.late)
		s := newShow(t)
		s.addPart(chunksOf(1, packets))
		frames := parse(t, s.download("1-pcmu.mkv"))
		if len(frames) != len(packets) {
			t.Errorf("with %s, the file has %d of %d packets", c.what, len(frames), len(packets))
		}
		for _, f := range frames {
			if stamp := stampOf(t, f); (f.At - clock.Time(stamp.Captured).Sub(opening)).Abs() > 80*time.Millisecond {
				t.Errorf("with %s, packet %d lies at %v", c.what, stamp.Index, f.At)
			}
		}
	}
}

func TestAFrameThatLacksAPacketIsLeftOutAndThoseAfterItAreNot(t *testing.T) {
	packets := slices.DeleteFunc(speak(1, 0, 3*time.Second), func(p sent) bool { return !p.Video })
	second := slices.IndexFunc(packets, func(p sent) bool { return p.Key && p.Seq > 0 })
	s := newShow(t)
	s.addPart(chunksOf(1, slices.Delete(packets, second+1, second+2)))
	frames := parse(t, s.download("1-h264.mkv"))
	if len(frames) != 44 || stampOf(t, frames[30]).Index != 31 {
		t.Errorf("of 45 frames, of which number 30 lacks a packet, the file has %d", len(frames))
	}
}

func TestAFileSkipsTheTimeThatTheFeedSkips(t *testing.T) {
	s := newShow(t)
	s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: 2, At: opening.Add(time.Hour)})
	s.addPart(chunksOf(1, speak(1, time.Second, 2*time.Second))) // Half of this is from the skipped time.
	s.addPart(chunksOf(1, speak(2, time.Hour+5*time.Second, time.Second)))
	frames, skipped := parse(t, s.download("1-pcmu-h264.mkv")), parse(t, s.download("1-pcmu-h264-skip1.mkv"))
	if last := frames[len(frames)-1]; len(frames) != 2*65 || len(skipped) != 65 || last.At != 7980*time.Millisecond {
		t.Errorf("the file has %d frames, the last at %v", len(frames), last.At)
	}
}

func TestAFileStaysInStepWhenTheRoomClockIsSetBack(t *testing.T) {
	s := newShow(t)
	s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: 1, At: opening.Add(-time.Minute)})
	s.addPart(nil)
	s.addPart(chunksOf(1, speak(1, 0, time.Second)))
	s.addPart(chunksOf(1, speak(2, -time.Minute+3*time.Second, time.Second)))
	frames := parse(t, s.download("1-pcmu-h264.mkv"))
	if last := frames[len(frames)-1]; len(frames) != 2*65 || frames[0].At > time.Millisecond || last.At != 4980*time.Millisecond {
		t.Errorf("the file has %d frames, from %v to %v", len(frames), frames[0].At, last.At)
	}
}

func TestAListOfALongShowReadsLittleAndMissesNothing(t *testing.T) {
	const parts = 8 * 3600 * feed.PartsPerSegment
	s := newShow(t)
	for part := range feed.Part(parts) {
		speaker := room.Speaker(1)
		switch part {
		case 20_009: // No summary covers this, as its mixer dies.
			speaker = 2
		case 20_010, 40_010:
			s.summary = track.Summary{First: part, End: part}
		}
		p := trunk.Packet{Seq: int64(part), Bounds: capture.Bounds{Capture: s.head.CapturedAt(part)}, Payload: make([]byte, 160)}
		s.addPart(chunksOf(speaker, []sent{{1, p}}))
	}
	var got string
	for _, f := range s.files() {
		got += fmt.Sprintln(f.Name(), f.From.Truncate(time.Second), f.To.Truncate(time.Second), f.Bytes/160)
	}
	if want := "1-pcmu.mkv 0s 7h59m59s 57599\n2-pcmu.mkv 2h46m44s 2h46m44s 1\n"; got != want || s.reads.Load() > 300 {
		t.Errorf("after %d reads the list is\n%swant\n%s", s.reads.Load(), got, want)
	}
	t.Logf("%d reads", s.reads.Swap(0))
	if frames := parse(t, s.download("2-pcmu.mkv")); len(frames) != 1 || s.reads.Load() > 320 {
		t.Errorf("a short stay gave %d frames for %d reads", len(frames), s.reads.Load())
	}
}

type heapMeter struct{ written, peak int64 }

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func (m *heapMeter) Write(p []byte) (int, error) {
	if before := m.written; (before+int64(len(p)))>>23 > before>>23 {
		m.peak = max(m.peak, liveHeap())
	}
	m.written += int64(len(p))
	return len(p), nil
}

func TestADownloadHoldsLittleOfItsFileAndFailsIfAChunkIsLost(t *testing.T) {
	s := newShow(t)
	for packets := range slices.Chunk(speak(1, 0, 30*time.Minute), 45) {
		s.addPart(chunksOf(1, packets))
	}
	file, before, meter := s.files()[0], liveHeap(), new(heapMeter)
	if err := s.recording().Write(t.Context(), meter, file); err != nil || meter.written < 50<<20 || meter.peak-before > 8<<20 {
		t.Errorf("a download of %d bytes held %d: %v", meter.written, meter.peak-before, err)
	}
	t.Logf("a download of %d bytes held %d", meter.written, meter.peak-before)
	s.packs[3][100]++
	if err := s.recording().Write(t.Context(), io.Discard, file); !errors.Is(err, pack.ErrDamaged) {
		t.Errorf("with a damaged chunk: %v", err)
	}
}

func FuzzAnyChunkIsWrittenOrRefused(f *testing.F) {
	f.Add(chunksOf(1, speak(1, 0, 200*time.Millisecond))[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, spans := newShow(t), track.Spans{}
		for codec := range media.Codec(media.Codecs) {
			spans.Add(track.Span{Speaker: 1, Codec: codec, From: opening, To: opening})
		}
		s.addPart([]track.Chunk{{Speaker: 1, Spans: spans, Data: data}})
		for _, file := range s.files() {
			_, malformed := track.Decode(data)
			if err := s.recording().Write(t.Context(), io.Discard, file); (err == nil) != (malformed == nil) {
				t.Errorf("Decode gave %v, and Write %v", malformed, err)
			}
		}
	})
}

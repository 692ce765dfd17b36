package ingest

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A source makes a sample at every interval, and sends them in pieces, each when its last has been made, and a latency after that.
type source struct{ interval, piece, latency time.Duration }

func (s source) arrival(dts time.Duration) time.Duration {
	return dts.Truncate(s.piece) + s.piece + s.latency
}

// AAC at 8 kHz comes in pieces, as does the sound of a microphone with large buffers. A relay bounds capture times only while
// each track's delay is steady within 80 ms, and a speaker's timeline moves a track that is held 60 ms longer than the other.
func TestBurstsOfOneKindAreEvenedOutWhateverTheOtherDoes(t *testing.T) {
	const ms = time.Millisecond
	for name, sources := range map[string][rtc.Kinds]source{
		"AAC at 8 kHz":                   {{opusTime, 128 * ms, 0}, {33 * ms, ms, 0}},
		"AAC at 8 kHz that comes late":   {{opusTime, 128 * ms, 128 * ms}, {66 * ms, ms, 0}},
		"AAC at 8 kHz, and few pictures": {{opusTime, 128 * ms, 0}, {200 * ms, ms, 0}},
		"AAC at 11 kHz":                  {{opusTime, 93 * ms, 0}, {40 * ms, ms, 0}},
		"large buffers, and lookahead":   {{opusTime, 250 * ms, 0}, {40 * ms, ms, time.Second}},
		"buffers of a second":            {{opusTime, time.Second, 0}, {40 * ms, ms, 0}},
		"pictures in groups":             {{opusTime, ms, 0}, {40 * ms, 200 * ms, 0}},
		"both in pieces of their own":    {{opusTime, 128 * ms, 0}, {40 * ms, 320 * ms, 0}},
	} {
		var p pacer
		var next [rtc.Kinds]time.Duration
		least, most := [rtc.Kinds]time.Duration{time.Hour, time.Hour}, [rtc.Kinds]time.Duration{}
		for now := time.Duration(0); now < 30*time.Second; now += ms {
			for kind, s := range sources {
				for ; s.arrival(next[kind]) <= now; next[kind] += s.interval {
					p.add(epoch.Add(now), speaker.Sample{Kind: rtc.Kind(kind), DTS: next[kind], RoundTrip: ms})
				}
			}
			p.release(epoch.Add(now), func(s speaker.Sample) {
				if held := now - sources[s.Kind].arrival(s.DTS); s.RoundTrip < held {
					t.Fatalf("%s: %+v was held for %v", name, s, held)
				}
				if delay := now - s.DTS - sources[s.Kind].latency; now > 5*time.Second {
					least[s.Kind], most[s.Kind] = min(least[s.Kind], delay), max(most[s.Kind], delay)
				}
			})
		}
		for kind := range rtc.Kinds {
			if most[kind] == 0 || most[kind]-least[kind] > 60*ms || least[kind]-least[1-kind] > 60*ms {
				t.Errorf("%s: the delays of sound and pictures are from %v to %v", name, least, most)
			}
		}
	}
}

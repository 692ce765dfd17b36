package synthetic

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// A reader proves a part by encoding it again, so a faster encoder must write the bytes that every earlier build wrote.
func TestTheBytesOfCamerasAndFeedsNeverChange(t *testing.T) {
	sum, random := sha256.New(), rand.New(rand.NewPCG(1, 2))
	for _, profile := range profiles {
		for speakers := range 10 {
			engine := NewEngine(profile)
			encoder, microphone := engine.NewEncoder(), engine.NewAudioDecoder()
			var cameras []*Camera
			var decoders []media.VideoDecoder
			for range speakers {
				cameras, decoders = append(cameras, NewCamera(profile, 1+random.Uint32N(40))), append(decoders, engine.NewVideoDecoder())
			}
			for part := range feed.Part(16) {
				c := media.Composition{Part: part, Frames: make([][]media.Tile, profile.FirstFrame(part+1)-profile.FirstFrame(part))}
				for i := range len(c.Frames) * speakers {
					_, payloads := cameras[i%speakers].Capture(int64(i))
					fmt.Fprintf(sum, "%x", payloads)
					picture, err := decoders[i%speakers].Decode(media.H264, payloads)
					if err != nil {
						t.Fatal(err)
					}
					c.Frames[i/speakers] = append(c.Frames[i/speakers], media.Tile{Seat: i % speakers, Picture: picture})
				}
				for i := range 8 * speakers {
					payload := NewMicrophone(profile, 1+random.Uint32N(40)).Capture(nil, random.Uint32(), int64(i))
					for j := 0; i%8 == 7 && j < len(payload); j += 1 + random.IntN(9) { // Noise at full scale clips, and has long codes.
						payload[j] = byte(random.Uint32())
					}
					sound, _ := microphone.Decode(payload, false)
					c.Spans = append(c.Spans, media.Span{Sound: sound, Len: len(payload) - i%4, Offset: random.IntN(2000)})
				}
				sum.Write(encoder.Encode(nil, &c))
			}
		}
	}
	if got, want := fmt.Sprintf("%.8x", sum.Sum(nil)), "6f4b62d9978ad8f3"; got != want {
		t.Errorf("the bytes add up to %s, want %s", got, want)
	}
}

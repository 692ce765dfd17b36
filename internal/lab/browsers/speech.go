package browsers

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// espeakRate and wavHeader describe what espeak-ng writes: mono samples of 16 bits, after a header of so many bytes.
	espeakRate, wavHeader = 22050, 44
	// A speaker talks for a turn, and goes on for a moment after the next has begun.
	turn, overlap = 5 * time.Second, time.Second
	// roomNoise is the amplitude of a quiet room, about 60 dB below full scale.
	roomNoise = 50
)

var vocabulary = strings.Fields(`morning harbour yellow question between garden never window simple travel music because
	orange winter people kitchen thunder village paper quickly shoulder seven bridge laughing market under chocolate
	river another journey station evening pocket mountain fresh letter outside company island breakfast usually forest`)

// writeSpeech writes a WAV file of one speaker's part in a conversation in which all take turns.
func writeSpeech(ctx context.Context, path string, speaker, speakers int, length time.Duration, seed uint64) error {
	samplesIn := func(d time.Duration) int { return int(d.Seconds() * espeakRate) }
	random := rand.New(rand.NewPCG(seed, 0))
	pcm := make([]int16, samplesIn(length+time.Minute)) // The microphone opens before the warm-up begins.
	var header []byte
	for start := speaker * samplesIn(turn); start < len(pcm); start += speakers * samplesIn(turn) {
		voice := [...]string{"en-us", "en-gb+f3"}[speaker%2]
		wav, err := exec.CommandContext(ctx, "espeak-ng", "-v", voice, "--stdout", sentences(random)).Output()
		if err != nil || len(wav) < wavHeader {
			return fmt.Errorf("making speech (is `espeak-ng` on the PATH?): %w", err)
		}
		header = wav[:wavHeader]
		copy(pcm[start:min(len(pcm), start+samplesIn(turn+overlap))], decodePCM(wav[wavHeader:]))
	}
	for i := range pcm {
		pcm[i] = pcm[i]/2 + int16(random.IntN(2*roomNoise+1)-roomNoise)
	}
	body, err := binary.Append(nil, binary.LittleEndian, pcm)
	if err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(header[4:], uint32(wavHeader-8+len(body)))
	binary.LittleEndian.PutUint32(header[wavHeader-4:], uint32(len(body)))
	return os.WriteFile(path, slices.Concat(header, body), 0o644)
}

// sentences returns more than a turn's words. None comes twice, so each has only one match in what a listener hears.
func sentences(random *rand.Rand) string {
	var text strings.Builder
	for i, word := range random.Perm(len(vocabulary))[:24] {
		text.WriteString(vocabulary[word] + [...]string{" ", " ", " ", " ", " ", ". "}[i%6])
	}
	return text.String()
}

func decodePCM(data []byte) []int16 {
	pcm := make([]int16, len(data)/2)
	for i := range pcm {
		pcm[i] = int16(binary.LittleEndian.Uint16(data[2*i:]))
	}
	return pcm
}

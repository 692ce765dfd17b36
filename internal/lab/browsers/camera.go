package browsers

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
)

const (
	// loopSeconds is the length of the camera's file, which Chromium plays in a loop. It must exceed longestDelay,
	// or a frame's number would not tell when it was captured.
	loopSeconds = 4
	// stampBits can number the frames of a loop at 30 frames/s.
	stampBits = 7
)

// writeVideo writes a Y4M file on which an encoder spends any bitrate that it is allowed: a pattern that pans, a
// finer one that sways in front of it, and sensor noise. It is no harder than that, or the encoder would lower the
// resolution. The top twelfth of each frame holds its number.
func writeVideo(path string, c Camera) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	fmt.Fprintf(w, "YUV4MPEG2 W%d H%d F%d:1 Ip A1:1 C420jpeg\n", c.Width, c.Height, c.FPS)
	luma, grey := make([]byte, c.Width*c.Height), bytes.Repeat([]byte{128}, c.Width*c.Height/2)
	noise := rand.New(rand.NewPCG(0, 0))
	for number := range loopSeconds * c.FPS {
		paintScene(luma, c, 2*math.Pi*float64(number)/float64(loopSeconds*c.FPS), noise)
		paintNumber(luma[:c.Width*(c.Height/12)], c.Width, number)
		fmt.Fprintf(w, "FRAME\n%s%s", luma, grey)
	}
	return errors.Join(w.Flush(), file.Close())
}

// paintScene draws the scene at a phase of the loop, in radians.
func paintScene(luma []byte, c Camera, phase float64, noise *rand.Rand) {
	wave := func(size int, cycles, shift float64) []float64 {
		values := make([]float64, size)
		for i := range values {
			values[i] = math.Sin(2*math.Pi*cycles*float64(i)/float64(size) + shift)
		}
		return values
	}
	backX, backY := wave(c.Width, 5, phase), wave(c.Height, 3, 0)
	frontX, frontY := wave(c.Width, 24, 3*math.Sin(phase)), wave(c.Height, 13, 2*math.Cos(phase))
	for y := range c.Height {
		for x := range c.Width {
			level := 50 * backX[x] * backY[y]
			if 3*x/c.Width == 1 && 4*y > c.Height {
				level = 30 * frontX[x] * frontY[y]
			}
			luma[y*c.Width+x] = byte(122 + level + 12*noise.Float64())
		}
	}
}

// paintNumber draws each bit as two cells side by side, of which the first is the bright one if the bit is set.
func paintNumber(strip []byte, width, number int) {
	for i := range strip {
		cell := i % width * 2 * stampBits / width
		strip[i] = [2]byte{32, 224}[(number>>(cell/2)^cell)&1]
	}
}

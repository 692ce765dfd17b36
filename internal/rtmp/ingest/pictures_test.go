package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/rtmp"
)

const frameTime = 40 * time.Millisecond

var sei = []byte{0x06, 5, 1, 1, 0x80}

// slice returns one of picture n, which is an IDR picture if n is a multiple of 10.
func slice(n, firstMacroblock int) []byte {
	header, code := byte(0x41), uint32(firstMacroblock+1)
	if n%10 == 0 {
		header = 0x65
	}
	rest := 32 - (2*bits.Len32(code) - 1)
	return append(binary.BigEndian.AppendUint32([]byte{header}, code<<rest|(1<<rest-1)), byte(n+1))
}

func sized(units ...[]byte) (message []byte) {
	for _, unit := range units {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(unit))), unit...)
	}
	return message
}

func expectPicture(t *testing.T, got speaker.Sample, n int, units [][]byte) {
	t.Helper()
	if n%10 == 0 {
		units = append([][]byte{sps, pps}, units...)
	}
	joined, _ := avc.Join(got.Payloads)
	if !slices.EqualFunc(joined, units, bytes.Equal) || got.Key != (n%10 == 0) || got.PTS.Truncate(frameTime) != time.Duration(n)*frameTime {
		t.Fatalf("picture %d is sent at %v as %x, with Key %v", n, got.PTS, joined, got.Key)
	}
}

func TestAPictureIsSentWholeThoughEachUnitHasItsOwnMessage(t *testing.T) {
	const pictures = 25
	for name, c := range map[string]struct {
		slices func(n int) int
		prompt bool // each picture leaves with its last slice, once two have shown which that is
	}{
		"one slice":        {func(int) int { return 1 }, true},
		"four slices":      {func(int) int { return 4 }, true},
		"slices of a size": {func(n int) int { return []int{9, 1, 1, 2, 2, 3, 1, 2, 1, 1}[n%10] }, false},
	} {
		t.Run(name, func(t *testing.T) {
			converter := newTestConverter(avcConfig)
			var sent [][][]byte
			var got []speaker.Sample
			for n := range pictures {
				units, dts := [][]byte{sei}, time.Duration(n)*frameTime
				for i := range c.slices(n) {
					units = append(units, slice(n, 20*i))
				}
				for _, unit := range units {
					samples, err := converter.convert(epoch.Add(dts), rtmp.Packet{Video: true, Key: n%10 == 0, DTS: dts, Data: sized(unit)})
					if got = append(got, samples...); err != nil {
						t.Fatal(err)
					}
				}
				if sent = append(sent, units); c.prompt && n >= 2 {
					expectPicture(t, got[len(got)-1], n, units)
				}
			}
			if got = append(got, converter.flush()...); c.slices(0) > 1 {
				if got[1].PTS <= got[0].PTS {
					t.Errorf("the first picture is sent again at %v", got[1].PTS)
				}
				got = got[1:] // Nothing had yet shown that the first slice was not a whole picture.
			}
			if len(got) != pictures {
				t.Fatalf("%d pictures are sent", len(got))
			}
			for n, units := range sent {
				expectPicture(t, got[n], n, units)
			}
		})
	}
}

func TestTheLastPictureOfAStillScreenDoesNotWaitForTheNext(t *testing.T) {
	c, units := newTestConverter(avcConfig, aacAt44100), [][]byte{slice(0, 0), slice(0, 20)}
	for _, unit := range units {
		_, _ = c.convert(epoch, rtmp.Packet{Video: true, Data: sized(unit)})
	}
	for dts := time.Duration(0); dts < maxLead+2*aacTime; dts += aacTime {
		if samples, _ := c.convert(epoch.Add(dts), rtmp.Packet{DTS: dts, Data: []byte{1}}); len(samples) > 0 && samples[0].Kind == rtc.Video {
			expectPicture(t, samples[0], 0, units)
			return
		}
	}
	t.Error("the picture is still held")
}

func TestAPictureThatNeverEndsIsBounded(t *testing.T) {
	for name, unit := range map[string]func(i int) []byte{
		"slices": func(i int) []byte { return slice(1, i) }, "messages": func(int) []byte { return sei },
	} {
		var a assembler
		ok, i := true, 0
		for ; ok && i < 100; i++ {
			_, ok = a.add(rtmp.Packet{Data: make([]byte, rtmp.MaxFrame/10)}, [][]byte{unit(i)})
		}
		if i != 11 {
			t.Errorf("it takes %d %s of a tenth of the limit", i, name)
		}
	}
}

func TestVideoWithNoSlicesIsNotHeldInSilence(t *testing.T) {
	var a assembler
	for range maxPrefix {
		a.add(rtmp.Packet{}, [][]byte{sei})
	}
	if whole, _ := a.add(rtmp.Packet{}, [][]byte{sei}); len(whole) != 1 {
		t.Errorf("it passes on %v", whole)
	}
}

func TestAnIDRPictureIsAKeyframeThoughItsMessageDoesNotSaySo(t *testing.T) {
	c := newTestConverter(avcConfig)
	for n := range 12 {
		samples, _ := c.convert(epoch, rtmp.Packet{Video: true, DTS: time.Duration(n) * frameTime, Data: sized(slice(n, 0))})
		expectPicture(t, samples[0], n, [][]byte{slice(n, 0)})
	}
}

func TestStartCodesMayStandInForLengths(t *testing.T) {
	for _, code := range [][]byte{{0, 0, 0, 1}, {0, 0, 1}} {
		for _, config := range [][]byte{avcConfig.Data, slices.Concat(code, sps, code, pps)} {
			c := newTestConverter(rtmp.Packet{Video: true, Config: true, Data: config})
			for n := range 12 {
				// Behind the short code, the fifth picture also reads as one unit of 0x141 bytes with its length.
				unit := append(slice(n, 0), bytes.Repeat([]byte{7}, 0x141-9+n)...)
				samples, _ := c.convert(epoch, rtmp.Packet{Video: true, DTS: time.Duration(n) * frameTime, Data: slices.Concat(code, unit)})
				if len(samples) != 1 {
					t.Fatalf("behind %x, picture %d is dropped", code, n)
				}
				expectPicture(t, samples[0], n, [][]byte{unit})
			}
		}
	}
}

func TestAACMayHaveHeadersOfADTS(t *testing.T) {
	config, _ := readAACConfig(aacAt44100.Data)
	first, _ := config.wrap([]byte{1, 2, 3})
	second, _ := config.wrap([]byte{4, 5})
	for name, c := range map[string]struct {
		config, message []byte
		want            [][]byte
	}{
		"one frame":              {aacAt44100.Data, first, [][]byte{first}},
		"two frames":             {aacAt44100.Data, slices.Concat(first, second), [][]byte{first, second}},
		"no config":              {nil, first, [][]byte{first}},
		"a header as the config": {first, []byte{4, 5}, [][]byte{second}},
		"a frame cut short":      {aacAt44100.Data, first[:len(first)-1], nil},
	} {
		var got [][]byte
		converter := newConverter(func(adts []byte) ([][]byte, error) { got = append(got, adts); return nil, nil })
		if c.config != nil {
			_, _ = converter.convert(epoch, rtmp.Packet{Config: true, Data: c.config})
		}
		_, err := converter.audio(rtmp.Packet{Data: c.message})
		if !slices.EqualFunc(got, c.want, bytes.Equal) || errors.Is(err, errBadAAC) != (c.want == nil) {
			t.Errorf("%s: the codec gets %x, and the error is %v", name, got, err)
		}
	}
}

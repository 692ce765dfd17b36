package ingest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/rtmp"
)

var (
	aacAt44100 = rtmp.Packet{Config: true, Data: []byte{0x12, 0x10}}
	sps, pps   = []byte{0x67, 0x64, 0, 0x1f}, []byte{0x68, 0xee}
	avcConfig  = rtmp.Packet{
		Video: true, Config: true, Data: slices.Concat([]byte{1, 0x64, 0, 0x1f, 0xff, 0xe1, 0, 4}, sps, []byte{1, 0, 2}, pps),
	}
	epoch = time.Unix(2e9, 0)
)

const aacTime = 1024 * time.Second / 44100

// newTestConverter has a codec that returns as much Opus as the real one.
func newTestConverter(configs ...rtmp.Packet) *converter {
	var held time.Duration
	c := newConverter(func([]byte) (frames [][]byte, _ error) {
		for held += aacTime; held >= opusTime; held -= opusTime {
			frames = append(frames, []byte{1})
		}
		return frames, nil
	})
	for _, p := range configs {
		_, _ = c.convert(epoch, p)
	}
	return c
}

func TestOpusFollowsTheEncodersTimestampsWithoutTheirJitter(t *testing.T) {
	for name, c := range map[string]struct {
		dts   func(n time.Duration) time.Duration
		jumps int
	}{
		"rough":   {func(n time.Duration) time.Duration { return n*aacTime + n%3*10*time.Millisecond }, 0},
		"a gap":   {func(n time.Duration) time.Duration { return n*aacTime + n/3000*time.Second }, 1},
		"slow":    {func(n time.Duration) time.Duration { return n * aacTime * 99 / 100 }, 0},
		"restart": {func(n time.Duration) time.Duration { return n % 3000 * aacTime }, 1},
	} {
		converter, next, jumps := newTestConverter(aacAt44100), time.Duration(0), 0
		for n := range time.Duration(5000) {
			dts := c.dts(n).Truncate(time.Millisecond)
			samples, err := converter.convert(epoch.Add(n*aacTime), rtmp.Packet{DTS: dts, Data: []byte{1}})
			if err != nil || len(samples) > 0 && (samples[0].PTS-dts).Abs() > maxSlip+opusTime {
				t.Fatalf("%s: at %v it yields %v, %v", name, dts, samples, err)
			}
			for _, s := range samples {
				if s.PTS != next {
					jumps++
				}
				next = s.PTS + opusTime
			}
		}
		if jumps != c.jumps || next < 40*time.Second {
			t.Errorf("%s: %d jumps, up to %v", name, jumps, next)
		}
	}
}

func TestEachKeyframeCarriesTheParameterSets(t *testing.T) {
	idr := append([]byte{0x65}, slices.Repeat([]byte{7}, 4095)...)
	frame := rtmp.Packet{Video: true, Key: true, DTS: time.Second, Offset: 66 * time.Millisecond, Data: append([]byte{0, 0, 16, 0}, idr...)}
	c := newTestConverter(avcConfig)
	for range 2 {
		samples, err := c.convert(epoch, frame)
		if err != nil {
			t.Fatal(err)
		}
		units, _ := avc.Join(samples[0].Payloads)
		if !slices.EqualFunc(units, [][]byte{sps, pps, idr}, slices.Equal) || samples[0].PTS != 1066*time.Millisecond {
			t.Errorf("at %v it sends %.8x", samples[0].PTS, units)
		}
	}
}

func TestOnlyLastingDamageOrHasteEndsAStream(t *testing.T) {
	for _, c := range []struct {
		packet rtmp.Packet
		step   time.Duration
		want   error
		after  int
	}{
		{rtmp.Packet{Data: []byte{1}}, 0, errBadAAC, maxDamaged},
		{rtmp.Packet{Video: true, Data: []byte{9, 9, 9, 9, 1}}, 0, errBadH264, maxDamaged},
		{rtmp.Packet{Video: true, Data: []byte{0, 0, 0, 1, 1}}, time.Second, errTooFast, 12},
	} {
		converter, n, err := newTestConverter(aacAt44100, avcConfig), 0, error(nil)
		converter.transcode = func([]byte) ([][]byte, error) { return nil, real.ErrBadAAC }
		for ; err == nil && n < 1000; n, c.packet.DTS = n+1, c.packet.DTS+c.step {
			_, err = converter.convert(epoch, c.packet)
		}
		if !errors.Is(err, c.want) || n != c.after {
			t.Errorf("%v after %d frames, want %v after %d", err, n, c.want, c.after)
		}
	}
}

func FuzzConvert(f *testing.F) {
	f.Add(true, avcConfig.Data, []byte{0, 0, 0, 2, 0x65, 1})
	f.Add(false, aacAt44100.Data, []byte{1})
	f.Fuzz(func(t *testing.T, video bool, config, frame []byte) {
		c := newTestConverter(rtmp.Packet{Video: video, Config: true, Data: config})
		samples, _ := c.convert(epoch, rtmp.Packet{Video: video, Key: true, Data: frame})
		for _, s := range samples {
			if slices.ContainsFunc(s.Payloads, func(p []byte) bool { return len(p) == 0 || len(p) > maxPayload }) {
				t.Errorf("it sends %x", s.Payloads)
			}
		}
	})
}

func TestAJumpOfTheTimestampsIsNotHaste(t *testing.T) {
	c := newTestConverter(aacAt44100)
	for n := range time.Duration(300) {
		if _, err := c.convert(epoch.Add(n*aacTime), rtmp.Packet{DTS: n*aacTime + n/100*time.Minute, Data: []byte{1}}); err != nil {
			t.Fatalf("frame %d: %v", n, err)
		}
	}
}

func TestEveryUnitOfLegalH264IsCarried(t *testing.T) {
	secondPPS, newerPPS, idr := []byte{0x68, 0x5b}, []byte{0x68, 0xef}, []byte{0x65, 0x88}
	type units = [][]byte
	manySlices := slices.Repeat(units{idr}, 512)
	for _, lengthSize := range []int{1, 2, 4} {
		record := slices.Concat([]byte{1, 0x64, 0, 0x1f, byte(0xfb + lengthSize), 0xe1, 0, 4}, sps, []byte{2, 0, 2}, pps, []byte{0, 2}, secondPPS)
		c := newTestConverter(rtmp.Packet{Video: true, Config: true, Data: record})
		for i, step := range []struct{ sent, want units }{
			{manySlices, append(units{sps, pps, secondPPS}, manySlices...)},
			{units{sps, newerPPS, idr}, units{sps, secondPPS, newerPPS, idr}},
			{units{idr}, units{sps, secondPPS, newerPPS, idr}},
		} {
			var frame []byte
			for _, unit := range step.sent {
				frame = slices.Concat(frame, make([]byte, lengthSize-1), []byte{byte(len(unit))}, unit)
			}
			samples, err := c.convert(epoch, rtmp.Packet{Video: true, Key: true, Data: frame})
			if len(samples) != 1 {
				t.Fatalf("with lengths of %d bytes, frame %d is dropped: %v", lengthSize, i, err)
			}
			if got, _ := avc.Join(samples[0].Payloads); !slices.EqualFunc(got, step.want, slices.Equal) {
				t.Errorf("with lengths of %d bytes, frame %d is sent as %x", lengthSize, i, got)
			}
		}
	}
}

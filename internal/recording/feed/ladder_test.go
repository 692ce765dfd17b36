package feed

import (
	"reflect"
	"strings"
	"testing"
)

func TestABadLadderIsToldWhatIsWrong(t *testing.T) {
	top := Rung{1280, 720, 30, 2e6}
	for want, ladder := range map[string]Ladder{
		"1 to 4":             {},
		"has 5 rungs":        {top, top, top, top, top},
		"to 1920x1080":       {{3840, 2160, 30, 8e6}},
		"from 90x90":         {{-2, 720, 30, 2e6}},
		"even":               {{1281, 720, 30, 2e6}},
		"has 0 frames":       {{1280, 720, 0, 2e6}},
		"must have 15 or 30": {{1280, 720, 60, 2e6}},
		"has 2000 bits":      {{1280, 720, 30, 2000}},
		"best down":          {{640, 360, 30, 4e5}, top},
		"rung 2":             {top, top},
		"shape of the first": {top, {360, 640, 30, 4e5}},
	} {
		if err := ladder.Check(Standard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: %v, want an error with %q", ladder, err, want)
		}
	}
	for _, p := range []Profile{Standard, Thin} {
		for _, ladder := range []Ladder{DefaultLadder(p, false), DefaultLadder(p, true), {{1080, 1920, 30, 8e6}, {480, 854, 15, 5e4}}} {
			if err := ladder.Check(p); err != nil {
				t.Errorf("%s, %v: %v", p, ladder, err)
			}
		}
	}
}

func TestAHeadKeepsItsVariants(t *testing.T) {
	init := Ref{Pack: PackID{7, 3}, Offset: 40, Size: 1100, CRC: 9}
	h := Head{Profile: Standard, Init: init, Variants: []Variant{
		{1280, 720, 30, "avc1.64001f,mp4a.40.2", 2_300_000, 2_100_000, init},
		{Codecs: "mp4a.40.2", Peak: 78_000, Average: 71_000, Init: Ref{Pack: init.Pack, Offset: 1200, Size: 600, CRC: 5}},
	}}
	if got, err := DecodeHead(h.Encode()); err != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("got %+v, %v", got, err)
	}
}

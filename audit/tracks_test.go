package main

import (
	"bytes"
	"testing"
)

func TestOnlySilenceIsLeftOutOfATrack(t *testing.T) {
	for name, c := range map[string]struct {
		frame  []byte
		silent bool
	}{
		"silent PCMU":            {bytes.Repeat([]byte{0xff}, 160), true},
		"one silent Opus frame":  {[]byte{0xf8, 0xff, 0xfe}, true},
		"two silent Opus frames": {[]byte{0xfb, 2, 0xff, 0xfe, 0xff, 0xfe}, true},
		"other Opus":             {[]byte{0xf8, 0xff, 0xfe, 0x12}, false},
		"a speaker's tone":       {hum(1, second, 1), false},
	} {
		if got := isSilence(c.frame); got != c.silent {
			t.Errorf("%s: silence is %v", name, got)
		}
	}
}

func TestARelaysDeathExcusesOnlyWhatWasSentJustBefore(t *testing.T) {
	rec := &record{Faults: failover("kill", "relay")}
	death := rec.Faults[0].From
	captured := death - second
	for sent, want := range map[moment]bool{death - second/10: true, death - second/6: false} {
		who := &voice{Late: []span{{captured, sent}}}
		if rec.diedWithRelay(who, captured) != want || rec.diedWithRelay(who, captured-packetLength) {
			t.Errorf("a packet that was sent %v before the death must be excused: %v, and the prompt one before it never", death-sent, want)
		}
	}
}

package main

import (
	"math"
	"math/bits"
	"time"
)

// Each guest of a room hums a tone of their own, from 0 to 15. The host is a speaking clock, who steps through
// tones 16 to 31. So the feed's sound alone says who is in it, and when it was captured.
const (
	guestTones = 16
	clockTones = 16
	clockStep  = 500 * time.Millisecond
	hostTone   = guestTones

	sampleRate   = 8000
	packetLength = 20 * time.Millisecond
	packetSize   = 160
	loudness     = 4000 // nine speakers could hardly clip

	frames      = 15 // in a segment of the standard profile
	frameLength = time.Second / frames
	secondPart  = 8 // the frame that opens it
)

func pitch(tone int) float64 { return float64(300 + 100*tone) }

func clockTone(at moment) int { return hostTone + int(at/clockStep)%clockTones }

// hum returns the packet of G.711 that is captured at a moment. The lowest bits of its first samples carry the
// tone and the moment, for the listeners, and a mark that tells the room's packets from all others on a disk.
func hum(tone int, at moment, mark uint16) []byte {
	payload, sounded := make([]byte, packetSize), tone
	if tone == hostTone {
		sounded = clockTone(at)
	}
	frameTag := uint64(mark)<<48 | uint64(at/time.Millisecond)<<8 | uint64(tone)
	for i := range payload {
		// Every pitch fits a packet a whole number of times, so the phase runs on.
		payload[i] = muLaw(int(loudness * math.Sin(2*math.Pi*pitch(sounded)*float64(i)/sampleRate)))
		if i < 64 {
			payload[i] = payload[i]&^1 | byte(frameTag>>i&1)
		}
	}
	return payload
}

func tagOf(payload []byte) (tone int, at moment) {
	var frameTag uint64
	for i, b := range payload[:min(64, len(payload))] {
		frameTag |= uint64(b&1) << i
	}
	return int(frameTag & 0xff), moment(frameTag<<16>>24) * time.Millisecond
}

func muLaw(sample int) byte {
	sign := 0
	if sample < 0 {
		sample, sign = -sample, 0x80
	}
	sample += 0x84
	exponent := bits.Len(uint(sample)) - 8
	return ^byte(sign | exponent<<4 | sample>>(exponent+3)&0xf)
}

// tonesIn returns a bit for each tone that has a fifth of its loudness in the samples, by Goertzel's method under a
// Hann window. The clicks of another tone's start and end stay below that.
func tonesIn(samples []int16) (tones uint32) {
	n := float64(len(samples))
	windowed := make([]float64, len(samples))
	for i, s := range samples {
		windowed[i] = float64(s) * (1 - math.Cos(2*math.Pi*float64(i)/n))
	}
	for tone := range guestTones + clockTones {
		k := 2 * math.Cos(2*math.Pi*pitch(tone)/sampleRate)
		var a, b float64
		for _, s := range windowed {
			a, b = s+k*a-b, a
		}
		if 2*math.Sqrt(a*a+b*b-k*a*b)/n > loudness/5 {
			tones |= 1 << tone
		}
	}
	return tones
}

package main

import (
	"bytes"
	"os"
	"sync"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"kiteline.dev/kiteline/speaker"
)

// sendFiles stands in for a camera and a microphone. video.h264 has 25 frames a second, each after an access
// unit delimiter, and audio.ogg has 20 ms on each page.
func sendFiles(s *speaker.Speaker) {
	start := time.Now()
	var devices sync.WaitGroup
	devices.Go(func() {
		delimiter := []byte{0, 0, 0, 1, 9}
		for i, frame := range bytes.Split(must(os.ReadFile("video.h264")), delimiter)[1:] {
			at := time.Duration(i) * time.Second / 25
			time.Sleep(time.Until(start.Add(at)))
			must(0, s.WriteVideo(frame[1:], at)) // The delimiter has one more byte.
		}
	})
	devices.Go(func() {
		pages, _, err := oggreader.NewWith(must(os.Open("audio.ogg")))
		must(0, err)
		_, _, _ = pages.ParseNextPage() // It has the tags.
		for at := time.Duration(0); ; at += 20 * time.Millisecond {
			packet, _, err := pages.ParseNextPage()
			if err != nil {
				return
			}
			time.Sleep(time.Until(start.Add(at)))
			must(0, s.WriteAudio(packet, at))
		}
	})
	devices.Wait()
}

package e2e

import (
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	public "kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/speaker"
)

// writeDated writes a packet of Opus for each 20 ms since an epoch, so much later. Each ends with the time of its capture.
func writeDated(s *speaker.Speaker, epoch time.Time, late time.Duration) {
	for at := time.Since(epoch); s.Err() == nil; at += 20 * time.Millisecond {
		time.Sleep(time.Until(epoch.Add(at + late)))
		_ = s.WriteAudio(binary.BigEndian.AppendUint64([]byte{0xf8}, uint64(at)), at)
	}
}

// The speaker ignores the mute. One that is 1.5 s late is beyond the second that the package withholds if it has no epoch.
//
//e2e:cores 2
func TestAGoSpeakerWithAnEpochIsHeardFromItsUnmuteAndNoSooner(t *testing.T) {
	c := startOpenManualCell(t)
	var shows sync.WaitGroup
	for _, late := range []time.Duration{0, 700 * time.Millisecond, 1500 * time.Millisecond} {
		r := c.createRoom(public.NewRoom{Speakers: 2, Ladder: smallLadder})
		shows.Go(func() { t.Run(fmt.Sprint(late, " late"), func(t *testing.T) { muteADatedSpeaker(t, c, r, late) }) })
	}
	shows.Wait()
}

func muteADatedSpeaker(t *testing.T, c *manualCell, r public.CreatedRoom, late time.Duration) {
	const mostWithheld = 500 * time.Millisecond
	ctx, epoch := t.Context(), time.Now().Add(-time.Hour)
	guest := must(c.operator.Invite(ctx, r.ID))
	listener := must(speaker.Join(ctx, speaker.Config{Control: c.API, Token: guest.Token, Listen: true}))
	host := must(speaker.Join(ctx, speaker.Config{Control: c.API, Token: r.HostToken, Epoch: epoch}))
	defer func() { _, _ = host.Leave(ctx), listener.Leave(ctx) }()
	go writeDated(host, epoch, late)
	defer time.AfterFunc(time.Minute, func() { _ = listener.Leave(ctx) }).Stop()
	next := func() time.Time {
		frame, ok := <-listener.Frames()
		if !ok {
			t.Fatalf("the listener has heard no more: %v", listener.Err())
		}
		return epoch.Add(time.Duration(binary.BigEndian.Uint64(frame.Data[1:])))
	}
	for first := next(); next().Sub(first) < time.Second; {
		continue
	}

	must(c.operator.Change(ctx, r.ID, room.Mute, room.Host))
	muted := time.Now()
	time.Sleep(2 * time.Second) // The length of the mute.
	asked := time.Now()
	must(c.operator.Change(ctx, r.ID, room.Unmute, room.Host))
	unmuted, resumed := time.Now(), time.Time{}
	for captured := next(); captured.Sub(unmuted) < 2*mostWithheld; captured = next() {
		if captured.After(muted) && captured.Before(asked) {
			t.Fatalf("the listener hears what was captured %v before the unmute", asked.Sub(captured))
		}
		if resumed.IsZero() && captured.After(asked) {
			resumed = captured
		}
	}
	if t.Log("withheld:", resumed.Sub(unmuted)); resumed.IsZero() || resumed.Sub(unmuted) > mostWithheld {
		t.Errorf("the listener hears nothing from the %v after the unmute", mostWithheld)
	}
}

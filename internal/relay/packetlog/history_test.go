package packetlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestTheOldestUnsavedVideoIsFoundWhereverItHasArrived(t *testing.T) {
	var h History
	New(second(0), "red", new(Pool), nil, nil).Open(&h, Origin{Source: 1})
	dice := rand.New(rand.NewPCG(1, 2))
	for now := second(0); now < second(40); now = now.Add(TailEvery) {
		p := trunk.Packet{Video: dice.IntN(2) == 0, Payload: make([]byte, 900*dice.IntN(3))}
		if p.Capture = now; dice.IntN(20) == 0 {
			p.Capture = now.Add(-time.Duration(dice.IntN(3000)) * time.Millisecond)
		}
		if h.Append(now, &p); dice.IntN(3) == 0 {
			h.Checkpoint(now, now)
			h.pass(now.Add(-time.Second))
		}
		since := now.Add(-1200 * time.Millisecond)
		want := since
		for records, at, _ := h.After(h.saved.end); records != nil; records, at, _ = h.After(at) {
			for p := range (trunk.Run{Records: records}).Packets() {
				if p.Video && len(p.Payload) > 0 {
					want = min(want, p.Capture)
				}
			}
		}
		if got := h.OldestUnsaved(since); got != want {
			t.Fatalf("it is %v old, want %v", now.Sub(got), now.Sub(want))
		}
	}
}

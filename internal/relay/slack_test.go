package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestNoPacketIsOlderThanItsSlackSaysAndOnAPlainLinkThatIsLittle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		join            func(*testing.T) (*cell, *guest)
		queue, encoding time.Duration
	}{
		"a browser":                    {join: joinLossy},
		"a browser behind a queue":     {join: joinLossy, queue: 3 * time.Second},
		"an encoder":                   {join: joinDeaf},
		"an encoder behind a queue":    {join: joinDeaf, queue: 3 * time.Second},
		"an encoder that is slow, too": {join: joinDeaf, queue: 3 * time.Second, encoding: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, g := test.join(t)
			r := c.relays[primary]
			g.encoding, r.core.byAddr[g.ends[primary].addr].encoding = test.encoding, test.encoding
			c.run(5 * time.Second)
			var all, tight int
			r.testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) {
				for p := range run.Packets() {
					spare := readFrameTag(p.Payload).Captured.Add(r.core.lead).Sub(run.Slack.Earliest(&p))
					if all++; spare < 0 {
						t.Fatalf("a packet of %v is %v older than its slack allows", p.Codec(), -spare)
					} else if spare < 500*ms {
						tight++
					}
				}
			}
			g.up.delay += test.queue
			if c.run(90 * time.Second); all == 0 || test.queue == 0 && tight < all {
				t.Errorf("%d of %d packets are dated within 500 ms", tight, all)
			}
		})
	}
}

func joinLossy(t *testing.T) (*cell, *guest) {
	c := newCell(t)
	return c, c.join(lossy)
}

func joinDeaf(t *testing.T) (*cell, *guest) { return joinDeafEncoder(t, clean) }

func TestAQueueThatHasStoodForMinutesLetsOutNoMutedSpeech(t *testing.T) {
	c, encoder := joinDeaf(t)
	c.run(5 * time.Second)
	c.change(room.Mute, encoder.id)
	muted := c.now
	encoder.up.delay = 2 * time.Second
	c.run(4 * time.Minute)
	c.change(room.Unmute, encoder.id)
	unmuted := c.now
	c.run(8 * time.Second)
	leaked := c.guests[0].share(encoder, false, muted, unmuted, time.Minute)
	if heard := c.guests[0].share(encoder, false, unmuted.Add(200*ms), c.now.Add(-3*time.Second), time.Minute); leaked > 0 || heard < 1 {
		t.Errorf("a listener got %.0f ms of the muted speech, and %.0f%% of what followed", leaked*unmuted.Sub(muted).Seconds()*1000, 100*heard)
	}
}

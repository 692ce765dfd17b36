package packetlog

import (
	"testing"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestOnlyTheProcessThatDatedARunHandsItInWithItsSlack(t *testing.T) {
	s := open(t.TempDir())
	log, h := New(second(0), "red", new(Pool), nil, s), new(History)
	log.Open(h, Origin{Source: 1})
	for _, slack := range []trunk.Slack{30, 70, 50} {
		p := trunk.Packet{Slack: slack, Payload: []byte{1}}
		p.Capture = second(1)
		h.Append(second(1), &p)
	}
	log.Flush(Moment{Now: second(2), Own: 1})
	s.Work()
	for want, store := range map[trunk.Slack]*Store{70: s, 0: open(s.dir)} {
		store.End("red", nil)
		if got := store.Late(1).Logs[0].Runs[0].Slack; got != want {
			t.Errorf("the slack is %d ms, want %d", got, want)
		}
	}
}

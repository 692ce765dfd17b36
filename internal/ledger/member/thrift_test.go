package member

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The letters are an Append with entries, an Empty one, a Heartbeat, one that confirms a Read, and a Vote. A dot is a tick without any.
func TestWhichOfRaftsMessagesAreLeftOut(t *testing.T) {
	for due, want := range map[string]string{
		"AE.H":        "A-.H",
		"AEE":         "A-E",
		"E.E":         "E.E",
		"AAAAAAEEEEE": "AAAAAA----E",
		"AHRV":        "A-RV",
		"AHAHAHAH":    "A-A-A-AH",
		"H.H.H":       "H.H.H",
	} {
		var transport thriftyTransport
		got, now := "", time.Unix(1e9, 0)
		for _, letter := range due {
			m := map[rune]*raftpb.Message{
				'A': {Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{}}}, 'E': {Type: raftpb.MsgApp.Enum()},
				'H': {Type: raftpb.MsgHeartbeat.Enum()},
				'R': {Type: raftpb.MsgHeartbeat.Enum(), Context: []byte{1}}, 'V': {Type: raftpb.MsgVote.Enum()},
			}[letter]
			if m == nil {
				now = now.Add(tick)
			} else if m.Term = new(uint64(2)); len(transport.needed(now, []*raftpb.Message{m})) == 0 {
				letter = '-'
			}
			got += string(letter)
		}
		if got != want {
			t.Errorf("of %s, %s are sent, want %s", due, got, want)
		}
	}
}

package member

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// inProcess is the transport to a member's peer port.
type inProcess struct{ *Member }

func (m inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	m.servePeer(w, r)
	return w.Result(), nil
}

func TestAMemberWhoseDiskHangsLosesItsVoteAsSoonAsASilentOne(t *testing.T) {
	const addr = "127.0.0.1:7000"
	for hang, want := range map[time.Duration]bool{hungAfter + time.Millisecond: false, evictAfter: true} {
		sick, began := &Member{}, time.Now().Add(-hang)
		sick.probe.began.Store(&began)
		leader := &Member{streams: newStreams(), peerClient: &http.Client{Transport: inProcess{sick}}}
		leader.contacts.answers = map[string]answer{}
		leader.streams.hear(began.Add(hungAfter), addr, 0)
		leader.ask(t.Context(), addr)
		if gone := leader.streams.gone(addr); gone != want && (want || time.Since(began) < evictAfter) {
			t.Errorf("after a hang of %v, it is gone: %v", hang, gone)
		}
	}
}

func TestADiskWhoseWritesAllHangIsSilentBetweenThem(t *testing.T) {
	var p diskProbe
	for _, took := range []time.Duration{hungAfter + time.Second, 0} {
		p.began.Store(new(time.Now().Add(-took)))
		if p.finish(); (p.hung() != nil) != (took > 0) {
			t.Errorf("after a write of %v: %v", took, p.hung())
		}
	}
}

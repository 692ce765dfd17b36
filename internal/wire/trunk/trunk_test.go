package trunk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const second = clock.Time(time.Second)

// A dialer hands the far end of each connection to the test.
type dialer chan farEnd

func (d dialer) Dial(ctx context.Context, _, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case d <- farEnd{far}:
		return near, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type farEnd struct{ net.Conn }

func (f farEnd) expect(t *testing.T, want Request) {
	t.Helper()
	if got, err := ReadRequest(f); err != nil || !cmp.Equal(got, want) {
		t.Fatalf("the client asked %+v (%v), want %+v", got, err, want)
	}
}

// say writes in pieces that split the messages anywhere.
func (f farEnd) say(t *testing.T, messages ...Message) {
	t.Helper()
	var b []byte
	for _, m := range messages {
		b = m.Append(b)
	}
	for piece := range slices.Chunk(b, 7) {
		if _, err := f.Write(piece); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Wait()
}

func TestASubscriptionOutlivesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := make(dialer)
		client := Connect(t.Context(), relay, "relay")
		defer time.Sleep(time.Second)
		defer client.Close()
		var got []Packet
		sub := client.Subscribe("room", Local, 5*second, Wants{}, func(r Run) {
			for p := range r.Packets() {
				p.Payload = slices.Clone(p.Payload)
				got = append(got, p)
			}
		})
		upTo := func(when string, want clock.Time) {
			t.Helper()
			if got := sub.UpTo(); got != want {
				t.Fatalf("%s: UpTo is %d, want %d", when, got, want)
			}
		}
		request := Request{Verb: Subscribe, ID: 1, Room: "room", Since: 5 * second}

		far := <-relay
		far.expect(t, request)
		far.say(t, Message{Kind: Unknown, ID: 1})
		far.expect(t, request)

		want := []Packet{{Video: true, Key: true, Seq: 1 << 20, Time: 1 << 33, Bounds: capture.Bounds{
			Capture: 4 * second, Error: 40 * time.Millisecond, Sender: 7, Doubt: capture.Doubt{Unbounded: true},
		}, Payload: []byte("a")}, {Marker: true, Payload: []byte{}}}
		run := Run{Speaker: 2, Stream: 9, Records: want[1].Append(want[0].Append(nil))}
		far.say(t, Message{Kind: Packets, ID: 1, Run: run}, Message{Kind: Tick, Loop: 3, UpTo: 6 * second})
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
		upTo("during the replay", 0)
		far.say(t, Message{Kind: Current, ID: 1, Loop: 3},
			Message{Kind: Tick, Loop: 3, UpTo: 7 * second}, Message{Kind: Tick, Loop: 4, UpTo: 8 * second})
		upTo("with its own loop's tick", 7*second)

		far = <-relay // the first has gone silent
		request.Since = (7 * second).Add(-overlap)
		far.expect(t, request)
		far.say(t, Message{Kind: Tick, Loop: 3, UpTo: 10 * second})
		upTo("during the second replay", 7*second)
		far.say(t, Message{Kind: Current, ID: 1, Loop: 3})
		upTo("after it", 10*second)

		sub.RequestKeyframe(Source{9, 2})
		far.expect(t, Request{Verb: Keyframe, ID: 1, Source: Source{9, 2}})
		wants := Wants{8: {Width: 632, Height: 352, Layers: 6}}
		sub.Want(wants)
		sub.Want(wants) // is no change
		far.expect(t, Request{Verb: Choose, ID: 1, Wants: wants})
		sub.Close()
		far.expect(t, Request{Verb: Unsubscribe, ID: 1})
		if far.say(t, Message{Kind: Packets, ID: 1, Run: run}); len(got) != len(want) {
			t.Error("a closed subscription got packets")
		}
	})
}

func TestARefusedOfferKeepsItsReason(t *testing.T) {
	var refusal error
	server := httptest.NewTLSServer(OfferHandler(func(_ context.Context, o Offer) (string, error) {
		return "answer to " + o.SDP, refusal
	}))
	defer server.Close()
	send := func() (string, error) {
		return Offer{Room: "room", SDP: "this"}.Send(t.Context(), server.Client(), strings.TrimPrefix(server.URL, "https://"))
	}
	if answer, err := send(); err != nil || answer != "answer to this" {
		t.Errorf("got %q, %v", answer, err)
	}
	for _, want := range refusals {
		refusal = fmt.Errorf("%w: in detail", want)
		if _, err := send(); !errors.Is(err, want) || err.Error() != refusal.Error() {
			t.Errorf("got %q, want %q", err, refusal)
		}
	}
}

func FuzzWire(f *testing.F) {
	f.Add(Request{Verb: Subscribe, Room: "room"}.Append(nil))
	f.Add(Message{Kind: Packets, Run: Run{Records: (&Packet{Payload: []byte("sound")}).Append(nil)}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := ReadRequest(bytes.NewReader(b)); err == nil && !bytes.HasPrefix(b, r.Append(nil)) {
			t.Errorf("%+v does not encode to what it was read from", r)
		}
		var m Message
		size, _ := m.Read(b)
		for p := range m.Run.Packets() {
			if size -= RecordHeader + len(p.Payload); size < messageHeader {
				t.Error("a run has more packets than bytes")
			}
		}
	})
}

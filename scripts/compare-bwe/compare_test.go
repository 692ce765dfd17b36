// Runs pion's GCC, LiveKit's send-side estimator and ours on the lab's links, in virtual time: go test -v
package cmp

import (
	"fmt"
	lk "github.com/livekit/livekit-server/pkg/sfu/bwe"
	"github.com/livekit/livekit-server/pkg/sfu/bwe/sendsidebwe"
	"github.com/livekit/protocol/logger"
	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/gcc"
	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"kiteline.dev/kiteline/internal/bwe"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

type est struct {
	sent  func(size int) uint16
	fb    func([]byte)
	rate  func() float64
	close func()
}

func pion() est {
	b, _ := gcc.NewSendSideBWE(gcc.SendSideBWEInitialBitrate(2_400_000), gcc.SendSideBWEPacer(gcc.NewNoOpPacer()))
	w := b.AddStream(&interceptor.StreamInfo{SSRC: 2, RTPHeaderExtensions: []interceptor.RTPHeaderExtension{{URI: "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01", ID: 1}}}, interceptor.RTPWriterFunc(func(*rtp.Header, []byte, interceptor.Attributes) (int, error) { return 0, nil }))
	var seq uint16
	buf := make([]byte, 1500)
	return est{func(n int) uint16 {
		seq++
		h := &rtp.Header{SSRC: 2}
		h.SetExtension(1, []byte{byte(seq >> 8), byte(seq)})
		w.Write(h, buf[:n-20], nil)
		return seq
	},
		func(r []byte) { p, _ := rtcp.Unmarshal(r); b.WriteRTCP(p, nil) }, func() float64 { return float64(b.GetTargetBitrate()) }, func() { b.Close() }}
}

type lis struct{ r float64 }

func (l *lis) OnCongestionStateChange(_, to lk.CongestionState, c int64) {
	if to == lk.CongestionStateCongested {
		l.r = float64(c)
	}
}
func live() est {
	b := sendsidebwe.NewSendSideBWE(sendsidebwe.SendSideBWEParams{Config: sendsidebwe.DefaultSendSideBWEConfig, Logger: logger.GetLogger()})
	l := &lis{math.Inf(1)}
	b.SetBWEListener(l)
	return est{func(n int) uint16 {
		return b.RecordPacketSendAndGetSequenceNumber(time.Now().UnixMicro(), n, false, 0, false)
	},
		func(r []byte) {
			p, _ := rtcp.Unmarshal(r)
			for _, x := range p {
				b.HandleTWCCFeedback(x.(*rtcp.TransportLayerCC))
			}
		}, func() float64 { return l.r }, func() {}}
}
func ours() est {
	e := new(bwe.Estimator)
	var seq rtc.Seq
	return est{func(n int) uint16 { seq++; e.Sent(clock.At(time.Now()), seq, n); return uint16(seq) },
		func(r []byte) {
			for m := range rtc.Messages(r) {
				f, _ := rtc.ParseTransportFeedback(m.Body)
				e.Feedback(clock.At(time.Now()), f)
			}
		}, e.Rate, func() {}}
}
func run(mk func() est, l scenario.Link, tick time.Duration, seed uint64) (mean, first float64) {
	e := mk()
	defer e.close()
	start := time.Now()
	capk := l.Kbps
	l.Kbps = 0
	k := link.New(l, seed, start)
	rec := twcc.NewRecorder(1)
	ev := map[int][]func(){}
	credit := 0.0
	var free time.Time
	first = -1
	for t := 1; t <= 40000; t++ {
		time.Sleep(ms)
		synctest.Wait()
		now := time.Now()
		for _, f := range ev[t] {
			f()
		}
		delete(ev, t)
		r := min(2e6, 0.9*e.rate())
		credit += r / 8000
		if t > 10000 {
			mean += r / 30000 / 1000
		}
		if t > 5000 && first < 0 && r < 1e6 {
			first = float64(t - 5000)
		}
		if t%int(tick/ms) == 0 {
			for i := 0; credit > 0; i++ {
				n := []int{1100, 200, 900}[(i+t)%3]
				credit -= float64(n)
				s := e.sent(n)
				var q time.Duration
				if capk > 0 && t > 5000 {
					if free.Before(now) {
						free = now
					}
					if free.Sub(now) > 200*ms {
						continue
					}
					free = free.Add(time.Duration(float64(8*n) / capk * 1e6))
					q = free.Sub(now)
				}
				d, c := k.Down.Pass(now, n)
				if c > 0 {
					at := t + 1 + int((q+d[0])/ms)
					ev[at] = append(ev[at], func() { rec.Record(2, s, int64(at)*1000+1e9) })
				}
			}
		}
		if t%100 == 0 {
			raw, _ := rtcp.Marshal(rec.BuildFeedbackPacket())
			if d, c := k.Up.Pass(now, len(raw)); c > 0 && len(raw) > 0 {
				at := t + 1 + int(d[0]/ms)
				ev[at] = append(ev[at], func() { e.fb(raw) })
			}
		}
	}
	return
}
func TestAll(t *testing.T) {
	for _, c := range []struct {
		n string
		l scenario.Link
		t time.Duration
	}{
		{"clean", scenario.Link{Delay: 40 * ms}, 10 * ms}, {"clean tick80", scenario.Link{Delay: 40 * ms}, 80 * ms},
		{"5%", scenario.Link{Delay: 40 * ms, Jitter: 20 * ms, Loss: .05}, 10 * ms}, {"15%", scenario.Link{Delay: 40 * ms, Jitter: 60 * ms, Loss: .15}, 10 * ms},
		{"15% burst4", scenario.Link{Delay: 80 * ms, Jitter: 60 * ms, Loss: .15, Burst: 4}, 10 * ms},
		{"1M", scenario.Link{Delay: 40 * ms, Kbps: 1000}, 10 * ms}, {"1M 5%", scenario.Link{Delay: 40 * ms, Jitter: 20 * ms, Loss: .05, Kbps: 1000}, 10 * ms}} {
		for i, mk := range []func() est{pion, live, ours} {
			var m, f []float64
			for seed := range uint64(5) {
				synctest.Test(t, func(*testing.T) { a, b := run(mk, c.l, c.t, seed); m = append(m, a); f = append(f, b) })
			}
			slices.Sort(m)
			slices.Sort(f)
			fmt.Printf("%-12s %-8s %.0f first %.0f\n", c.n, []string{"pion", "livekit", "ours"}[i], m, f)
		}
	}
}

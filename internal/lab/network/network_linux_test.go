package network

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// The tests share one network, in a namespace that TestMain runs them in.
var (
	shared  *Network
	a, b, c *Host
)

func TestMain(m *testing.M) {
	const inside, refused = "KITELAB_TEST_NAMESPACE", 3
	if os.Getenv(inside) != "" {
		if err := build(); err != nil {
			fmt.Println(err)
			os.Exit(refused)
		}
		os.Exit(m.Run())
	}
	for _, way := range Ways() {
		cmd := exec.Command(os.Args[0], os.Args[1:]...)
		cmd.Env, cmd.SysProcAttr, cmd.Stdout, cmd.Stderr = append(os.Environ(), inside+"=1"), way, os.Stdout, os.Stderr
		if _ = cmd.Run(); cmd.ProcessState != nil && cmd.ProcessState.ExitCode() != refused {
			os.Exit(cmd.ProcessState.ExitCode())
		}
	}
	fmt.Println("skipped: this system grants no network namespaces")
}

func build() (err error) {
	shared, err = Breakable()
	for i, host := range []**Host{&a, &b, &c} {
		if err == nil {
			*host, err = shared.Add(1, byte(i))
		}
	}
	return err
}

// at opens something on a host, and closes it after the test.
func at[T io.Closer](t testing.TB, host *Host, open func() (T, error)) (opened T) {
	t.Helper()
	var err error
	proc.OnThread(func() {
		if err = host.Enter(); err == nil {
			opened, err = open()
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

func udpAt(t testing.TB, host *Host) *net.UDPConn {
	return at(t, host, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{IP: host.Addr.AsSlice()}) })
}

func connect(t *testing.T, from, to *Host) (client, server net.Conn) {
	listener := at(t, to, func() (net.Listener, error) { return net.Listen("tcp4", ":0") })
	addr := &net.TCPAddr{IP: to.Addr.AsSlice(), Port: listener.Addr().(*net.TCPAddr).Port}
	client = at(t, from, func() (net.Conn, error) { return net.Dial("tcp4", addr.String()) })
	return client, at(t, to, listener.Accept)
}

func set(t *testing.T, faulty map[Path]Condition) {
	t.Helper()
	if err := shared.Set(faulty); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = shared.Set(nil) })
}

// carries reports whether a datagram gets through. Sending it must succeed either way.
func carries(t *testing.T, from, to *Host, patience time.Duration) bool {
	t.Helper()
	receiver := udpAt(t, to)
	if _, err := udpAt(t, from).WriteTo([]byte("hello"), receiver.LocalAddr()); err != nil {
		t.Fatalf("%v was told of the fault: %v", from.Addr, err)
	}
	_ = receiver.SetReadDeadline(time.Now().Add(patience))
	_, err := receiver.Read(make([]byte, 16))
	return err == nil
}

const brief, ample = 100 * time.Millisecond, 10 * time.Second

func TestACutLosesOnlyItsOwnPaths(t *testing.T) {
	cut := map[Path]Condition{{a, b}: {Lost: true}, {shared.Clients, c}: {Lost: true}}
	for _, faulty := range []map[Path]Condition{cut, nil} {
		set(t, faulty)
		for _, from := range shared.hosts {
			for _, to := range shared.hosts {
				want, patience := true, ample
				if faulty[Path{from, to}].Lost {
					want, patience = false, brief
				}
				if got := carries(t, from, to, patience); got != want {
					t.Errorf("with %d paths cut, %v to %v carries: %v", len(faulty), from.Addr, to.Addr, got)
				}
			}
		}
	}
}

func TestASpareAddressSharesTheFateOfTheClients(t *testing.T) {
	spare := &Host{Addr: shared.Spare.Addr().Next(), stack: shared.Clients.stack}
	set(t, map[Path]Condition{{a, shared.Clients}: {Lost: true}, {shared.Clients, b}: {Lost: true}})
	if carries(t, a, spare, brief) || carries(t, spare, b, brief) {
		t.Error("a datagram crossed a cut")
	}
	if !carries(t, spare, a, ample) || !carries(t, b, spare, ample) {
		t.Error("a healthy path lost a datagram")
	}
}

func TestNoResetCrossesACut(t *testing.T) {
	client, server := connect(t, a, b)
	set(t, map[Path]Condition{{a, b}: {Lost: true}, {b, a}: {Lost: true}})
	_ = server.(*net.TCPConn).SetLinger(0)
	server.Close()
	if _, err := client.Write([]byte("anyone?")); err != nil {
		t.Fatal(err)
	}
	_ = client.SetReadDeadline(time.Now().Add(3 * brief))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the peer heard %v, want silence", err)
	}

	set(t, nil)
	_ = client.SetReadDeadline(time.Now().Add(ample))
	if _, err := client.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("after healing the peer heard %v, want a reset", err)
	}
}

func wire(settings scenario.Link) *Wire { return NewWire(link.New(settings, 1, time.Now()).Up) }

func TestADegradedPathCrossesEachOfItsWires(t *testing.T) {
	const sent, delay = 200, 50 * time.Millisecond
	wires := []*Wire{wire(scenario.Link{Loss: 0.25, Delay: delay}), wire(scenario.Link{Delay: delay})}
	set(t, map[Path]Condition{{a, b}: {Wires: wires}})
	sender, receiver := udpAt(t, a), udpAt(t, b)
	twin, start := link.New(scenario.Link{Loss: 0.25}, 1, time.Now()).Up, time.Now()
	var want []byte
	for i := range byte(sent) {
		_, _ = sender.WriteTo([]byte{i}, receiver.LocalAddr())
		if _, copies := twin.Pass(start, 1); copies > 0 {
			want = append(want, i)
		}
	}
	_ = receiver.SetReadDeadline(time.Now().Add(ample))
	for _, number := range want {
		got := make([]byte, 1)
		if _, err := receiver.Read(got); err != nil || got[0] != number || time.Since(start) < 2*delay {
			t.Fatalf("got packet %d after %v (%v), want %d after %v or more", got[0], time.Since(start), err, number, 2*delay)
		}
	}
	if len(want) == sent {
		t.Error("nothing was lost")
	}
}

func TestAConnectionSurvivesBeingDegradedAndHealed(t *testing.T) {
	client, server := connect(t, a, b)
	bad := scenario.Link{Loss: 0.01, Delay: time.Millisecond}
	degraded := map[Path]Condition{{a, b}: {Wires: []*Wire{wire(bad)}}, {b, a}: {Wires: []*Wire{wire(bad)}}}
	for _, faulty := range []map[Path]Condition{nil, degraded, nil} {
		set(t, faulty)
		data := make([]byte, 1<<20)
		go client.Write(make([]byte, len(data))) //nolint:errcheck // the reader would miss it
		_ = server.SetReadDeadline(time.Now().Add(3 * ample))
		if _, err := io.ReadFull(server, data); err != nil {
			t.Fatalf("with %d paths degraded: %v", len(faulty), err)
		}
	}
}

// BenchmarkDatagram compares what a relay pays to send a packet here and on loopback.
func BenchmarkDatagram(bench *testing.B) {
	onLoopback := func() *net.UDPConn {
		return at(bench, a, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice()}) })
	}
	send := func(sender, receiver *net.UDPConn) func(*testing.B) {
		return func(bench *testing.B) {
			packet, to := make([]byte, 1000), receiver.LocalAddr().(*net.UDPAddr).AddrPort()
			for bench.Loop() {
				_, _ = sender.WriteToUDPAddrPort(packet, to)
				_, _ = receiver.Read(packet)
			}
		}
	}
	bench.Run("loopback", send(onLoopback(), onLoopback()))
	bench.Run("segment", send(udpAt(bench, a), udpAt(bench, shared.Clients)))
	_ = shared.Set(map[Path]Condition{{a, b}: {Lost: true}, {shared.Clients, b}: {Lost: true}})
	bench.Run("segment with a dead node", send(udpAt(bench, a), udpAt(bench, shared.Clients)))
}

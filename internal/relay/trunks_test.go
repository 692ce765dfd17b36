package relay

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

func TestAPipeGivesBackTheBatchThatWasWrittenLast(t *testing.T) {
	p := &trunkPipe{full: make(chan []byte, 1)}
	first, last := make([]byte, 1), make([]byte, batchSize)
	p.keep(first)
	p.keep(last)
	p.keep(make([]byte, maxSpareBatch+1))
	if b := p.send(nil); len(b) != 0 || cap(b) != batchSize {
		t.Errorf("the next batch has %d bytes of %d", len(b), cap(b))
	}
}

// In a takeover the trunks wait for busy mixers. A loop that left its core to their writers then would leave it idle.
func TestAWriterWhoseSocketIsFullNeedsNoCPU(t *testing.T) {
	listener, err := connlimit.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	subscriber, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer subscriber.Close()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	p := &trunkPipe{conn: tls.Server(conn, nil)}
	p.bytes.Store(1)
	p.writeBegan.Store(new(time.Now().Add(time.Hour))) // So the write never counts as old.
	if !p.needsCPU() {
		t.Error("a writer with a batch and an empty socket is thought to wait for its subscriber")
	}
	go func() { _, _ = conn.Write(make([]byte, 64<<20)) }() // It ends when conn is closed.
	for deadline := time.Now().Add(time.Minute); p.needsCPU(); time.Sleep(ms) {
		if time.Now().After(deadline) {
			t.Fatal("a writer whose socket is full is thought to lack only CPU")
		}
	}
}

package trunk

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// A mortalConn fails its writes as a socket does whose peer has died. What that peer had sent can still be read.
type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (c mortalConn) Write(b []byte) (int, error) {
	if c.dead.Load() {
		return 0, fmt.Errorf("write: %w", syscall.EPIPE)
	}
	return c.Conn.Write(b)
}

type mortalDialer struct {
	dialer
	dead atomic.Bool
}

func (d *mortalDialer) Dial(ctx context.Context, addr, protocol string) (net.Conn, error) {
	conn, err := d.dialer.Dial(ctx, addr, protocol)
	return mortalConn{conn, &d.dead}, err
}

// A standby closes its backup subscription when the first listener comes, and any subscription when control replaces the primary.
func TestAReaderThatIsBehindGetsADeadRelaysLastPackets(t *testing.T) {
	for _, scope := range []Scope{Backup, Peer} {
		for _, writesFail := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				relay := &mortalDialer{dialer: make(dialer)}
				client := Connect(t.Context(), relay, "relay")
				defer time.Sleep(time.Second)
				defer client.Close()
				var got atomic.Int32
				sub := client.Subscribe("room", scope, second, Wants{}, func(Run) {
					time.Sleep(400 * time.Millisecond)
					got.Add(1)
				})
				far := <-relay.dialer
				go io.Copy(io.Discard, far) //nolint:errcheck // It ends with the pipe.

				const batches = 3
				batch := Message{Kind: Packets, ID: 1, Run: Run{Records: (&Packet{Payload: []byte("last words")}).Append(nil)}}.Append(nil)
				go func() { // A write that waits for the reader stands for a batch in the reader's socket.
					defer far.Close()
					for range batches {
						_, _ = far.Write(batch) // The count below shows a failure.
					}
				}()
				relay.dead.Store(writesFail)
				time.Sleep(300 * time.Millisecond)
				sub.Close()
				if time.Sleep(connlimit.WriteTimeout + time.Second); got.Load() != batches {
					t.Errorf("scope %d, with writes that fail (%v): %d of %d batches were delivered", scope, writesFail, got.Load(), batches)
				}
			})
		}
	}
}

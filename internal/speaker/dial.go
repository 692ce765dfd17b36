package speaker

import (
	"context"
	"net"
	"sync"
	"time"
)

// slowDial is the time from which a dial shows that control is in another region.
const slowDial = 150 * time.Millisecond

// An eagerDialer opens a speaker's second connection to control as soon as the first is up, if that was slow.
// The first carries signaling, and the offer that follows would otherwise wait a round trip for its own.
type eagerDialer struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	once    sync.Once
	mu      sync.Mutex
	address string
	spare   chan net.Conn // yields nil if the dial has failed
}

func (d *eagerDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if conn := d.takeSpare(address); conn != nil {
		return conn, nil
	}
	began := time.Now()
	conn, err := d.dial(ctx, network, address)
	if err == nil && time.Since(began) > slowDial {
		d.once.Do(func() { d.dialSpare(context.WithoutCancel(ctx), network, address) })
	}
	return conn, err
}

func (d *eagerDialer) dialSpare(ctx context.Context, network, address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	spare := make(chan net.Conn, 1)
	d.address, d.spare = address, spare
	go func() {
		ctx, cancel := context.WithTimeout(ctx, joinSpread)
		defer cancel()
		conn, _ := d.dial(ctx, network, address) // The offer then dials for itself.
		spare <- conn
		<-ctx.Done()
		if unused := d.takeSpare(address); unused != nil {
			unused.Close()
		}
	}()
}

func (d *eagerDialer) takeSpare(address string) net.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if address != d.address {
		return nil
	}
	d.address = ""
	return <-d.spare
}

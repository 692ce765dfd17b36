package lab

import (
	"context"
	"fmt"
	"net"
	"time"
)

// meet connects the shards of a run, so that they can tell each other of rooms whose audience they share. Shard 0
// listens at the hub and gets a line to each of the others, which get one to it.
func (s Shard) meet(ctx context.Context) ([]*line, error) {
	if s.Hub == "" {
		return nil, nil
	}
	ctx, cancel := context.WithDeadline(ctx, s.Start)
	defer cancel()
	if s.Shard.Index == 0 {
		return gather(ctx, s.Hub, s.Shard.Of-1)
	}
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", s.Hub)
		if err == nil {
			return []*line{newLine(conn, conn)}, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("shard 0 was not at the hub when the ramp began: %w", err)
		case <-time.After(time.Second / 4):
		}
	}
}

func gather(ctx context.Context, addr string, others int) (lines []*line, _ error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("shard 0 must listen at the hub: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for len(lines) < others {
		conn, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("%d of the other %d shards were at the hub when the ramp began: %w", len(lines), others, err)
		}
		lines = append(lines, newLine(conn, conn))
	}
	return lines, nil
}

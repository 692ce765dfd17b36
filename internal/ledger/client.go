package ledger

import (
	"context"
	"crypto/tls"
)

// Client is a [Ledger] in etcd.
type Client struct{}

// Dial returns a client of the etcd members at endpoints, each a host and port,
// without waiting for any of them. With a nil config it speaks in the clear.
func Dial(endpoints []string, config *tls.Config) (*Client, error) { panic("unbuilt") }

// Do implements [KV].
func (c *Client) Do(ctx context.Context, t Txn) (Result, error) { panic("unbuilt") }

// Watch implements [Watcher].
func (c *Client) Watch(ctx context.Context, prefix string, apply func(Update)) { panic("unbuilt") }

// Leader returns the endpoint of the member that was last known to lead, or "".
func (c *Client) Leader() string { panic("unbuilt") }

// Close ends the client's calls and connections.
func (c *Client) Close() { panic("unbuilt") }

# What does HTTP/2 cost an edge?

**The rule.** An edge serves HTTP/2 with [its own connection loop](../internal/sys/h2/conn.go), on x/net's frames and HPACK decoder, and
[joins TLS records](../internal/sys/cork/cork.go) into one write, for HTTP/1.1 too. Control nodes keep net/http's server.

## The problem

Browsers choose HTTP/2 over TLS, and Apple's players need it. [The lane](edge-lane.md) helps only HTTP/1.1. net/http's server passes each frame
of 16 KB from the handler to the connection's goroutine and on to a writer, and crypto/tls makes a system call for each record.

There was a second problem, which we found when the watch page had to survive a link that falls from 5 to 0.7 Mbit/s. A player gives up the part that it is loading,
and asks for a smaller one. On HTTP/1.1 that closes the connection. On HTTP/2 the whole part is already in the kernel's buffer, and must be sent first:
190 KB, or 2.2 s at the new rate (calculated), which is more than the player has.

## The options

| option | outcome |
|---|---|
| net/http's server over joined records, flushed by a timer | A tenth less, in an earlier trial. The hand-offs remain. |
| x/net's server | The same code as net/http's. |
| fasthttp's HTTP/2, or nghttp2 | Not built. One would be a second server with an adapter for every route, and the other needs cgo. |
| TLS in the kernel | Not built. crypto/tls does not give up its keys, and without a card that encrypts it saves only a copy. |
| **our own loop on x/net's `Framer`** | About 650 lines. It takes any `http.Handler`, so pages and downloads need no second path. |

Each handler takes the connection's turn, and writes its own frames. So there is no queue to bound: an unread response blocks its handler, and
an unread acknowledgement blocks the reader. A stream counts until its handler returns, so a flood of resets starts no more handlers. A test compares its answers
with net/http's, and a fuzz target checks that its frames are well formed and that all ends with the client.

For the falling link, the socket has `TCP_NOTSENT_LOWAT`, and a client that has made a write wait gets one frame at a time.
Such a client costs more for each byte than the figures below, which are of clients that never make us wait.

## The figures

`scripts/edge-bench`: one core, 200 connections, TLS 1.3, an MTU of 1,500, on an EPYC whose other cores were busy. Cores for each Gbit/s, in three runs, alternately.
nginx 1.22 ran with its default buffers and with 256 KB, and the row has the better.

| | the edge | nginx | ratio of the medians | target |
|---|---|---|---|---|
| HTTP/2, 100 KB | 0.106, 0.119, 0.118 | 0.125, 0.142, 0.146 | 0.83 | 1 |
| HTTP/2, 28 KB | 0.271, 0.213, 0.279 | 0.183, 0.194, 0.244 | **1.40** | 1 |
| HTTP/1.1, 100 KB | 0.074, 0.084, 0.087 | 0.156, 0.155, 0.129 | **0.54** | 0.5 |
| HTTP/1.1, 28 KB | 0.150, 0.157, 0.121 | 0.182, 0.164, 0.154 | **0.92** | 0.5 |

| the same four ratios | HTTP/2, 100 KB | 28 KB | HTTP/1.1, 100 KB | 28 KB |
|---|---|---|---|---|
| before, at `bb0b5e4`; one run | 2.44 | 2.99 | 0.89 | 0.95 |
| batches of 68 KB; one run | 1.05 | 1.41 | 0.61 | 0.66 |
| batches of 196 KB, as above | 0.83 | 1.40 | 0.54 | 0.92 |
| the final code, which bounds the batches and sets the unsent bytes by the client; three runs | 0.88 | 1.36 | 0.58 | 0.89 |

HTTP/1.1 has only the joined records, so its columns are what those gain alone.

**What is left.** For 100 KB on HTTP/2, system calls are 38% and AES-GCM 24%. For 28 KB they are 33% and 12%, and the rest is the cost of a request in Go:
HPACK 7%, allocation 7%, growing a new goroutine's stack 4%, and routing 2%. No one of those is worth a second path beside `http.Handler`.

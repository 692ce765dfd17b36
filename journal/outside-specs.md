# Where Kiteline disagreed with what it relies on

**The problem.** The tests cannot run OBS, Safari, a CDN or a cloud's object store. So commit 3298f5c was read against their documents and source, and 26 mismatches were listed.
Nothing was run for that list. This is each one's state, from reading today's code again. The first eleven could lose data or answer wrongly.

| | the mismatch | now |
|---|---|---|
| 1 | The relay's ICE checks had a tie-breaker of 0, which OBS's libjuice refuses. | Fixed: it is 1 (`rtc.NewChecker`). |
| 2 | FFmpeg's WHIP muxer answers no checks after its handshake, so a standing queue has it mixed late. | [A limit](../docs/limits.md), which names FFmpeg. |
| 3 | OBS reconnects only after a close, and the relay sent none. Nor does it post again after a relay's death. | The relay sends close_notify. The death stays [documented](../docs/guides/speakers.md): only the encoder can post. |
| 4 | OBS's defaults have rare keyframes, and B-frames on Apple's encoder. | B-frames are decoded (`avc.Ingress`), and the settings are documented. |
| 5 | Fastly keeps an answer with no `max-age` for an hour. | Fixed: every answer has one (`edge/caching.go`). |
| 6 | CloudFront's stock policy drops the query, and keeps errors for 10 s. | [A policy is documented](../docs/operations/deploying.md#proxies-and-cdns), and has not been run. |
| 7 | With GRO, the filter that sheds video also dropped audio of the same batch. | Fixed: a relay's socket has no GRO. |
| 8 | etcd 3.4.23 can lose a watcher's events, and so a kick. | Fixed: nodes refuse such versions (`ledger/version.go`). |
| 9 | Erasing on S3 listed every pack, on every store, at 64 MiB/s. | Fixed: summaries spare the lists, stores share the work, and `--erase-rate` is 768 MiB/s there. |
| 10 | GCS's soft delete keeps deleted recordings for a week. | Documented. |
| 11 | A retried webhook could have a new id. | [Fixed](webhook-ids.md). |
| 12 | Media3 gives up after 3.5 target durations with no new part. | The target is 2 s, so that is 7 s. A longer outage still needs the application to retry. |
| 13 | Shaka kept a start offset from the end as its delay for good. | Fixed: in a pause the offset counts from the beginning. |
| 14 | Apple requires AAC, gzip, two tags, variants and I-frame playlists. | Fixed for real rooms. Neither Safari nor Apple's validator has been run. |
| 15 | Signed URLs, which the manual advised, break on a blocking reload. | Replaced by [tokens in the path](private-rooms.md). The manual now warns of them. |
| 16 | GCS and R2 allow one write a second to a name. | Fixed: names rotate, and `bucket/throttle.go` spaces the writes. |
| 17 | S3's SlowDown got no backoff. | Fixed there too, with jitter. |
| 18 | A download read one part at a time, and S3's latency takes most of the feed's margin. | Downloads read eight parts ahead. **Open:** the margin is measured only against Ceph on the same machine. |
| 19 | S3's cost was not documented. | Now [it is](../docs/operations/deploying.md#how-many-machines). |
| 20 | A failed refresh of credentials sent unsigned requests. | Fixed (`bucket/credentials.go`). |
| 21 | FFmpeg 8 and 9 were not loaded, and move `pict_type`. | Fixed: they load, and that field is not used. |
| 22 | A relay offered one address, the same as the mesh's. | Fixed: [`--public-addr`](kubernetes.md) takes a list. |
| 23 | OBS ignores `turns:`, and needs four simulcast layers. | Four are taken. The manual and the flag's help name `turn:`. |
| 24 | etcd 3.6.0 to 3.6.11 give their status only to root, and a bare retention means hours. | The first is refused with a reason, and the second documented. |
| 25 | `wmem_max` silently capped the relay's send buffer. | Fixed: both buffers are forced where that is allowed, and a relay warns if either is under 4 MiB. |
| 26 | Webhooks had 5 s, and ignored 410, 429 and `Retry-After`. | Fixed: 15 s or `--webhook-timeout`, and all three are heeded. |

Items 19, 22 and 25 were the last to be open, with the manual's part of 15 and the flag's part of 23.

**Two choices.** After a 410 the standard has a sender stop, and ours only slows down, since a proxy's mistake looks the same and dropped events cannot be told again.
And no deployment file grants `CAP_NET_ADMIN` for item 25. On the host's network that is far more than two buffers need, so the manual asks for two sysctls.

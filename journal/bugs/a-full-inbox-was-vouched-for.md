# A relay vouched for what its full inbox had dropped

**Found by** a review of the design, by reading. It was not shown on the real programs.

**Cause.** A loop that was 32 MiB behind dropped the other relay's runs, while that link's watermark went on. A far link froze its watermark instead, for good.

**Fix.** The trunk's reader waits for the loop. Nothing is dropped, so neither a frozen watermark nor a new subscription is needed.

**Cost.** The other loops' rooms on that trunk wait too. `kiteline_relay_dropped_peer_runs_total` keeps its name, and counts the waits.

**Test.** `go test ./internal/relay -run FullInbox`.

**Role.** Relay.

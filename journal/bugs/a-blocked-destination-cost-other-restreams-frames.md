# One blocked destination cost a lone edge's other restreams 11 s at a restart

**Found by** an independent test of the fix in [a-restream-took-queued-for-delivered.md](a-restream-took-queued-for-delivered.md), which caused it.

**How it showed.** A cell's only edge had two restreams, and one destination's socket was full. The edge exited 10.2 s after a SIGTERM. Its next process skipped 11.0 s of the healthy restream.

**Cause.** The limit of 7 s covered only the wait after the last write. A blocked write waited for its own 10 s. The healthy restream had been handed over in the first second, to nobody, and was then too far behind.

**Fix.** One limit of 7.5 s runs from the signal, and ends a connection whatever it waits for. The old 7 s began at a segment's end, half a second later on average.

**Not chosen.** Healthy senders could go on until the slow ones are done. But a sender knows that it is slow only after it has closed its half, when the others have too.

**Cost.** A destination that is still behind after 7.5 s loses what its socket holds and the rest of that segment, and so does one whose feed stands still for as long. They had up to 15 s. After the whole wait, a lone edge has about 2 s to start again. The systemd unit waits 1 s.

**Test.** `TestABlockedDestinationCostsTheOthersNoFrameWhenTheOnlyEdgeRestarts` in internal/rtmp/restream. Without the fix the stream jumps by 11.067 s.

**Role.** Edge.

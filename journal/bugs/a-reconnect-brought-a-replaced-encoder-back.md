# A later encoder's reconnect put the replaced one back on air

**Found by** an independent test of the clients.

**How it showed.** Encoder B replaced A, at one edge. B's link broke without the edge seeing it, and B connected again. Two seconds later A was on air for good, and B's media was discarded.

**Cause.** A seat had two connections, and a third evicted the oldest. That was A, which the edge keeps connected just so that it does not reconnect and take the seat.

**Fix.** Nothing is evicted. A seat has up to five connections, and a sixth is refused. A broken one times out after 10 s. Only the latest has a codec, so `--max-encoders` counts seats, and one key takes one place.

**Not chosen.** Evicting the one that has been silent for longest would mend this case. But three live encoders would still evict each other in turn, without end.

**Cost.** An encoder whose link breaks five times in 10 s waits for the first to time out. Five live encoders keep a sixth out of that edge, which tells it so. A full edge may read 64 streams that it discards.

**Test.** `TestNoFurtherConnectionMakesAnEdgeHangUpOnAReplacedEncoder` in internal/rtmp/ingest. `TestNoKeyCanFillAnEdge` now expects the refusal, and one place for a key where it allowed two.

**Role.** Edge.

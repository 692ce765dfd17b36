# Beside a dead edge, a pause delays a first picture (open)

**Found by** a review of the fault tests.

**How it showed.** In virtual time, with one edge of two dead, a pause of 1.9 s made first pictures take 2.25 s.

**Cause.** The edge holds a first playlist for longer than a player waits, so the player turns to the dead edge and back.

**Attempt.** Holding no request for over 700 ms mends it, and leaves viewers over 4 s behind in pauses from 1.85 s, with no edge dead. That is worse, and we undid it. Left to try: the same `EXT-X-START` as for [a longer pause](a-pause-leaves-new-viewers-behind.md), which needs no wait.

**Cost.** None.

**Test.** `TestAPauseBesideADeadEdgeDelaysNoFirstPicture`, expected to fail.

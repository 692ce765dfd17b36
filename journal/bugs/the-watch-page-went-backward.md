# The watch page went backward after an outage

**Found by** a tester of the clients.

**How it showed.** After every edge had failed for a moment, with the feed standing still, the page played the last 2 s again. If the show had ended meanwhile, it played the last 12 s.

**Cause.** At a fatal error the page made a new player, which starts a hold-back before the playlist's end.

**Fix.** The page keeps its player and its buffer, and loads on from where it is.

**Cost.** None.

**Test.** e2e `TestTheWatchPageDoesNotGoBackwardAfterAnOutageOfControl`, `TestTheWatchPageDoesNotGoBackwardWhenItsEdgeRestarts` and `TestTheWatchPageDoesNotReplayAShowThatEndedWhileItsEdgeWasDown`.

A second tester of the feed found that the first form of this fix left a live show's replay black if it was opened in an outage. `TestALiveShowsReplayThatIsOpenedInAnOutageStarts` covers that.
`TestTheWatchPageOutlivesItsEdgesOnAMachineWithNoNetwork` waited for the `playing` of a new player, which a page that keeps its buffer need not fire. It now demands that the replay
plays past what it had buffered, and is never before where it was.

**Role.** Clients.

# Another relay's copy settled speech that only the original could prove

**Found by** an independent test of the host's powers.

**How it showed.** Both relays were cut from control, mixers and stores for 45 s. A guest was muted at 5 s and unmuted at 10 s.
In each of eight rooms, 184 to 263 of the 700 audio frames from 13 s on were in neither feed nor track.

**Cause.** After [a missed return](a-relay-missed-a-return.md), only a packet's slack shows that it was on air, and another relay's copy has none.
A mixer that catches up gets both. If the copy came first it was refused, and the original was dropped as its duplicate.

**Fix.** An original gives its slack to a copy that is still open. A copy that was refused only for want of a slack is marked `unproven`:
the original replaces it, and it is not remembered as settled once it is forgotten. What counts as proof is unchanged.
The same run then lost at most one frame in a room, at the instant of the heal, and the listener had not played that one either.

| weighed | why not |
|---|---|
| Hold the copy open until the original comes | It may never come, and the offset would stand for good. |
| Send the slack with the copies | The mixer widens a slack by the clock of the relay that it reads, which would be the wrong one. |

**Cost.** A refused packet with no slack is judged up to three times, and each duplicate costs one more comparison. This was not measured.
If the original never comes, the copy is still not saved.

**Test.** `go test ./internal/mixer/leftover -run ACopyThatComesFirst`

**Role.** Mixer.

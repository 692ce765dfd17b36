# Late backstage sound reached a new moderator

**Found by** the audit's drill `regions-shows`.

**How it showed.** A guest was promoted during a cut of a far relay, of 0.57 s. They then heard backstage sound from up to 0.32 s before the promotion was asked for.

**Cause.** A relay decided who may hear a packet when it arrived. Only video was also held to the time at which its listener was let in.

**Fix.** Backstage audio that was captured before that time is not forwarded to that listener.

**Test.** `TestANewModeratorGetsNothingOfBackstageThatACutHasDelayed`.

# A round trip between two visits to the standby let a mute out

**Found by** an independent test of the core.

**How it showed.** A guest's link stalled for 1 to 2 s, which took them to a standby that they had used in an earlier stall. It drained slowly across an unmute. In 2 to 4 rooms of 28, up to 1 s from before that was heard and saved.

**Cause.** Frames with a steady delay are paired with the round trips between them. If both visits met about the same queue, they passed for one steady run, and a quick round trip from the idle time between them dated it.

**Wrong guess.** That the second visit was taken for a pause, which forgot good bounds. A trace showed that the first had left none.

**Fix.** A frame that ends a silence of over 0.5 s on a connection with audio is paired only with later round trips.

**Cost.** One comparison for each frame.

**Test.** `TestARoundTripBetweenTwoVisitsSaysNothingOfTheQueueThatBothMet`.

**Role.** Relay.

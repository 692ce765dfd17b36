# Two clocks that are wrong alike run a speaker backward (open)

**Found by** [an audit of the aligner](../audit.md), which left this of its row 14: sound ran backward if the sender's clock stepped back at a move, and the speaker returned within 500 ms.

**How it shows.** That alone no longer does it, since the cursors also compare the two streams' runs. We played 30,000 trips in virtual time, with steps from -400 to 200 ms and stays of 60 to 660 ms.
In a third of them the relays' dates were right, and nothing ran backward. In the others the second relay's dates were off by the step or half of it, up to 290 ms, and 337 ran backward.

| the relay was early by | trips that ran backward | of those, with a stay of 300 ms or more |
|---|---|---|
| 70 to 150 ms | 29 | 0 |
| 150 to 250 ms | 84 | 0 |
| 250 to 290 ms | 224 | 111 |

**Cause.** The order of two streams has two witnesses, the sender's clock and the relays'. Suppose that a speaker sends for 85 ms to one relay and then for 106 ms to the other, where both clocks are 266 ms behind.
Every packet then has the dates that it would have if they had sent to the second relay first, with all clocks right. No rule can get both orders right from those.

**Fix.** None was built. Where the two runs overlap by the sender's clock, the step shows, and the mixer could leave out the next 300 ms. That would not cover the case above, and might cost a client that repeats packets at an ordinary move.

**Test.** `TestAClockThatStepsBackBeforeAQuickReturnRunsNothingBackward`, and `TestASenderAndARelayWhoseClocksAreBothBehindRunNothingBackward`, which is expected to fail.

**Role.** Mixer.

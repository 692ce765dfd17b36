# A very slow ledger made a room cut its whole backlog again

**Found by** the simulation's overloads.

**How it showed.** With transactions taking seconds, a feed stayed over 10 s behind after the overload, or its recording skipped.

**Cause.** A part that was composed just before a kick was refused only when the ledger answered its commit or a seat check. All the parts that had gathered behind it went with it, although they lacked the speaker already.

**Fix.** The publisher is told the seats as soon as the mixer hears of them, and goes back at once to the first part that they refuse. Exits' positions, the spool and the rule that a feed skips nothing that it holds
did the rest. In 3,000 overloads no recording now skips for a slow ledger. Four feeds were not yet live after 10 s, each because its mixer had been starved, and that stays a known issue.

**Cost.** None that we know of.

**Test.** `TestAKickThatTheMixerHearsOfDoesNotWaitForASlowCommit` in the publisher, and seed 150 of the simulation's overloads at the time.

**Role.** Mixer.

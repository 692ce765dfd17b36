# A cell that was paused whole catches up late

**Found by** `scenarios/extra/cells-lost.yaml`, on 5 cores.

**How it shows.** A cell is paused for 15 s. Ten seconds after it resumes, when the lab's excuse ends, the viewers of one of its rooms still see no speaker move, for 526 to 753 ms more.
That was in three valid runs of three. The other cells' rooms, all openings and all recordings kept their promises.

**Cause.** Not found, and not fixed. `d710ae1c` passed in one run. With only the pause, on 4 cores, it showed the same breach, and so did `98ed85b7`, the commit before the new polls. Both of those runs were invalid.
So it is probably older than that change, and depends on spare CPU.

**Test.** `bin/kitelab run scenarios/extra/cells-lost.yaml`.

**Role.** Mixer.

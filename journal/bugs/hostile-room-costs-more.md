# A hostile room could cost a relay 24 times its price

**Found by** the project's own benchmark.

**How it showed.** Nine speakers who sent 500 audio packets a second, of ever new sizes, took 0.12 to 0.15 cores.

**Cause.** Audio shared the limit of all media, and each odd size is a system call of its own for every listener.

**Attempt.** A speaker's audio is held to 125 frames a second. The worst input now takes 0.05 cores, which is still ten times the price. To go lower, the limits would have to be so near the standard profile that real cameras meet them, or admission would have to count what rooms use. It stays a known issue.

**Cost.** Opus frames of under 10 ms are no longer carried.

**Test.** `TestAFloodOfAudioIsNotPassedOn` in internal/relay; `TestAHostileRoomCostsAboutItsPrice` is expected to fail.

# Admission underpriced stock clients, and counted neither steal nor restreams

**Found by** an independent reading of the journal and the manual.

**How it showed.** By arithmetic, and in unit tests. No run was made.

| what | cause | fix | cost |
|---|---|---|---|
| After a death, a flood of stock clients could fill the relays to 65%, where they are late once a quarter is taken. | Their surcharge was booked as a quarter. [A full core](../admission.md#stock-clients) shows a half, and the gauge corrects a price only from 40% busy, which two relays do not reach before the death. | One surcharge, of a half, for admission, the gauge and the room's allowance. | By the benchmark alone, a sixth fewer synthetic rooms of stock clients: 339 of `stock.yaml`'s 400 on cores of 178. Real rooms have their own price. |
| A host that stole for minutes admitted as much as a quiet one. | The gauge goes by CPU time, which leaves steal out. We had [judged steal too brief to count](../admission-by-measured-speed.md), but some hosts have lost 40% for a whole run. | The speed for new rooms falls with the steal of the last half minute, beyond 10%. Guests are not affected. | A third fewer rooms at 40% of steal. |
| An edge's link could be full of restreams, and look empty. | Its heartbeat counted only viewers' bytes. | It counts both. | One atomic addition for each frame of a restream. |

**What is left.** A host that slows after its rooms are in [still sheds video](a-full-cell-left-too-little-slack.md), and so may a flood that a lucky benchmark let in. A link whose speed the system does not report has no limit until `--link-mbps` gives one.
We did not make the gauge ignore a ramp's handshakes, which a review had proposed to steady the count of rooms. A flood on a slow host would then never be corrected, and a refusal is the safer error.

**Test.** `TestWhatLimitsAdmission`, `TestLastingStealLowersTheSpeedForNewRoomsAlone`, `TestAllThatIsSentIsCounted` in internal/rtmp/restream and `TestAnEdgeReportsItsRestreamsWithItsViewers`.

**Role.** Control.

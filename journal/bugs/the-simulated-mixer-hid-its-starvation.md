# The simulated mixer hid its starvation

**Found by** the simulation, at seed 88 of `overloads`, after an extra read in `ledger.Register` shifted every seed's schedule.

**How it showed.** A feed was still 3 s behind, 10 s after all faults had healed. Its mixer had run at 6% of its speed for 13 s, was never marked degraded, and was even given an evacuated room.

**Cause.** A mixer reports two kinds of lateness: how long a punctual room's part has waited, and the deficit of rooms that are cut more slowly than real time. Only the second speaks of rooms that are
catching up. The simulation's mixer had only the first, so with none but such rooms it reported that all was well. The real mixer has both.

The first guess was that rooms catch up too slowly. They did so as fast as a half-loaded mixer can, by a second each second.

**Fix.** The simulation's mixer runs the real `Pace` and `Majority`. No seed, fault, limit or check changed.

**Cost.** None in the product.

**Test.** `TestSeeds/overloads`.

**Role.** Tests.

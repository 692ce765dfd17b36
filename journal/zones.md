# A cell survives the loss of a zone

**The rule.** A pack is acknowledged, and a change witnessed, by two stores in different zones, wherever two zones outlive the loss of any one store.
A cold start or a recovery does without a whole zone only if every other store has noted an audit under the present zones.

## The problem

A pack's three homes were in different zones, but a write counted any two stores. With a zone silent, down or full, the first three in line
included two of one zone, and those often answered first. In a package test, 16 of 21 such cases acknowledged a pack that was in one zone.
The witnesses were the first four stores by name, and any two would do.

In the other direction, a cold start waited for all stores but one. So once a zone with two stores was lost, the next cold start never ended by itself,
and a recovery needed `--force`.

## Which cells demand two zones

| the stores are in | options | chosen |
|---|---|---|
| three zones or more | | two zones |
| two zones, several in each | Any two stores, as before: a cell goes on in one zone, and may lose announced parts with the other. Or two zones: feeds hold while either is down. | two zones |
| two zones, one with a single store | Two zones would make that store's death an outage, and one store's fault must cost nothing. | any two, and `kiteline status` warns |
| one zone, or none | | any two, as before |

We did not build "two zones while both are up". A cell cannot know that the other zone is down, and [the same idea for two stores](two-stores.md) lost announced parts.
The cell of two even zones is the one whose behaviour changes, so the changelog has its upgrade step.

A store with no `--zone` is a zone of its own, as it always was. If it really shares a zone with others, nothing can tell, so the status only names it.

## Getting two zones' answers without a new wire

A mixer sends a pack once, and the first store answers for the first two copies that succeed. With a zone down, the homes are two stores of one zone and one of another.

| option | cost |
|---|---|
| Ask for all three answers | Every write waits for the slowest of three, or abandons its stream and pays a handshake. |
| Pass the pack to one store of each zone | Only two copies for the first 30 s, and any slow disk costs a hedge. |
| **The store holds back its answer for a second copy in one zone** | Nothing. An older store does not, and the writer then tries another zone itself. |

The writer counts zones whatever it is told, so safety does not rest on that order.

With two zones left, one slow store can hold a pack up: the only home in its zone. The first hedge used to ask that store again, and only the second went to its neighbour.
The first now does. With four stores in two zones and one disk slowed by 2 s, announcements had been up to 0.9 s apart, and 1.2 s once.

## When the shorter wait is safe

Format 8 may have left a pack in one zone. So may this build, from before the stores had their present zones. Three ways to know that this no longer matters:

- **The ledger's format.** It is enough for changes, but not for old packs, and a recovery has no ledger.
- **A key that control writes once all stores report a full audit.** It needs a new report, a new key, and a copy in the superblocks all the same.
- **Each store's own note.** Of the stores outside any one zone, the weightiest for a pack is one of its homes, whichever other stores it took for present.
  So if each of them has finished an audit under the present zones, they have every pack. No store has to agree with another.

We chose the last. The note is the zoning itself, which tells a recovery which stores share a zone. It includes the latest run with which a store joined its zone,
so that a note from before the zones were changed, and changed back, does not count. It is written only once the ledger has format 9. In a new cell it is there about 2 s after the last store has joined.
A cold start uses the same note, although it needs less, so that there is one rule.

## Repair

The rate was a fixed 128 MB/s, which is all of a common cloud disk or of a 1 Gbit/s link. After a zone's loss every remaining store repairs at once.
A store now takes 40% of its disk's spare speed and 15% of its link, and less while its syncs are slow. Those shares are reasoned, and not measured on real disks:
the lab's disks are never the limit.

## What is left

- The audit reads the ledger, and a mixer reads its mirror. A pack that was written under the old zones may be committed just after an audit under the new ones.
  It reaches its homes a round or two later. Losing it takes a change of zones, then two copies in one zone with no third, and then that zone and the ledger, all within those seconds.
- A cold start that lacks a member needs the promise of a majority of the stores. We kept that, since two such majorities must meet even across a change of zones.
  So a zone with half of the stores is still waited for, and the status says so.
- The simulation models the stores itself, and has no zones. The quorums are checked over every layout of up to six stores, and every subset of each, in `internal/ledger`.

## The runs

The whole of `zone.yaml`, on a quiet machine of 32 cores, of which it takes 19. The older build is f54964ee with only the lab's zone faults. All six runs were valid.

| seed | the older build | f0b243a1 | its longest hold | its announcements, at most | its rooms kept |
|---|---|---|---|---|---|
| 8401 | failed `seat_order`; 830 rooms kept | passed | 0.8 s | 2.13 s apart | 996 |
| 8402 | failed `seat_order`, and `absent` once; 875 | passed | 0.8 s | 2.13 s | 996 |
| 8403 | failed `seat_order`; 878 | passed | 1.0 s | 2.13 s | 999 |

No player stalled in any of them. The older build failed because [the zone that was cut off accused the rest](bugs/a-cut-off-zone-accused-the-rest.md). Its breach of `absent` was three quarantined frames at a room's end.
It lost no part, so this scenario does not show the need for quorums by zone: the package tests and `e2e/zones_test.go` do. Those quorums cost the stores no measurable CPU: 1.26 to 1.28 cores, against 1.23 to 1.25.

Smaller and shorter copies came first:

| rooms, cores, seed | verdict |
|---|---|
| 200, 8, 101 | Invalid: the lab carried 6% of the packets between zones late. It showed that accusation. The lab now carries large packets on a link that only delays. |
| 200, 16, 102 | Passed. |
| 700, 16, 103 | **Failed** `hold`: one viewer stalled for 16 ms, 18 s into the cut, after it had turned to the edge that was cut off. The record did not say why it had left its own edge, and now does. |
| 700, 16, 103, with only a cut that stays, and each turn of a viewer traced | Passed. No viewer left an edge after the failover, so that stall is not explained. |
| 100, 8, 5, with four stores in two zones, of which each in turn is slow, paused, cut from the others or killed | Passed. |

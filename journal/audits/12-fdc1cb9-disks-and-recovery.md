# Run 12, on fdc1cb9

`go run ./audit --runs 'recover,disks,retention,outage-stores-kill,stores' --jobs 1 --seed 4203`, on four cores.

- `stores`: `node remove` was refused 0.3 s after the last copy was made. A store said that it covered an absent one only a pass later, since [the count of missing packs](../bugs/a-refilling-store-said-it-was-whole.md) changed. That is mended (`TestAStoreCoversAnAbsentOneAsSoonAsItHasCopiedItsShare`).

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 76515 cases |  |
| P2 | Nor changed | held | 788223 cases |  |
| P3 | Numbers are contiguous | held | 23027 cases |  |
| P4 | Timestamps run on | held | 10943 cases |  |
| P5 | The replay and the download are whole | held | 16189 cases |  |
| P6 | What was said on air is recorded | held | 33 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 24754 cases |  |
| P9 | A store refills itself | held | 254 cases |  |
| P10 | Acknowledged changes survive | held | 5031 cases |  |
| P11 | An old or empty disk catches up first | held | 5031 cases | another cell's disk |
| P12 | A deletion is for good | held | 452 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 1356 cases |  |
| P14 | Nothing else is deleted | held | 1453 cases |  |
| P15 | An ended room's recording is served | held | 265 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 15133 cases |  |
| P19 | Followers are told the order | held | 12308 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 108499 cases |  |
| P21 | Their earlier words are kept | held | 21 cases |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 5158 cases |  |
| P24 | Refusals have a code, and change nothing | held | 10230 cases |  |
| P25 | A key opens one room | held | 3896 cases |  |
| P26 | An ended room stays ended | held | 461 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 13402 cases |  |
| P29 | The lists tell the truth | held | 3721 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 16500 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 75144 cases |  |
| P39 | No stale playlist, no denial | held | 133574 cases |  |
| P40 | The feed decodes, and is on time | held | 31230 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 761 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 438 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 20344 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 34786 cases |  |
| P65 | Members can be changed | **broken** | `operates` in `stores` | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | held | 9031 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | all |
| P74 | Timeouts do fire | not checked |  | the listing as disconnected |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  | all |
| P78 | Slots run on | not checked |  | all |
| P79 | Offers and WHIP | not checked |  | all |
| P80 | Rooms leave a degraded node | not checked |  | all |
| P81 | Speakers are told of trouble | not checked |  | all |
| P82 | S3 and an outside etcd | not checked |  | all |

| run (seed 4203) | own lag at p99 | what failed |
|---|---|---|
| `recover` | 3ms | no check failed |
| `disks` | 11ms | no check failed |
| `retention` | 3ms | no check failed |
| `outage-stores-kill` | 5ms | no check failed |
| `stores` | 14ms | **operates** 1 of 3: 192.96s: [node remove store-4]: kiteline: error: the packs of store-4 are not safe without it: store-0 has not finished copying its share of them, which starts 30 s after store-4 went down; ask again  |

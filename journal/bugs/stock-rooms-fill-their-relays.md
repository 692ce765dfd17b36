# Admission refuses some of the rooms of `stock.yaml` (open)

**Found by** a run of `stock.yaml`, in which one room of 400 was refused.

**How it shows.** The scenario fails `capacity`, and keeps every other promise. Whether it does depends on the benchmark that the relays draw as they start.

**Cause.** The cell is full. Its 400 rooms are priced as 460 rooms of six, and as 575 with the surcharge of a quarter. After the loss of one relay six cores are left, and 54% of those hold 575 only if a core benchmarks 178.
[The change to 54%](a-full-cell-left-too-little-slack.md) only moved that from 176.

**Attempt.** We looked for a defect that would book too much, and found none.

- *The reserve* is taken once. Each relay has a zone of its own, and standbys are not booked apart from their rooms.
- *A room's excess* counts only beyond 2.1 times the plain price, so the surcharge is not counted again there.
- *Placement* plays no part. The limit is on the cell's sum, and the marked test meets it exactly where the arithmetic does.
- *The price* is too low, if anything. We ran 40 of the scenario's rooms with each kind of client, once. Both relays shared one core, of which a third was taken away so that they would not spend it on a short tick.

| | booked, cores | used |
|---|---|---|
| our own client | 0.25 | 0.31 to 0.34 |
| stock clients | 0.32 | 0.50 to 0.53 |

Both rows include two loops' idle cost, which a full relay would spread. The ratio is 1.6, where [a full core had shown 1.5](../admission.md#stock-clients), and 1.25 is booked. At full size the scenario has used 3.6 cores of the six,
and `squeeze.yaml` failed at 0.68 of each. So a lower surcharge would admit rooms that a death and a starve then degrade, which the brief forbids, and we left it. Only a cheaper relay would admit all 400 on every host.

**Test.** `TestEightCoresOfRelaysAdmitFourHundredRoomsOfStockClients` in internal/control/admission, expected to fail.

**Since then** [the whole surcharge is booked](admission-counted-too-little.md), so all 400 need cores of 214.
The surcharge then proved [too low by far](../what-a-full-relay-costs.md#the-prices-had-the-wrong-shape), and `TestRoomsOfEverySizeFillARelayAlike` replaced the test.

**Role.** Control.

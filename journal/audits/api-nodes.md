# An independent check of the API nodes

The check read the steering of clients, the Go and JavaScript clients' order of nodes, the borrowed presence, and admission's reserve for streams.
It then ran `zone.yaml` at several sizes, in which a third of the API nodes are cut off, and later wiped, together with two members.

**One find, now mended.** A client of 0.7.0 knows no fallback, and keeps a room's `control` for the whole show. While one of two API nodes was down or draining, that list had one URL.
So a rolling restart left such clients with no signaling while the second node restarted. The same held if all API nodes were in one zone. `TestNoListedURLsDependOnOneNodeOrOneZone` failed in all three cases.

**Nothing else broke.** `seat_order`, `absent` and `calm` held in every valid run, at under two signaling requests for each displaced speaker.

**The changed test.** The planner's counts of machines rose from 13, 38 and 95 to 15, 42 and 105, because a large cell now has five members. They are still compared exactly, so the test is as strict.

**Not tried:** a browser through a zone's loss, a real load balancer, and API nodes in a service of several cells.

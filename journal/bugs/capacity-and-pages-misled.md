# Capacity was overstated, and a dead service looked alive

**Capacity.** `rooms_left` took further rooms to be like the live ones, or synthetic in an empty cell. The default room is real, and costs far more. Now each engine and profile has
its count, from the limits that admit it, and `rooms_left` is the default kind's. A new room's cell is chosen by the count of its own kind: by the default's, a cell without codecs would get no synthetic room.
`TestCapacityCountsWhatWouldBeAdmittedOfEachKind` opens rooms until one is refused, and gets exactly the stated number for all four kinds.

**The pages** drew only when news came, so with no news they kept the last. Each now goes by the age of its evidence.

| page | evidence | without it |
|---|---|---|
| status | an answer that is under 4 s overdue | no nodes, capacity or rooms; the time of the last answer, and how many control nodes it reaches |
| watch | the playlist has grown in 3.5 s | WAITING FOR THE FEED, and the delay counts on |
| studio | the relay has answered in 2 s; signaling in 6 s | NOT CONNECTED; a note that the seats may be old |

**Test.** `TestNoPageShowsAnOldStateAsThePresentOne`, `TestNobodyPutsAGuestOnAirAgainstTheirWill`.

**Role.** Control.

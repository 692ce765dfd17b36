# Rooms that named a node raced for one fence, and opened late

**Found by** a trace of `storm.yaml`, whose valid runs missed `capacity` at the ramp's end.

**How it showed.** Openings took just over 1 s. For 2,200 rooms, the control nodes repeated 1,500 to 5,200 requests in a later round. In virtual time, six control nodes opened no more such rooms than one.

**Cause.** An admission that named a relay or a mixer had to have seen every other admission, however empty that node was. So only one control node won in each round, and the others read and wrote again. A round grows longer as the machine fills.

**Fix.** A named node follows the cell's own rule: control nodes admit side by side while all that they could book unseen still fits it. That is up to 92% of the node.

**Runs.** [Three of each build](../runs/storms.md#on-a-busy-host), all invalid on a busy host. Repeats were 5,232, 1,958 and 1,524 before, and 951, 1,271 and 2,150 after. `capacity` held in one run of each.
It then held in two of [three valid runs](../runs/storms.md#the-whole-storm-again). So this removes one cause, and **is not shown to be enough.** Near the top of a node or a cell, control nodes still race.

**Cost.** Each round notes the fill of each relay and mixer.

**Test.** `TestRoomsThatNameTheirNodesOpenSideBySideAndOverfillNone` in internal/control/admission.

**Role.** Control.

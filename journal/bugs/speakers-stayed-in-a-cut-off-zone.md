# Speakers stay for up to 4.5 s in a zone that is cut off

**The rule in force.** A control node that is cut off stops its pings after a second, and its clients resume elsewhere after 2.5 s of silence. This is open.

**How it showed.** The audit's drill `zones` cuts one zone from the other two, while clients still reach all three. In both of its first two runs, on quiet cores, `kept` and `recorded` broke.
The feed lacked a room's speakers for 3.5 to 4.5 s, where the audit excuses 3 s. The feed did not hold, the speakers heard each other throughout, and their tracks have that speech.

**Cause.** The room failed over to its standby 0.8 s after the cut. But the old relay still served its speakers, so they had no reason to move until signaling named the new one. Their streams were at the control node of the same zone.
That node finds itself cut off after `ledger.MaxElection`, and then only falls silent. The client's wait for 2.5 s of silence follows. In the first run the speakers heard of the move 3.5 and 3.7 s after the cut.
A cut of the relay alone, or of the control node alone, does not show this. The drill's earlier faults had also driven most streams to that one node.

**Not tried.** The node could end its streams, or send the comment `:move`. Either must not send a crowd searching in an outage of the whole ledger.

**Also seen.** A guest was unmuted twice in those seconds, which the old relay missed. What the guest then said is only in the quarantine, as [for any relay that misses a return to the air](a-relay-missed-a-return.md).

**To show it.** `go run ./audit --drill zones --duration 75s --seed 903`

**Role.** Control.

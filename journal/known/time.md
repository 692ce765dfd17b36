# Admitted faults of time and capacity

| row | what | outcome | evidence |
|---|---|---|---|
| K4 | Frames saved nowhere under overload at 20,000 rooms | open | `kept` held in [eleven overloaded runs](../bugs/the-lab-did-not-read-late-feeds.md) of up to 2,200 rooms, and in [15 of 16 later ones](../runs/storms.md). The other was invalid, and is not traced. |
| K5 | Speech never announced after 70 s without the ledger | not examined | The lab now reads such a feed to its end. |
| K23 | A late mute through a control node with a bad link | known issue | No new attempt. |
| K27 | Tracks out of step on starved machines | not examined | |
| K57 | A returning member silences a starved one | not examined | |
| K68 | A mixer's death with 2,000 rooms stalls players | fixed on a quiet host, and a known issue on a busy one | [Holds of 2.0 and 2.4 s](../bugs/a-storm-starved-the-last-rooms.md#the-second-attempt). Both runs missed other limits. |
| K69 | Rooms not well after their relays' starvation | not examined | It may share K68's causes. |
| K70 | `hold` broken on a shared disk | not examined | |
| K71 | A working relay evacuated under steal | not examined | |
| K72 | A starved mixer taken for a faulty one | seen again, not fixed | In K68's last collapsed run, live mixers were marked down five times for missing heartbeats, and once blamed for their link. |
| K73 | Both relays in one zone | fixed, but for a room's site | [Rebalancing did it](../bugs/balancing-put-both-relays-in-one-zone.md). |
| K74 | A feed frozen after a cell's pause | not examined | It may share K68's causes. |
| K75 | Longer holds after outages | not examined | It may share K68's causes. |
| K76 | Fewer rooms admitted | not examined | |
| K77 | Stock clients underpriced | not examined | |
| K78 | What admission does not count | not examined | |
| K88 | A failover that needs a cold start | known issue | No new attempt. |
| K89 | A dead control node and a slow disk | known issue | No new attempt. |
| K90 | Starved control nodes hold feeds | known issue | No new attempt. Letting a commit stand for the seat check would save one read, and [the test fails even without that read](../bugs/starved-control-nodes-hold-the-feeds.md). |
| K91 | A feed far behind is slow to be live | known issue | It now has a share of the cutting, but still mixes all that it missed. |
| K92 | A mixer on a narrow link | known issue | No new attempt. |
| K93 | A large failover with no standby | known issue | No new attempt. |
| K94 | A full cell on a slow host | known issue | No new attempt. |
| K95 | Stock rooms refused on eight cores | known issue | No new attempt. |
| K99 | Four keyframe requests in 3 s | known issue | No new attempt. |
| K100 | A second keyframe request waits | known issue | No new attempt. |
| K101 | Speech lost just before a move | known issue | No new attempt. |
| K102 | Leaving a dead region | known issue | No new attempt. |
| K103 | New viewers 4.4 s behind | known issue | No new attempt. |

# What the stricter lab found

These runs had [the clauses on the quarantine](../judging-the-quarantine.md), on six cores of a machine that was busy with other work. They kept their raw records, and each breach of a clause that is never excused was read frame by frame.

## The relay's first queue

| run | breaches that are never excused |
|---|---|
| `small-steady`, `-backstage`, `-stalls` and `-regions` | none |
| `stalls.yaml`, seeds 601 to 607 | 7, 2, 0, 1, 2, 9 and 0 |
| 50 rooms with 48 changes a minute each, and no fault | 5 |
| `tunnels.yaml`, seeds 26 and 27 | 17, and at least 3 |

| what was seen | cause |
|---|---|
| One picture at about one revocation in 100 was saved nowhere. | Its packets had different verdicts, and so lay in two files. The quarantine's reader now joins them. |
| On good links, the quarantine had frames from up to 24 s after a mute. | An ended room falls silent, so a muted speaker moves to the standby. Their first packets there have no bounds, and the end let those out before a round trip had dated them. Fixed. |
| Video was only in the quarantine, for 1.7 s. | The relay was cut off through a whole unmute of video, and took no sure edges from the ledger's dates. Fixed. |
| 3.7 s of a backlog died with a standby, 1.0 to 1.4 s after they came. | The queue waited for 1 to 2 s of silence, though the speaker was already heard at the primary. It now logs a proved backlog sooner. |
| 6 s of a backlog were lost at the room's end. | It was still draining, and so still waited, when the lab killed every node. An earlier run had lost the same length in the same place. |

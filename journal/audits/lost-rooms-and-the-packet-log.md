# An independent check of lost rooms and the packet log

We read the changes that let a relay log a room that it has lost, that give quarantined streams blocks of their own, and that have the other relay hand in what a full relay dropped. We then tried the first two with other inputs.

| tried | result |
|---|---|
| 200 random shows in which either relay loses the room, and the guest goes on using both | Nothing was lost or leaked. |
| A relay lets its room go while packets wait for a verdict, and then restarts | A mixer gets them all from its disk. |
| A speaker stalls at a relay that has fallen silent, with packets in doubt | The relay still sends ICE checks and requests for reports, to a speaker whose media has stopped. We took those away, and `stalls.yaml` then had up to 14 s of speech only in the quarantine, so they stay. |
| A relay lets a room go, or is cut off, while an encoder is muted | All 30 s that waited in the queue went to the quarantine. Only what may follow a missed unmute does now. |
| Ten guests leave while a kicked guest's link is stalled | The stalled connection was the first to be forgotten, and its backlog was lost. One that has caught up now goes first. |

The last two were faults of the queue, and not of the log. The tests are in `internal/relay/lostroom_test.go`.

The rewritten tests of lost rooms keep their demands on what is saved and on leaks. We only read the hand-in of dropped packets, and tried no input of our own on it.

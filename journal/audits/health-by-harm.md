# An independent check of health by harm, and of paced drains

It read 4690648e and beff143e, and tried them in virtual time with `internal/control/controltest`. It ran no real processes.

| tried | result |
|---|---|
| The relay that took the last step's rooms dies | The relief goes on. |
| A slightly late relay's only partner dies | It takes all the rooms within 1.5 s. |
| A slightly late relay is drained | All its rooms leave. |
| A relay that was overloaded is the only target of a drain | It takes all the rooms. |
| A relay sends 25% of its packets late for 2.6 s of every 3 s | **It lost no room in a minute.** Each report under the limit began the 3 s anew. |
| The room clock is set back by 90 s during a relief | **The relief stopped** for as long. |

The first four are in `relief_faults_test.go`.

**The changed tests.** The slow network of the placement tests now also loses datagrams, and three delays in the health tests rose from 20 to 100 ms to 110 to 200.
Both follow from the new rule, by which a short delay alone harms nobody. No time limit was loosened.

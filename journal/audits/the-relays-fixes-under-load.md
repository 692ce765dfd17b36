# The relay's fixes under load

An independent test of 2d71d263 (*new*) against c94db2b7 (*old*).

## The question

Does a slow relay still bury itself in TLS handshakes, as in [a cell at its limits](a-cell-at-its-limits.md)? And do the changes to strays, to the dates of repairs, to shedding and to the sending of seats
lose or leak media under full load? `storm.yaml`, `main.yaml` and `steal.yaml` need 32 cores, so one virtual machine of that size runs them.

# A `Speaker` that had left took a seat, and never connected

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** `join()` on an object of the browser's client that had left, or had been replaced, succeeded. It took the seat, from a newer client too, and sent nothing.

**Cause.** Its signaling, devices and connections are closed for good when it ends, and `join()` did not look at its state.

**Fix.** It throws before it asks for anything. On an object that is seated it does nothing.

**Cost.** None.

**Test.** `TestTheNewerOfTwoClientsWithOneTokenKeepsTheSeat` in `e2e`.

**Role.** Clients.

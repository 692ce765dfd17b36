# Two clients with one token took the connection from each other for ever

**Found by** a tester of the speakers' path, by reading.

**How it showed.** Each offer replaced the other client's connection, and that client offered again. Reconnecting after 1 s of silence would have made that every second or two.

**Cause.** A relay could not tell a client that comes back from one that has been replaced.

**Fix.** An offer names its client, and says for how long that has had the seat. It is refused while a younger client's connection is alive, and our client then ends as `replaced`, leaving the seat taken. So the newest client wins, and an encoder is as new as its last post. At first an offer said only whether its client had been at that relay, and a second tester showed that a sleeping page then won once the relays had changed.

**Cost.** Two optional fields of an offer. A host who starts an encoder needs no seat in the studio, and loses it.

**Test.** `TestTheNewerOfTwoClientsWithOneTokenKeepsTheSeat` and `TestAnOlderClientThatWakesDoesNotTakeTheSeat` in e2e.

**Role.** Control.

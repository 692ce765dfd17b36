# The JavaScript client repeated an old unmute after a sleep

**Found by** a tester of the clients.

**How it showed.** A host's unmute was made, and its answer lost. The device slept for 62 s, in which the guest was muted again. The
client's next try put the guest back on air.

**Cause.** The client bounds a request by tries, and the room forgot its key after a minute.

**Fix.** [A room's answers last as long as the room](a-resumed-node-repeated-an-unmute.md), so the late try gets the first answer.

**Cost.** None of its own.

**Test.** `TestACopyOfARequestChangesNothingHoweverLateItComes`.

**Role.** Clients.

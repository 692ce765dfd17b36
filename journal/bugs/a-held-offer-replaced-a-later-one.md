# An encoder's held request replaced its later one

**Found by** a developer, when `TestAFailedWHIPRequestLeavesALaterSessionAlone` failed in four runs of seventeen.

**How it showed.** An encoder's first post met a hung relay. Its second was answered with 201, and never connected.

**Cause.** The first request was held until the room had failed over, and then offered to the new relay too. If it came there last, it replaced the second's unfinished connection.

**Fix.** A WHIP offer carries the age of its request, and the relay refuses it if the seat has a connection, finished or not, of a client that began later.

**Cost.** Such a request gets 409.

**Test.** That one, and `TestAnOfferThatWasOvertakenLeavesTheLaterOneAlone` in internal/relay.

**Role.** Relay.

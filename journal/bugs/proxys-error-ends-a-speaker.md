# A proxy's error in JSON ended a speaker

**Found by** a tester of the speakers' path, by reading.

**How it showed.** A 502 with a JSON body made the JavaScript client give up its seat's connections for good.

**Cause.** Any JSON error without a code that is known to pass was taken as the cell's final word.

**Fix.** A body without a code and a reason, and any 502 or 504, counts as no answer.

**Cost.** None.

**Test.** `TestAProxysErrorDoesNotEndASpeaker` in e2e.

**Role.** Clients.

# The npm package's room kept its occupants after the end

**Found by** an independent test of the API.

**How it showed.** `ended` was true, and `occupants` and `invited` were as before.

**Cause.** `Room` applied `end` by setting one field. The service also clears the seats, invitations, asks and moderators.

**Fix.** It clears the same.

**Cost.** None.

**Test.** web/test/room.js.

**Role.** Clients.

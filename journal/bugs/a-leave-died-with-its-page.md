# A leave died with its page

**How it showed.** `TestAGuestKeepsTheirNameAndSwitchesAndCanUseANewLink` failed once in eleven runs. Its guest presses "Leave", reads "You have left your seat", and reloads. The seat stayed taken.

**The cause.** A speaker stops its media and says that it has left before the request is answered. A browser cancels a page's requests when the page goes, and a control node drops a request whose client has hung up.

**The fix.** The request of a `leave` has `keepalive`, so the browser finishes it. Other changes do not: a join that outlived its page would take a seat for nobody. That one try is not repeated, so if its node is dead the seat still times out.

**The test.** `TestALeaveFreesTheSeatThoughItsPageIsClosedAtOnce` holds the request in a proxy until the page has been reloaded. Going to another page did not show the fault, and a reload did each time.

**Role.** Clients.

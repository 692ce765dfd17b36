# A follower who was reconnecting missed the room's last events

**Found by** the audit and a tester of the clients.

**How it showed.** A follower who was between two nodes when its room ended got 410, and never the last events. So did one who was kicked
meanwhile, with 403.

**Cause.** A stream was refused for any ended room, and for any guest whom the room no longer knew.

**Fix.** A resume is served if its client has yet to hear of the end, or of their own kick or leave from the queue, and is told up to that.
The seats record who was there at the end, so a guest who was kicked earlier hears nothing new. Once the room is retired, 30 s after its
end, 410 is all that is left to say.

**Cost.** Format 3: one more list in an ended room's seats.

**Test.** `TestAFollowerWhoComesBackTooLateIsToldTheLastEvents`.

**Role.** Control.

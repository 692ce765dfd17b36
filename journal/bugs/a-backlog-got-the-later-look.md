# A backlog was drawn as the room looked later

**Found by** an independent test of the clients.

**How it showed.** A guest shared a wide screen in a portrait room, and stopped while the only mixer was away for 8 s. The recording showed the 5 s before that as a camera: in a small tile, and cropped. If they had left, it also lacked their name.

**Cause.** The seats remembered who had been on air, and whose video. The layout, the featured speaker, the names and the kind of video came from the present seats alone.

**Fix.** A change of any of those leaves the look that it ends in the seats, with its time, until the saved feed has passed that. A part that ends over 300 ms before the change gets that look, so a live feed shows a change as soon as it did.
To put the name and the kind of video into each revocation would have missed a layout, a spotlight, and a switch between screen and camera.

**Cost.** The seats hold up to 16 looks, three of them with a layout. A name or a logo that is taken away now stays in the time before that.

**Test.** `TestABacklogIsDrawnAsTheRoomLookedAtItsTime`.

## Past 16 looks

Any further change showed before its time, in the recording too. Four layouts in one outage were enough.

**Fix.** A look that does not fit is written to the room's annex, in the transaction of its change, and the seats say so. The mixer reads those looks before it takes such seats, and meanwhile goes on by its earlier ones, as it does when its mirror is behind.

| option | why not |
|---|---|
| Let the seats grow | Each change rewrites them, and sends them to every node of the room. |
| Make the change wait, as an unmute does | A host who clicks through four layouts in two seconds would wait, and a leave, which also ends a look, may never wait. |
| Keep every look in the annex | Each ordinary change would cost the mixer a read. |

**Cost.** Only past the bound: one more key for each write, one read by the mixer, and a round of 25 ms before that mixer has the change. A mixer or a control node of format 8 knows only the looks in the seats, so during an upgrade a backlog can still get a later look.

**Test.** `TestABacklogOfManyChangesIsDrawnAsTheRoomLookedAtEachTime` in e2e makes eight layouts while no mixer runs.

**Role.** Mixer.

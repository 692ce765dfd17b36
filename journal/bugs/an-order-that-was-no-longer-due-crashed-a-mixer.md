# An order that was no longer due crashed a mixer

**Found by** [the audit](../audits/README.md), in `single-cameras`.

**How it showed.** A mixer with real rooms that could not hear control exited with a nil dereference in `Draft.borrowFrom`.

**Cause.** A cutter composes nothing if the room has stopped being due since its order. For a real room it still lent CPU to that empty draft.

**Fix.** Only a draft that was cut borrows.

**Test.** `TestAnOrderForARealRoomThatIsNoLongerDueCutsNothing`.

**Role.** Mixer.

# May a second recovery lengthen a recording?

## The rule

A recovery follows any proposal that continues the bytes which were served. No head is final. A node of an earlier lineage saves nothing:
a store refuses its writes, and on S3 it holds back the last bytes of a PUT unless its own ledger has answered within 3 s. A recovery waits
those 3 s between its halt and its first read, and then fences the PUTs that S3 has yet to carry out.

## The problem

Two marked tests wanted opposite results from the same bytes on the same disks. In one, a pack that continues a recovered head
[had been announced](bugs/a-last-pack-after-backups.md), and only the backups lacked it. In the other, a paused mixer saved it after the
recovery. No reading of the disks tells these apart, and to lose an announced part is forbidden, while to append a real one is not. So
the reader always appends, and the second history has to be prevented where the pack is written.

## Options for S3

A bucket takes any PUT. These were weighed on paper.

| | why not |
|---|---|
| The recovery lists what it saw, and later ones believe only that list | It is the final epoch again. Objects that are copied in from the real bucket would be left out, though they were announced. |
| Conditional PUTs, and a placeholder at each writer's next packs | A writer with no pack yet has no known names. A placeholder also stands where a replica's missing pack must go, and a copy that skips existing names would lose that pack in silence. |
| A second object that confirms each pack, after a read of the lineage | It is exact, and puts three requests in a row before each announcement. The playlist's margin has room for one. |
| A signature that expires | It rests on two wall clocks. |
| **A lease at the writer** | Chosen. It costs one read of the ledger a second for each node that is writing, off the write's path. |

A lease rests on a clock's rate, which no safety may. None does: if it fails, real parts are appended, and nothing is lost or changed.
It does fail for a PUT that S3 has received whole and carries out after the recovery's listing, and for a pause between the check and the
last write to the socket. Those are [fenced](#the-fence). A store that was away through a recovery may return with a pack that nobody announced. The bytes are then
those of the first history.

While the ledger is down for over 3 s, nothing is put in S3. It could not have been committed, and waits in the mixer's spool.

## The fence

No reader can tell a late PUT from a pack that an operator has copied in, so the bucket has to refuse the first and take the second. The placeholders of the table above do that,
once their two faults are mended.

- **The names.** A writer keeps an object under `open/` for each window of 64 names in which S3 may owe it an answer. It opens the next window half a window early, so no pack waits.
  That is two more requests for 64 packs. We first meant to fence a fixed span around each writer's last pack, but one pack can be retried while any number overtake it, and erased packs hide the last.
- **The copy.** A fence is empty, so a copy that compares sizes replaces it. A bucket that the ledger knows to be a replica gets none. What remains is an operator who copies a fenced bucket over the real one, which the manual warns of.

The fences go up only once the recovery has been accepted, and if one meets a pack that the scan did not, the bucket is read again. A service that ignores the condition is found out by a probe, and gets no fence, since one could replace a pack there.
A mixer whose ledger comes back after all skips the fenced names.

| also weighed, on paper | why not |
|---|---|
| Multipart uploads, which a recovery aborts | Two requests in a row before each announcement |
| A reservation at each name, `If-Match` on the pack, and a recovery that deletes the reservations | It leaves nothing behind, but doubles the PUTs |

## Heads that were made final

Formats up to 5 overwrote a recovered head's epoch. It now reads as unknown, and is taken from the room's furthest checkpoint, so a
deposed mixer's proposal is still left out.

## Tests

- `TestTheRealStoresBringBackALastPackAfterARecoveryWithAStoreAway` and `TestALastPackComesBackAfterARecoveryOfAnOlderFormat`.
- `TestNoStoreTakesAPackFromBeforeTheLastRecovery`, `TestAPackThatIsSavedAfterARecoveryLengthensNoRecordingOnS3` and
  `TestAnUploadThatIsPausedThroughARecoveryIsNotFinished` replace the marked test that wrote straight to the disks.
- `TestAMixerThatSleepsThroughARecoveryLengthensNoRecording` and its twin on S3 pause a real mixer with unsaved packs. With the fences taken out, the second recovery
  grew a recording of 303,186 bytes to 375,538 on disks, and to 504,546 on S3.
- One case of `TestASecondRecoveryKeepsWhatTheFirstHasServed` changed from "abc" to "abcd": the store that was away had a proposal which continues the feed.

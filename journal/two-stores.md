# Could a cell of two stores go on while one is down?

**The rule.** A part is announced only once two stores have synced it, so a cell of two stores holds its feeds while either is down.

## The problem

`random-7.yaml` has two stores, and pauses one. That excuses nothing, but we announce only what two disks have synced, so every
feed stops and the run fails. To pass it, a cell must announce parts that one store alone has.

## What that would cost

At first it looks free. A file is bad if it wipes a store while another is down or cut off, so the single copy seems safe in any
legal run. But the cell cannot know that the other is *down*. [`two-stores.yaml`](../scenarios/extra/two-stores.yaml) only delays
one store's packets by 10 s, which is a `degrade`. For those 10 s it is as silent as a paused one, so a cell that passes random-7
does the same here: within 1.6 s it announces from the other store alone. Then that store is wiped, which is legal, and the mixer
is killed. A `slow_disk`, and a `power_loss` just after the wipe, would do the same.

We built the mildest form: a mixer makes do with one store while control's verdict on the other is `down`. It is one line of
`Disks.Write`, `need := max(1, min(Quorum, len(line)-notUp))`. One run each:

| | random-7 | two-stores |
|---|---|---|
| two copies always | `saved` holds; feeds hold until the run ends | `saved` holds; feeds hold for 10 s |
| one copy after a verdict | `saved` holds; feeds hold for 3.4 s, which fails too | **167 of 362 checks of `saved` broken** |

A quicker verdict would pass random-7, and be wrong more often. The loss is larger than the seconds that had one copy, because an
index page was among them, and it led to all the parts before.

## What we chose

No system that keeps its bytes on the stores can pass both files. It must break `hold` in one or `saved` in the other, and `saved`
is never excused. Nor may safety rest on a failure detector. So two copies come first, and both files failed on `hold`. The definitions have
since made one store of two an outage, through which the recording is still judged.

A second copy on the mixer's disk would pass these two, and lose data when that is wiped with the store, which is also legal. To
pass every file a cell needs three places for bytes, of which any two will do. That is a third store, which may be a folder on a
machine that does something else. Run three.

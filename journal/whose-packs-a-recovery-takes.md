# Whose packs a recovery takes

**The rule.** A recovery takes stores, or a bucket, that have obeyed another ledger only if both of these hold:

| | on disks | on S3 |
|---|---|---|
| No ledger runs on them. Nothing overrides this. | No store can renew its high-water mark. | For 6 s, no node writes two new marks to the shared superblock. |
| They are meant for this ledger. `--cell-id` overrides this. | The mesh has shown that the stores have the secret. | The superblock has the seal of this secret. |

One secret may serve several cells, so the secret is not enough if there is a doubt: the control nodes have another `--cell`, or none although the packs are of a cell among several, or they have stores of their own.
A store of the packs' cell must then have left its objection in this very ledger, which shows that its `--join` leads here. A bucket's superblock names a store to ask. If that is not running, only another `--cell` counts as a doubt.

**The problem.** A lost ledger and a wrong address look alike: an empty ledger, and storage that refuses it. [A recovery took a serving cell's bucket](bugs/a-recovery-took-another-cells-bucket.md), and erased a live show.

## Options

| option | why not |
|---|---|
| Always have the operator name the cell | It breaks every script and runbook that exists, and the id would be copied from the error message, so it proves little. It is kept as the way out when the evidence is lacking. |
| Compare the control nodes' addresses with those that the storage remembers | A recovery onto new machines is the usual case. |
| Let `--force` override the second check | Operators pass that for gaps in a backup, so it would be on just when the addresses are new. |
| Use the salts in the superblock as the seal | They come from the cell's first secret, so every cell that has rotated its secret would be refused. The seal is rewritten each second with the secret in use, and either secret of a rotation fits. |
| Take any change of the shared superblock for a running ledger | After a ledger's death each node in turn saves the last mark that it had, about 3 s apart. Only a node's second new mark shows a ledger. |
| Watch only for the 3 s for which the recovery waits anyway | If the superblock's writer dies just then, the next node takes over after 3 s, and needs another second for its second mark. |

**Wrong guesses.** The first rule demanded a store's objection every time. An end-to-end test then failed in which the ledger is recovered on new machines, and the stores get the new `--join` only afterwards.
The runbook allows that order, and for a cell that is alone the secret already says whose the stores are. So the objection is demanded only in doubt.

The first watch took 6 s of silence for a dead ledger. An independent test then had S3 stall the superblock's writes for 8 s, and the command took a serving cell's bucket.
The watch now has two halves, and each begins once S3 has answered the command's own write to that name, which is conditional and so changes nothing.

At first every source that was no store was watched as a bucket. A test's wrapped stores were then asked for a superblock that they do not serve.

**What it cannot see.** Take a copy of a cell with the same secret and name, while the original's ledger is down. If the copy has no store, or on S3 the original has none running, nothing tells that from a real loss. The manual gives a copy of a cell a secret of its own.
A bucket that format 9 wrote last has no seal, and so fits any secret.

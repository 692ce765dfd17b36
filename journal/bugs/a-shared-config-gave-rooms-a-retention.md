# The stores' retention in a shared config became each created room's own

**Found by** an independent test of the operator's tools.

**How it showed.** One `--config` served the stores and `kiteline room create`. The operator took `retention` out of it, and the recordings were still deleted at the old age.

**Cause.** Flags that mean something else in another command, or that give a consent, have no variable. The file filled them all the same. So `cell` narrowed the operator's lists, `name` named an encoder, and `force` forced a cell's removal.

**Fix.** The file sets only flags that have a variable. A key that names only other flags, such as `yes`, is refused.

**Options.** Renaming the room's flag would have broken scripts, and left the other keys as they were.

**Cost.** Those flags must be on the command line. A room that was made that way keeps its retention, since nothing tells it from one that was asked for.

**Test.** `TestAConfigsKeyMeansWhatItsVariableMeans` in cmd/kiteline.

**Role.** Operation.

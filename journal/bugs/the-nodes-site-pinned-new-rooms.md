# The nodes' site pinned every new room

**Found by** an independent test of the operator's tools.

**How it showed.** With the nodes' `--config`, `room create` put all 8 rooms on the relays of one site. Without its key `site`, they were spread 4 and 4. The tester also found that a node accepted an empty name, or `..`, which no command could then address, and read that the file could force a recovery.

**Cause.** `room create --site` shared its variable, and so its key, with the nodes' `--site`. Of all flags that a command shares with a node, it was the only one with another meaning.

**Fix.** That flag and `recover --force` come from the command line only. A node refuses the three names that a URL's path cannot hold.

**Options.** The file outranks a variable, which no page said. That is kept, tested and written down: the other order would silently change the settings of running cells.

**Cost.** A script that set `KITELINE_SITE` for `room create`, or `KITELINE_FORCE`, must give the flag.

**Test.** `TestAConfigsKeyMeansWhatItsVariableMeans`, `TestOnlyTheCommandLineForcesACommand` and `TestANodeNeedsANameThatACommandCanAddress` in cmd/kiteline.

**Role.** Control.

# A recovery with another cell's prefix fenced that cell's mixers

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` was given one cell's `--join` and a healthy cell's `--s3`. It warned and went on, and the healthy cell's feeds held for 5 s.

**Cause.** The control nodes' probes showed that they had another bucket, and that was only printed.

**Fix.** If a probe shows that, and none shows otherwise, the recovery needs `--force`.

**Cost.** None for the runbook, which forces a recovery on a replica anyway.

**Test.** A step of `TestACellStartsAfterARecoveryThroughAHostThatNoNodeUses` in e2e.

## The same with another cell's stores

Given emptied control nodes and the `--store` of a serving cell with the same secret, `recover` built a second ledger of that cell.

**Fix.** Each store that refuses the ledger at `--join` is asked to renew its high-water mark. If it can, it obeys another ledger that is running, and the command stops. `--force` does not help, since no runbook needs two ledgers of one cell.

The other option was that a store says when its ledger last answered, and that the command refuses within a minute of that. It needs a new field and a timer, and it would refuse every prompt, rightful recovery. The renewal is a route that 0.7.0 already has.

The stores were first asked before the halt. In those seconds new control nodes, which no store reached, came up on their empty ledger. They then restarted after the rebuild, and waited for two stores.
`TestARecoveredCellAnnouncesNothingWithOneStoreOfThree` showed that. The stores are now asked after the halt, which a refusal undoes.

**Cost.** One request to each store, which takes up to 3 s if the store's control nodes do not answer at all. **Test.** `TestARecoveryRefusesTheStoresOfAnotherCellThatIsServing` in recovery.

**Role.** Store.

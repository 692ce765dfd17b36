# An upgrade finished while its last old node restarted

**Found by** an independent test of the operator's tools.

**How it showed.** An operator tried a build out and left one edge on the old one, as the manual says. That edge was `--disposable`, and was restarted. The format rose meanwhile, so no node could go back.
So it did when the ledger was recovered while the old edge was paused. `kiteline recover` then also said that a sound node had not rejoined.

**Cause.** The upgrade went by the nodes that were listed at that moment. A disposable node takes itself off the list at each stop, and a rebuilt ledger lists only stores.

**Fix.** Control notes each older disposable node in the ledger, and a recovery notes that it knows no names. The upgrade waits for a noted node that is not listed, for the three minutes after which a dead disposable node is forgotten.
`kiteline recover` no longer compares formats when it waits for the nodes.

| option | why not |
|---|---|
| Remember the node in each control node's memory | One that restarts would finish the upgrade. After a recovery all restart. |
| Wait for the operator's word | It takes a new verb. The chart replaces edges under new names, so each upgrade would need it. |

**Cost.** If the last old node is replaced by one of another name, or the ledger is recovered before the upgrade is finished, what needs the new format is `unavailable` for three minutes more. A node that stays away for longer is still shut out.

**Test.** `TestAnUpgradeWaitsForAnOlderNodeThatTookItselfOffTheList`, `TestAfterARecoveryAnUpgradeWaitsForNodesThatTheLostLedgerListed` and `TestAnUpgradeFinishesThreeMinutesAfterItsLastOlderNodeLeftTheList`.

An independent test of the fix cut a control node off for 187 s. It returned during a 12 s restart of the old edge, and finished the upgrade, as the cut had counted towards the three minutes.
A read that fails now starts them anew, which can delay the finish by as much: `TestTimeWithoutTheLedgerUsesUpNoOlderNodesThreeMinutes`.

**Role.** Control.

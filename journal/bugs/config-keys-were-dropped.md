# `--config` silently dropped every key with a hyphen

**Found by** a tester of the operator's tools.

**How it showed.** `"debug-addr"` and `"public-url"` had no effect. So would `"tls-cert"` and `"etcd-prefix"`.

**Cause.** The library looks up `debug_addr` and `debugAddr` only, and ignores all other keys.

**Fix.** All three spellings work, and a key that no command has a flag for is refused.

**Cost.** A file with such a key now stops the node.

**Test.** e2e `TestAKeyOfTheConfigFileThatIsNoFlagIsRefused`, and the added edge of `TestUpStartsWithFullStoresAndWithoutANodeThatWasAddedByHand`.

**Role.** Operation.

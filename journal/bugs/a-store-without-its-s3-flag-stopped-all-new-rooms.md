# A store that was started once without `--s3` stopped all new rooms

**Found by** a tester of the stores.

**How it showed.** The store saved the catalog's new root on its own disk. With the flag back, recordings gave 503 and no room could be opened.

**Cause.** Each node chose where the packs were by its own flag.

**Fix.** The ledger records where they are: on the disks, or under which bucket and prefix. A node whose flags say otherwise refuses the ledger, and says why. A ledger of an older
format gets the record from the first control node for which the stores or the bucket vouch. The host is not compared, since nodes may reach one service by different names.
That let in a mixer whose flag named another service with a bucket of the same name, as a tester of the ledger showed. So a node also reads the bucket's stamp at its first start with a flag, and stays out unless that is its cell's.

**Cost.** A bucket that was copied to another name can be used only after `kiteline recover`. Mixers need the right to get objects, and a node on a new folder cannot start while S3 is down.

**Test.** `TestANodeWithTheWrongS3FlagStaysOut` in `e2e`.

**Role.** Store.

# Runs of the audit

Each file has the tables that [`go run ./audit --runs`](../../audit/README.md) printed, the commit that was audited, and what was made of each failure.
Failed runs are kept too.

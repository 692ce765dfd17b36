#!/bin/bash
# probe.sh LEDGER_DIR STORES_DIR PORT [flags]: one rehearsal; prints each stage's p50/p99/worst in ms. COMPACT, FLUSH, ROUND, HISTORY and GC are settings.
export PROBE=$(mktemp -dp /dev/shm) DIR_control=$(mktemp -dp $1) DIR_store=$(mktemp -dp $2); touch $PROBE/spans
bin/rehearsal -test.bench Control -test.benchtime 1x -kiteline bin/kiteline -rooms 4000 -open-rate 200 -port $3 "${@:4}" >$PROBE/log 2>&1 || tail -c 300 $PROBE/log
echo "## ledger=$1 stores=$2 C=$COMPACT F=$FLUSH R=$ROUND H=$HISTORY G=$GC $(python3 e2e/rehearsal/probe.py $PROBE)"
rm -rf $DIR_control $DIR_store; [ -n "$KEEP" ] && echo $PROBE || rm -rf $PROBE

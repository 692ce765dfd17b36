#!/bin/bash
# commits.sh BIN ROOMS MIXERS EDGES ROOMS_PER_EDGE [--records]: the ledger alone, on all but three of our cores.
bin=$1 rooms=$2 mixers=$3 edges=$4 watched=$5 mode=$6 dir=$(mktemp -d) p=${PORT:-14300}
cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
clients=$(IFS=,; echo "${cpus[*]:0:3}") servers=$(IFS=,; echo "${cpus[*]:3}")
$bin/kiteline secret $dir/secret
join=127.0.0.1:$p,127.0.0.1:$((p+10)),127.0.0.1:$((p+20))
declare -A pids; all=(); load=(); port=$p
start() { local cpu=$1 role=$2 i=$3; shift 3
  taskset -c $cpu $bin/storebench $role --name $role-$i --dir $dir/$role-$i --port $port --join $join \
    --secret-file $dir/secret --log-level error --ledger-only --for 21s $mode "$@" &
  pids[$role]+=" $!"; all+=($!); port=$((port+10)); }
for i in 0 1 2; do start $servers control $i; done
sleep 1.5
for ((i=0; i<mixers; i++)); do start $clients mixer $i --first $((i*(rooms/mixers))) --rooms $((rooms/mixers)); load+=($!); done
for ((i=0; i<edges; i++)); do start $clients edge $i --first $((i*(rooms-watched)/(edges-1))) --rooms $watched; load+=($!); done
ticks() { for pid in ${pids[$1]}; do cat /proc/$pid/stat; done | awk '{t+=$14+$15} END {print t}'; }
sleep 10; declare -A before; for r in ${!pids[@]}; do before[$r]=$(ticks $r); done
sleep 10; for r in ${!pids[@]}; do printf '%s %.2f  ' $r $(( $(ticks $r)-${before[$r]} ))e-3; done
echo "cores; database $(du -m $(find $dir/control-0 -name db) | cut -f1) MB"
wait ${load[@]}; kill -9 ${all[@]} 2>/dev/null; wait 2>/dev/null; rm -rf $dir

#!/bin/bash
# run.sh BIN ROOMS: three mixers on a core each; the ledger, the stores and two edges on four more.
bin=$1 rooms=${2:-800} dir=$(mktemp -d) p=${PORT:-14300}
cpus=($(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'))
shared=$(IFS=,; echo "${cpus[*]:3}")
$bin/kiteline secret $dir/secret
join=127.0.0.1:$p,127.0.0.1:$((p+10)),127.0.0.1:$((p+20))
declare -A pids; all=(); load=(); port=$p
start() { local cpu=$1 exe=$2 role=$3 i=$4; shift 4
  taskset -c $cpu $bin/$exe $role --name $role-$i --dir $dir/$role-$i --port $port --debug-addr 127.0.0.1:$((port+9)) \
    --join $join --secret-file $dir/secret --log-level warn "$@" &
  pids[$role]+=" $!"; all+=($!); port=$((port+10)); }
for i in 0 1 2; do start $shared storebench control $i; done
for i in 0 1 2; do start $shared kiteline store $i; done
until curl -sf 127.0.0.1:$((p+59))/readyz >/dev/null; do sleep .2; done
for i in 0 1 2; do start ${cpus[$i]} storebench mixer $i --first $((i*(rooms/3))) --rooms $((rooms/3)); load+=($!); done
for i in 0 1; do start $shared storebench edge $i --rooms $rooms; load+=($!); done
ticks() { for pid in ${pids[$1]}; do cat /proc/$pid/stat; done | awk '{t+=$14+$15} END {print t}'; }
sleep 3; declare -A before; for r in ${!pids[@]}; do before[$r]=$(ticks $r); done
[ -n "$PROFILE" ] && for o in 39 69 99; do curl -s -o $PROFILE.$o "127.0.0.1:$((p+o))/debug/pprof/profile?seconds=9" & done
sleep 10; for r in mixer store edge control; do printf '%s %.3f  ' $r $(( $(ticks $r)-${before[$r]} ))e-3; done; echo cores
wait ${load[@]}; kill -9 ${all[@]} 2>/dev/null; wait 2>/dev/null; rm -rf $dir

#!/bin/bash
# Runs queued.yaml in a network namespace whose UDP is throttled at random, behind a queue of 50,000 packets.
# Usage, as root and from the repository's root: unshare -n scenarios/extra/queued.sh [SEED]
set -e
[ "$(ip -o link show up)" = "" ] || { echo "run this under 'unshare -n': it throttles the loopback" >&2; exit 2; }
ip link set lo up
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:3 htb rate 2gbit quantum 65536
tc qdisc add dev lo parent 1:3 pfifo limit 50000
tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:3

bin/kitelab run scenarios/extra/queued.yaml --loopback &
RANDOM=${1:-5}
sleep 7
while kill -0 $! 2>/dev/null; do
	tc class change dev lo parent 1: classid 1:3 htb rate $((RANDOM % 2 ? 2000000 : 500 + RANDOM % 8000))kbit quantum 65536
	sleep $((RANDOM % 4)).$((RANDOM % 10))
done
wait $!

# Running under Kubernetes

**The rule.** With `--drain-timeout`, SIGTERM makes a relay, a mixer or an edge write its own drain in the ledger, and the usual drain does the rest. With `--disposable`, its record goes when it has drained,
or after three minutes down. Both are off by default, and the chart turns them on.

**The problem.** A supervisor stops one pod at a time with SIGTERM, and then deletes its folder. SIGTERM was a death: rooms failed over, and a relay's unsaved speech went with the folder.
Each departed pod stayed listed as down, and every mixer dialled a departed relay for ever. A relay also had one address for both speakers and nodes.

## When to drain

The options were weighed by reasoning, and only the last was built.

| option | why not |
|---|---|
| Always, on SIGTERM | The last relay and mixer of a cell wait for a successor, so every existing stop script would hang. |
| Always, unless no other node of the role is up | Nodes that are stopped in turn would still hand rooms to each other. And the last mixer of a Deployment does get a successor, within seconds. |
| A preStop hook that calls the API | Every pod would need an operator's token, and the hook cannot tell an outage from an uninstall. |
| **A flag, and the drain ends if the whole cell is gone** | Kept. |

"Gone" means that every control node and every store refuses connections, or has no DNS name. Silence does not count, since a relay that is cut off is the one most likely to hold the only copy.
The first version exited with 0 then. A review pointed out that a joint restart looks the same, so a relay with unsaved speech now exits with 1, and the chart gives relays volumes.

## Which pods have names

Control nodes, stores and relays are StatefulSets, for their volumes. Mixers and edges are Deployments that advertise their addresses, so an update starts the new pod first, and waits for no DNS.
Relays use the host's network, because a Service cannot send a speaker to one chosen pod. Pods get `GOMAXPROCS` and no CPU limit: admission sizes a node by either, and only the limit pauses a process.

A record is forgotten after three minutes because a mixer stops waiting for an unlisted relay, and may need to wait one minute. A forgotten node that is alive restarts, and registers as a new run.
Writing its old record back would spare that restart, but could bring back an older run of a name after a newer one.

## The metric

CPU is the wrong signal, since rooms are refused by what is booked. So the autoscaler follows `kiteline_control_fill`. The first rule was the usual one, pods times fill over the target.
That was wrong: the fill is after the loss of one node, and a third relay took it from 0.061 to 0.032, not to 0.041. Three relays at 0.45 would have become two at 0.9, and then three again. The query now leaves that node out, and adds it back. It asked for 1.08 relays while there were two, and 1.09 with three.

## A bug that the chart's test found

A control node and a store came back at new addresses. The store found the control node at once, while all other nodes still sent their heartbeats to its old address.
Hearing one node was enough to run its clock, so it marked the rest of the cell down. It moved three rooms to a relay that DNS did not lead to yet, and each speaker lost 1.0 to 1.2 s.

Now a control node accuses no node that it has never heard, while another control node that it has never heard answers a request. That one can judge. A fixed wait after the start would have delayed
real failovers, and DNS has no fixed lag. Not tested: DNS servers that disagree, so that a node which was heard goes back to the old address.

## What was run

`TestTheChartsCellScalesDrainsAndFollowsItsPods` stands in for the kubelet, with a hosts file for DNS. One longer run of it had 16 rooms of five on four cores, `--listen ::`, no capabilities, and Prometheus 2.34:

| | |
|---|---|
| From a pod's deletion to its exit | 6.5 s for a relay, 0.2 s for a mixer, and 5.0 s for an edge, which is its preStop hook |
| A control node, a store and a relay return, and DNS follows after 25 s | The relay was degraded meanwhile. No live node was marked down, and no recording had a gap over 0.5 s. |
| An uninstall during a show | 11 s, of which 5 are the hooks |
| Chromium with only the IPv6 candidates | was in the feed |
| The dashboard's queries | All gave a series, and it counted the 81 speakers. With no viewer, seat change or full downlink, those quantiles were NaN. |

Helm 4.2 installed, upgraded and uninstalled the chart against kube-apiserver and kube-controller-manager 1.34, with no machines. They made all 13 pods, and an upgrade kept counts that had been scaled by hand.
The resources of KEDA and of the Prometheus Operator went into definitions with no schema, so their fields are unchecked.

{{- if lt (int .Values.control.replicas) 3 }}{{ fail "control.replicas must be at least 3" }}{{ end }}
{{- if not (has (include "kiteline.members" (list $)) (list "3" "5")) }}{{ fail "control.members must be 3 or 5" }}{{ end }}
{{- $apiNodes := int (include "kiteline.replicas" (list $ "api")) }}
{{- if and $apiNodes .Values.control.publicURL (not .Values.api.publicURL) }}
{{- fail "clients are sent to the API nodes, so set api.publicURL too" }}
{{- end }}
{{- if not (and .Values.control.storage .Values.store.storage) }}{{ fail "control nodes and stores need storage" }}{{ end }}
{{- if or .Values.mixer.storage .Values.edge.storage }}{{ fail "mixers and edges take no storage" }}{{ end }}

{{- range $role := without (list "control" "api" "store" "relay" "mixer" "edge") (ternary "" "api" (gt $apiNodes 0)) }}
{{- $own := get $.Values $role }}{{ $it := list $ $role }}{{ $named := include "kiteline.named" $it }}
{{- $kind := ternary "StatefulSet" "Deployment" (eq $named "true") }}{{ $replicas := int (include "kiteline.replicas" $it) }}
{{- if and $.Values.autoscaling.prometheus $own.maxReplicas }}{{/* An upgrade keeps the count that autoscaling has chosen. */}}
{{- $replicas = lookup "apps/v1" $kind $.Release.Namespace (include "kiteline.name" $it) | dig "spec" "replicas" $replicas }}
{{- end }}
---
apiVersion: apps/v1
kind: {{ $kind }}
metadata: {{- include "kiteline.metadata" $it | nindent 2 }}
spec:
  replicas: {{ $replicas }}
  {{- if $named }}
  serviceName: {{ include "kiteline.name" (list $ "nodes") }}
  {{- /* No control node is ready before the others have started. */}}
  podManagementPolicy: Parallel
  {{- /* With that policy, a rolling update would stop a second pod while one is down. See "Upgrading the chart" in docs/operations/deploying.md. */}}
  updateStrategy: {type: OnDelete}
  {{- else }}
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  {{- end }}
  selector:
    matchLabels: {{- include "kiteline.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kiteline.labels" $it | nindent 8 }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7099"}
    spec: {{- mergeOverwrite (include "kiteline.pod" $it | fromYaml) $own.pod | toYaml | nindent 6 }}
  {{- if $own.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $own.storage }}}}
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "kiteline.metadata" $it | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "kiteline.labels" $it | nindent 6 }}
{{- end }}

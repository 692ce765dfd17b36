{{- if .Values.autoscaling.prometheus }}
{{- /* The resources of `kiteline capacity` that one more node of each role relieves. Only relays see their machine's link. */}}
{{- range $role, $resources := dict "relay" "relay|network" "mixer" "mixer|engine" "edge" "edge" }}
{{- $own := get $.Values $role }}{{ $it := list $ $role }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {{- include "kiteline.metadata" $it | nindent 2 }}
spec:
  scaleTargetRef:
    kind: {{ if include "kiteline.named" $it }}StatefulSet{{ else }}Deployment{{ end }}
    name: {{ include "kiteline.name" $it }}
  minReplicaCount: {{ $own.replicas }}
  maxReplicaCount: {{ $own.maxReplicas }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: {stabilizationWindowSeconds: 600, policies: [{type: Pods, value: 1, periodSeconds: 120}]}
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ quote $.Values.autoscaling.prometheus }}
        threshold: "1"
        {{- /* With no figure, as in an outage of control, the count stays as it is. */}}
        ignoreNullValues: "false"
        {{- /* The query gives the pods that are needed. The fill is what the others would have after the loss of one. */}}
        {{- $cell := printf `namespace="%s", pod=~"%s-[0-9]+"` $.Release.Namespace (include "kiteline.name" (list $ "control")) }}
        query: >-
          1 + max(kiteline_control_fill{ {{ $cell }}, resource=~"{{ $resources }}" }) / {{ $.Values.autoscaling.fill }}
          * clamp_min(max(kiteline_control_nodes{ {{ $cell }}, role="{{ $role }}", state="up" }) - 1, 1)
{{- end }}
{{- end }}

{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: kiteline, app.kubernetes.io/instance: {{ .Release.Name }}}
  podMetricsEndpoints: [{port: metrics, interval: 15s}]
{{- end }}

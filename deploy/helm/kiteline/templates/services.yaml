# The nodes' DNS names. Nodes must find each other before they are ready, and while they drain.
apiVersion: v1
kind: Service
metadata: {{- include "kiteline.metadata" (list $ "nodes") | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: kiteline, app.kubernetes.io/instance: {{ .Release.Name }}}
  ports: [{name: mesh, port: 7000}]

{{- range $role := without (list "control" "api" "edge") (ternary "api" "" (eq (include "kiteline.replicas" (list $ "api")) "0")) }}
{{- $service := (get $.Values $role).service }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "kiteline.metadata" (list $ $role) | nindent 2 }}
  annotations: {{ toJson $service.annotations }}
spec:
  type: {{ $service.type }}
  selector: {{- include "kiteline.labels" (list $ $role) | nindent 4 }}
  ports:
    - {name: http, port: 80, targetPort: 7001}
    {{- if eq $role "edge" }}
    - {name: rtmp, port: 1935, targetPort: 7002}
    {{- end }}
{{- end }}

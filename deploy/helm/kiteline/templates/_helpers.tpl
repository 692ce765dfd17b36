{{/* Each of these takes a list of the root context and a role. */}}

{{- define "kiteline.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "kiteline.labels" -}}
app.kubernetes.io/name: kiteline
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "kiteline.metadata" -}}
name: {{ include "kiteline.name" . }}
namespace: {{ (first .).Release.Namespace }}
labels: {{- include "kiteline.labels" . | nindent 2 }}
{{- end }}

{{/* The DNS name of a Service: a role's, or "nodes". */}}
{{- define "kiteline.host" -}}
{{ include "kiteline.name" . }}.{{ (first .).Release.Namespace }}.svc.{{ (first .).Values.clusterDomain }}
{{- end }}

{{/* A pod of a StatefulSet keeps its DNS name at any address. Mixers and edges never come back, so they go by their addresses. */}}
{{- define "kiteline.named" -}}
{{ if has (last .) (list "control" "api" "store" "relay") }}true{{ end }}
{{- end }}

{{/* How many of the control pods hold the ledger. */}}
{{- define "kiteline.members" -}}
{{ (first .).Values.control.members | default (ternary 5 3 (ge (int (first .).Values.rooms) 1000)) }}
{{- end }}

{{/* How many pods a role has, unless autoscaling chooses. */}}
{{- define "kiteline.replicas" -}}
{{- $ := first . }}{{ $role := last . }}{{ $replicas := (get $.Values $role).replicas }}{{ $rooms := int $.Values.rooms }}
{{- if eq $role "control" }}{{ max $replicas (include "kiteline.members" .) }}
{{- else if and (eq $role "api") (kindIs "invalid" $replicas) }}{{ ternary (add1 (div (add (mul $rooms 6) 9999) 10000)) 0 (ge $rooms 1000) }}
{{- else }}{{ int $replicas }}
{{- end }}
{{- end }}

{{- define "kiteline.args" -}}
{{- $ := first . }}{{ $role := last . }}{{ $own := get $.Values $role }}
{{- $nodes := include "kiteline.host" (list $ "nodes") -}}
- {{ ternary "control" $role (eq $role "api") }}
- --name=$(POD_NAME)
- --dir=/data/node
- --secret-file=/secret/cell
- {{ print "--listen=" $.Values.listen | quote }}
- --advertise={{ if include "kiteline.named" . }}$(POD_NAME).{{ $nodes }}{{ else }}$(POD_IP){{ end }}
- --debug-addr=[$(POD_IP)]:7099
{{- range until (int (include "kiteline.members" .)) }}
- --join={{ include "kiteline.name" (list $ "control") }}-{{ . }}.{{ $nodes }}:7000
{{- end }}
{{- if hasKey $own "drainSeconds" }}
- --disposable
- --drain-timeout={{ int $own.drainSeconds }}s
{{- end }}
{{- range $own.publicAddrs }}
- {{ print "--public-addr=" . | quote }}
{{- end }}
{{- if $own.service }}
- {{ $own.publicURL | default (print "http://" (include "kiteline.host" .)) | print "--public-url=" | quote }}
{{- end }}
{{- if eq $role "edge" }}
- {{ $own.rtmpURL | default (print "rtmp://" (include "kiteline.host" .) "/live") | print "--rtmp-url=" | quote }}
{{- end }}
{{- range concat (ternary $.Values.control.args list (eq $role "api")) $own.args }}
- {{ quote . }}
{{- end }}
{{- end }}

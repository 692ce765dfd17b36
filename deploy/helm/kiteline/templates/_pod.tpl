{{/* The spec of a role's pods. It takes a list of the root context and the role. */}}
{{- define "kiteline.pod" -}}
{{- $ := first . }}{{ $role := last . }}{{ $own := get $.Values $role -}}
{{/* The variables of a Service whose name begins with kiteline would be read as flags. */ -}}
enableServiceLinks: false
automountServiceAccountToken: false
terminationGracePeriodSeconds: {{ add ($own.drainSeconds | default 0) 30 }}
imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
{{- if eq $role "relay" }}
hostNetwork: true
dnsPolicy: ClusterFirstWithHostNet
{{- end }}
{{- /* The nodes' names are whole, so no search domain need be tried before them. */}}
dnsConfig: {options: [{name: ndots, value: "2"}]}
securityContext:
  runAsNonRoot: true
  runAsUser: 65534
  runAsGroup: 65534
  fsGroup: 65534
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "kiteline.labels" (list $ $role) | nindent 8 }}
{{- end }}
containers:
  - name: {{ $role }}
    image: {{ required "set image to one built from deploy/Dockerfile" $.Values.image | quote }}
    args: {{- include "kiteline.args" . | nindent 6 }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
      - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
      - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      {{- /* Where pods do not get their machine's zone as a label, this is empty, and each node is a zone of its own. */}}
      - {name: KITELINE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
      - {name: GOMAXPROCS, value: {{ ceil $own.cores | quote }}}
      {{- range $.Values.env }}
      - {{ toJson . }}
      {{- end }}
    envFrom: {{ toJson $.Values.envFrom }}
    ports:
      - {name: mesh, containerPort: 7000}
      - {name: metrics, containerPort: 7099}
    resources:
      requests: {cpu: {{ quote $own.cores }}, memory: {{ $own.memory }}}
      limits: {memory: {{ $own.memory }}}
    readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2}
    livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 5, failureThreshold: 6}
    {{- if $own.service }}
    {{- /* A Service sends new connections to a pod for a moment after its deletion. */}}
    lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
    {{- end }}
    securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
    volumeMounts:
      - {name: data, mountPath: /data}
      - {name: secret, mountPath: /secret, readOnly: true}
volumes:
  - {name: secret, secret: {secretName: {{ quote $.Values.secretName }}}}
  {{- if not $own.storage }}
  - {name: data, emptyDir: {}}
  {{- end }}
{{- end }}

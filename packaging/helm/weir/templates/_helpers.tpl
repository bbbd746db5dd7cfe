{{/* Takes `root` and `role`, and optionally the worker `set`. */}}
{{- define "weir.labels" -}}
app.kubernetes.io/name: weir
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- with .set }}
weir/worker-set: {{ . | quote }}
{{- end }}
{{- end }}

{{/* The options that nodes and commands share, as the file /etc/weir/cluster.conf. */}}
{{- define "weir.clusterOptions" -}}
{{- $entries := list }}
{{- range until (int .Values.coordinators.replicas) }}
{{- $id := printf "%s-coordinator-%d" $.Release.Name . }}
{{- $entries = append $entries (printf "%s=%s.%s.svc:%d" $id $id $.Release.Namespace (int $.Values.coordinators.port)) }}
{{- end -}}
--coordinators {{ join "," $entries }}
--secret-file /etc/weir/secret
{{- if .Values.tls }}
--tls-key-store /etc/weir/cluster.p12
{{- end }}
{{- if .Values.acceptedSecretName }}
--accepted-secret-file /etc/weir/accepted-secret
{{- if .Values.tls }}
--accepted-certificate /etc/weir/accepted.pem
{{- end }}
{{- end }}
{{- end }}

{{/*
A pod template. Takes the arguments of weir.labels, and the role's `values`, image `tag`, further
`args`, `spreadPolicy`, `graceSeconds`, and `persistent` if a claim provides the data volume.
*/}}
{{- define "weir.pod" -}}
{{- $shared := .root.Values -}}
{{- $scheme := ternary "HTTPS" "HTTP" $shared.tls -}}
metadata:
  labels: {{- include "weir.labels" . | nindent 4 }}
  annotations:
    # Unlike a ConfigMap, it changes together with the pod's volumes.
    weir/cluster-options: {{ include "weir.clusterOptions" .root | quote }}
    {{- if not .persistent }}
    # The emptyDir holds nothing that the store lacks.
    cluster-autoscaler.kubernetes.io/safe-to-evict: "true"
    {{- end }}
spec:
  serviceAccountName: {{ .root.Release.Name }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ .graceSeconds }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with $shared.image.pullSecrets }}
  imagePullSecrets: {{- toYaml . | nindent 4 }}
  {{- end }}
  {{- with .values.nodeSelector }}
  nodeSelector: {{- toYaml . | nindent 4 }}
  {{- end }}
  {{- with .values.tolerations }}
  tolerations: {{- toYaml . | nindent 4 }}
  {{- end }}
  topologySpreadConstraints:
    {{- if $shared.zoneLabel }}
    - topologyKey: {{ $shared.zoneLabel }}
      maxSkew: 1
      whenUnsatisfiable: {{ .spreadPolicy }}
      labelSelector:
        matchLabels: {{- include "weir.labels" . | nindent 10 }}
      {{- if .set }}
      matchLabelKeys: [pod-template-hash]
      {{- end }}
    {{- end }}
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "weir.labels" . | nindent 10 }}
  containers:
    - name: weir
      image: {{ printf "%s:%s" (required "image.repository is required: build the Dockerfile, and push its image" $shared.image.repository) (.tag | default $shared.image.tag | default .root.Chart.AppVersion) | quote }}
      imagePullPolicy: {{ $shared.image.pullPolicy }}
      args:
        - {{ .role }}
        - run
        - "@/etc/weir/cluster.conf"
        - --id=$(POD_NAME)
        - {{ printf "--listen=%s:%d" $shared.listenHost (int .values.port) | quote }}
        - {{ printf "--store=%s" (required "store is required, such as s3://BUCKET/PREFIX" $shared.store) | quote }}
        - --data-directory=/var/lib/weir/data
        - --{{ .role }}-memory=$(MEMORY_LIMIT_MIB)m
        {{- if $shared.zoneLabel }}
        - --zone=$(ZONE)
        {{- end }}
        {{- if not $shared.tls }}
        - --allow-plaintext
        {{- end }}
        {{- range .args }}
        - {{ . | quote }}
        {{- end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: MEMORY_LIMIT_MIB, valueFrom: {resourceFieldRef: {resource: limits.memory, divisor: 1Mi}}}
        - {name: CPU_REQUEST, valueFrom: {resourceFieldRef: {resource: requests.cpu, divisor: "1"}}}
        {{- with $shared.zoneLabel }}
        - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}}
        {{- end }}
        {{- with concat $shared.env (.values.env | default list) }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
      {{- with $shared.envFrom }}
      envFrom: {{- toYaml . | nindent 8 }}
      {{- end }}
      ports:
        - {name: node, containerPort: {{ int .values.port }}}
        - {name: http, containerPort: {{ add1 .values.port }}}
      resources:
        requests:
          cpu: {{ .values.cpu | quote }}
          memory: {{ .values.memory }}
          {{- with .values.diskCacheGib }}
          ephemeral-storage: {{ int . }}Gi
          {{- end }}
        limits:
          memory: {{ .values.memory }}
      startupProbe:
        httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
        periodSeconds: 2
        timeoutSeconds: 2
        failureThreshold: 150
      # Weir moves the work of a silent node within seconds, so a restart is not urgent.
      livenessProbe:
        httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
        periodSeconds: 10
        timeoutSeconds: 10
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: /ready, port: http, scheme: {{ $scheme }}}
        periodSeconds: 2
        timeoutSeconds: 5
      securityContext:
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: settings, mountPath: /etc/weir, readOnly: true}
        - {name: data, mountPath: /var/lib/weir}
        - {name: temporary, mountPath: /tmp}
        {{- with concat $shared.volumeMounts (.values.volumeMounts | default list) }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
  volumes:
    - name: settings
      projected:
        defaultMode: 0440
        sources:
          - secret: {name: {{ required "secretName is required: see docs/operations/kubernetes.md" $shared.secretName | quote }}}
          {{- with $shared.acceptedSecretName }}
          - secret:
              name: {{ . | quote }}
              items:
                - {key: secret, path: accepted-secret}
                {{- if $shared.tls }}
                - {key: cluster.p12.pem, path: accepted.pem}
                {{- end }}
          {{- end }}
          - downwardAPI:
              items:
                - {path: cluster.conf, fieldRef: {fieldPath: "metadata.annotations['weir/cluster-options']"}}
    {{- if not .persistent }}
    - {name: data, emptyDir: {}}
    {{- end }}
    - {name: temporary, emptyDir: {}}
    {{- with concat $shared.volumes (.values.volumes | default list) }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
{{- end }}

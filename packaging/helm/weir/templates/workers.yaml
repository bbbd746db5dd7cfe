{{- $values := .Values.workers }}
{{- $args := list
  (printf "--advertise=$(POD_IP):%d" (int $values.port))
  (printf "--http-port=%d" (add1 $values.port))
  "--host-label=$(NODE_NAME)"
  "--no-shm"
  "--threads=$(CPU_REQUEST)"
  (printf "--disk-cache-gib=%d" (int $values.diskCacheGib))
  (printf "--drain-timeout=%d" (int $values.drainTimeoutSeconds)) }}
{{- range $setName, $set := $values.sets }}
{{- $name := printf "%s-worker-%s" $.Release.Name $setName }}
{{- $labels := include "weir.labels" (dict "root" $ "role" "worker" "set" $setName) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not $set.autoscaling }}
  replicas: {{ required (printf "workers.sets.%s needs replicas or autoscaling" $setName) $set.replicas }}
  {{- end }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: {{ $values.maxSurge }}}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- include "weir.pod" (dict "root" $ "role" "worker" "set" $setName "values" $values "tag" $set.tag "args" $args "spreadPolicy" "ScheduleAnyway" "graceSeconds" (add $values.drainTimeoutSeconds 10)) | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  # A worker that no leader has reached has no tasks.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- with $set.autoscaling }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    - type: External
      external:
        metric: {name: {{ $values.autoscalingMetric }}}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    # Longer than a window close, and than the compilation on a new worker.
    scaleUp: {stabilizationWindowSeconds: 60}
    scaleDown: {stabilizationWindowSeconds: 900}
{{- end }}
{{- end }}

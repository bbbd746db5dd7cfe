{{- $values := .Values.coordinators }}
{{- $name := printf "%s-coordinator" .Release.Name }}
{{- $labels := include "weir.labels" (dict "root" . "role" "coordinator") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $values.replicas }}
  # No replica is ready before a majority runs. An update still replaces one at a time.
  podManagementPolicy: Parallel
  # A release that fails at its first heartbeats must not replace a second replica.
  minReadySeconds: 5
  serviceName: {{ $name }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- include "weir.pod" (dict "root" . "role" "coordinator" "values" $values "tag" $values.tag "spreadPolicy" "DoNotSchedule" "graceSeconds" 10 "persistent" $values.storage) | nindent 4 }}
  {{- if $values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
  {{- end }}
---
# The HTTP API and the UI.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: http, port: {{ add1 $values.port }}, targetPort: http}
{{- range until (int $values.replicas) }}
---
# A replica's address. Unlike a headless Service's record, no DNS cache outdates it when the pod is replaced.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-{{ . }}
  labels: {{- $labels | nindent 4 }}
spec:
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}-{{ . }}
  ports:
    - {name: node, port: {{ $values.port }}, targetPort: node}
    - {name: http, port: {{ add1 $values.port }}, targetPort: http}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}

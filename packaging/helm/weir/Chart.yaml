apiVersion: v2
name: weir
description: A Weir cluster of coordinators and workers.
version: 0.5.0-SNAPSHOT
appVersion: 0.5.0-SNAPSHOT
kubeVersion: ">=1.30.0-0"

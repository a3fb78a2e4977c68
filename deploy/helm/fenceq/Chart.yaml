apiVersion: v2
name: fenceq
description: A distributed task queue with per-key order, and its replicated store
type: application
version: 0.5.1
appVersion: 0.5.1
# minDomains in topology spread constraints is stable from 1.30 on.
kubeVersion: ">=1.30.0-0"

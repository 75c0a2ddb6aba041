apiVersion: v1
kind: Namespace
metadata:
  name: splay
  labels:
    pod-security.kubernetes.io/enforce: privileged

# Runs `splay unlimit` on each node that has the label below. It is no part of the kustomization:
# set its image, and apply it when you need it. To let splay limit the nodes again, add --undo.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: splay-unlimit, namespace: splay}
spec:
  selector:
    matchLabels: {app: splay-unlimit}
  template:
    metadata:
      labels: {app: splay-unlimit}
    spec:
      nodeSelector: {splay/unlimit: "true"}
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      runtimeClassName: nvidia
      tolerations:
        - operator: Exists
      hostPID: true # to end the agent and its guard
      # The pod is ready once its node has its limits back.
      initContainers:
        - name: unlimit
          image: registry.example/splay:latest
          command: [splay, unlimit]
          env:
            - {name: NVIDIA_VISIBLE_DEVICES, value: all}
            - {name: NVIDIA_DRIVER_CAPABILITIES, value: utility}
          securityContext: {privileged: true}
          volumeMounts:
            - {name: data, mountPath: /var/lib/splay/agent}
      containers:
        - name: done
          image: registry.example/splay:latest
          command: [sleep, infinity]
      volumes:
        - {name: data, hostPath: {path: /var/lib/splay/agent, type: DirectoryOrCreate}}

# Each node's agent, and beside it the program that tells it which pods have which accelerators.
apiVersion: v1
kind: ServiceAccount
metadata: {name: splay-node, namespace: splay}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: splay-node}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: splay-node}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: splay-node}
subjects:
  - {kind: ServiceAccount, name: splay-node, namespace: splay}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: splay-node, namespace: splay}
spec:
  selector:
    matchLabels: {app: splay-node}
  template:
    metadata:
      labels: {app: splay-node}
    spec:
      # Make one DaemonSet for each feeder, with this label and --feeder alike.
      nodeSelector: {splay/feeder: "0"}
      serviceAccountName: splay-node
      priorityClassName: system-node-critical
      runtimeClassName: nvidia
      tolerations:
        - operator: Exists
      # The driver and the hook name processes by their ids on the host.
      hostPID: true
      # A lease must not wait for the pod network.
      hostNetwork: true
      containers:
        - name: agent
          image: splay
          command: [splay-node, --name, $(NODE), --feeder, "0"]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NVIDIA_VISIBLE_DEVICES, value: all}
            - {name: NVIDIA_DRIVER_CAPABILITIES, value: "utility,compute"}
          securityContext: {privileged: true}
          # It has no limits: one on processor time would delay a lease, and one on memory would kill agent and guard together.
          resources:
            requests: {cpu: 500m, memory: 128Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/splay, readOnly: true}
            - {name: data, mountPath: /var/lib/splay/agent}
            - {name: hook, mountPath: /run/splay}
            - {name: notes, mountPath: /run/splay-jobs}
        - name: notes
          image: splay
          command: [splay-kube, notes, --node, $(NODE)]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          securityContext:
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: notes, mountPath: /run/splay-jobs}
            # The directory, since the kubelet makes its socket anew when it restarts.
            - {name: kubelet, mountPath: /var/lib/kubelet/pod-resources, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0o400
            sources:
              - configMap: {name: splay}
              - secret:
                  name: splay-enrol
                  items: [{key: ca.pem, path: secret/ca.pem}, {key: token, path: secret/token}]
        - {name: data, hostPath: {path: /var/lib/splay/agent, type: DirectoryOrCreate}}
        - {name: hook, hostPath: {path: /run/splay, type: DirectoryOrCreate}}
        - {name: notes, hostPath: {path: /run/splay-jobs, type: DirectoryOrCreate}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet/pod-resources, type: Directory}}

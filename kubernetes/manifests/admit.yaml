# The admission check that holds Kueue's workloads until there is power. Leave it out if you have no Kueue.
apiVersion: kueue.x-k8s.io/v1beta2
kind: AdmissionCheck
metadata: {name: splay}
spec: {controllerName: splay/power}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: splay-admit, namespace: splay}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: splay-admit}
rules:
  - {apiGroups: [kueue.x-k8s.io], resources: [workloads, admissionchecks, resourceflavors], verbs: [list, watch]}
  - {apiGroups: [kueue.x-k8s.io], resources: [workloads/status, admissionchecks/status], verbs: [patch]}
  - {apiGroups: [""], resources: [limitranges, nodes], verbs: [list, watch]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch]}
  - {apiGroups: [admissionregistration.k8s.io], resources: [mutatingwebhookconfigurations], resourceNames: [splay-admit], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: splay-admit}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: splay-admit}
subjects:
  - {kind: ServiceAccount, name: splay-admit, namespace: splay}
---
apiVersion: v1
kind: Service
metadata: {name: splay-admit, namespace: splay}
spec:
  selector: {app: splay-admit}
  ports: [{port: 443, targetPort: 9443}]
---
# The check adds its certificate to each webhook. It also adds a third, for the pods that are made with a gate of Kueue's,
# which applying this file leaves alone.
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: splay-admit}
webhooks:
  # This holds back the pods that the check has labelled, until it has found nodes with watts for them.
  - name: gate.admit.splay
    clientConfig: {service: {name: splay-admit, namespace: splay}}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
    objectSelector: {matchExpressions: [{key: splay/placed, operator: Exists}]}
    failurePolicy: Fail
    sideEffects: None
    admissionReviewVersions: [v1]
  # By this the check learns that it is reached. It labels no pod until then.
  - name: probe.admit.splay
    clientConfig: {service: {name: splay-admit, namespace: splay}}
    rules: [{apiGroups: [kueue.x-k8s.io], apiVersions: ["*"], resources: [admissionchecks/status], operations: [UPDATE]}]
    matchConditions: [{name: dry, expression: request.dryRun}]
    failurePolicy: Ignore
    timeoutSeconds: 2
    sideEffects: None
    admissionReviewVersions: [v1]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: splay-admit, namespace: splay}
spec:
  # Each of two at once would replace the other's claims.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: splay-admit}
  template:
    metadata:
      labels: {app: splay-admit}
    spec:
      serviceAccountName: splay-admit
      containers:
        - name: admit
          image: splay
          command: [splay-kube, admit]
          securityContext:
            runAsUser: 65534
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/splay, readOnly: true}
      volumes:
        - name: config
          projected:
            sources:
              - configMap: {name: splay}
              - secret:
                  name: splay-scheduler
                  items: [{key: ca.pem, path: secret/ca.pem}, {key: token, path: secret/token}]

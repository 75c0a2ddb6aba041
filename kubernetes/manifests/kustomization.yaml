# docs/tasks/kubernetes.md says what to change here, and which Secrets to make first.
resources: [namespace.yaml, node.yaml, admit.yaml]
images:
  - {name: splay, newName: registry.example/splay, newTag: latest}
configMapGenerator:
  - {name: splay, namespace: splay, files: [agent.yaml, client.yaml]}

# Pods missed the gate while the check restarted

**Found by** an independent tester (a model), beneath a real Kubernetes and Kueue. The caps held throughout.

| how it showed | cause | fix |
|---|---|---|
| A StatefulSet's pod was replaced while the check was down, and crawled for good on a feeder with no watts. A StatefulSet that was made then was called too large for ever. | The webhook for such pods failed open, and a new check let them pass until the controllers had answered it. A gate cannot be added later. | Once the check governs a node, that webhook fails closed for pods with accelerators. A check that does not know yet gives them the gate. |
| A Job was passed in the check's first moment, and its later pods had no gate. | The check began before the API server had reached its webhook. | It waits for that, for up to 10 s. |

**Cost.** While the check is down, Kueue's own pods with accelerators are refused, in every queue, and their owners try again. A check whose webhook cannot be reached passes its first workload 10 s later.

**Still open.** A second tester (a model) showed that applying the manifests opens the webhook again, just as that takes the check down. To ship it closed would refuse pods on a site that is all in the shadow, or whose webhook cannot be reached, and there was no time to test a second webhook that only the check makes. `TestApplyingTheManifestLeavesTheWebhookClosed` is expected to fail. The manual's way past a dead check also lacked the step of deleting the webhook, which it now has.

**Test.** `TestKubernetesPodsGetTheGateThoughTheCheckRestarts`.

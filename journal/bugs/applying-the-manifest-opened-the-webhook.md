# Applying the manifests opened the webhook

The manifest shipped the webhook for Kueue's own pods open, and the check closed it once it governed a node. An upgrade applies the manifests just as it takes the check down, so a pod could then be made with no gate.

Shipping it closed would refuse pods on a site that is all in the shadow, or whose webhook cannot be reached. A configuration that the check creates would need the right to create any. So the webhook is now an entry that the check adds to the manifest's configuration. The list is merged by name, and `kubectl apply` leaves alone an entry that it never applied. A check that has just started keeps the policy that it finds, until it has heard the controllers.

The one upgrade from 0.5.0 still removes the old entry, so the changelog has the image replaced first. The test of the manifest's text became a step of `TestKubernetesPodsGetTheGateThoughTheCheckRestarts`, which applies it to a real API server while the check is dead.

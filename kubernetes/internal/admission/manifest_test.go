package admission

import (
	"os"
	"strings"
	"testing"

	"splay/test/openbug"
)

// Applying a manifest gives each field that it states that value again.
func TestApplyingTheManifestLeavesTheWebhookClosed(t *testing.T) {
	manifest, err := os.ReadFile("../../manifests/admit.yaml")
	_, webhook, found := strings.Cut(string(manifest), "- name: pods.admit.splay")
	if err != nil || !found {
		t.Fatalf("the webhook is not found: %v", err)
	}
	webhook, _, _ = strings.Cut(webhook, "\n  - name:")
	openbug.Expect(t, "an upgrade opens the webhook", strings.Contains(webhook, "failurePolicy: Ignore"), "the manifest has it fail open")
}

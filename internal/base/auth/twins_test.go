package auth

import (
	"testing"

	"splay/test/openbug"
)

// Clusters that 36032d4 or earlier founded have no era, so their nodes differ only in the secrets that they enrolled with.
func TestNodesOfTwoClustersWithNoEraHaveTokensOfTheirOwn(t *testing.T) {
	c := must(New())
	ours, theirs := must(c.CertifiedNode(5, 0, CertifiedEra(0, "ours"))), must(c.CertifiedNode(5, 0, CertifiedEra(0, "theirs")))
	openbug.Expect(t, "two old clusters with one key share their nodes' tokens", ours.Token == theirs.Token, "node 5 has one token in both")
}

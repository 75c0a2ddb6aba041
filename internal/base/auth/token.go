package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"splay/internal/base/site"
)

// Role says what a token's bearer may do.
type Role string

// The roles.
const (
	Viewer   Role = "viewer"   // sees the site and its metrics
	User     Role = "user"     // also submits jobs, and manages and reads their own
	Operator Role = "operator" // also sets caps, membership and tokens, and manages every job
	Enroller Role = "enrol"    // may only enrol nodes
	Node     Role = "node"     // speaks for one node
	// Scheduler sees what a viewer does, and reserves watts for another scheduler's jobs.
	Scheduler Role = "scheduler"
	// Facility is for the building's automation. It sees what a viewer does, and can only bring the site's draw down.
	Facility Role = "facility"
)

// Claims is what a token says of its bearer. It is no secret.
type Claims struct {
	ID      string      `json:"id"` // what revocation names
	Role    Role        `json:"role"`
	Name    string      `json:"name,omitempty"`
	Node    site.NodeID `json:"node,omitempty"`
	Era     uint64      `json:"era,omitempty"` // of the node, as in [Cluster.NodeKey], or as in [FounderOf]
	Expires int64       `json:"exp,omitempty"` // Unix seconds; 0 for never
	// Projects, in order, are those that the bearer belongs to, beside any that list the bearer's name.
	Projects []string `json:"projects,omitempty"`
	// Direct marks a token that a holder of the cluster's key signed without asking the
	// controllers, which therefore have no record of it.
	Direct bool `json:"direct,omitempty"`
	// SignedIn marks a token that came from a sign-in. Its record has its present rights and expiry, and these are only its first.
	SignedIn bool `json:"signed_in,omitempty"`
	// Seconded marks a controller's copy of a token that it has on record, for another controller that may not.
	Seconded bool `json:"seconded,omitempty"`
}

// NeedsRecord reports whether the token counts only while the replicated state lists it.
// So a token that a restore has forgotten, or that another founding issued, opens nothing.
// A node's token counts by the node's own record, and the founder's by its era.
func (c Claims) NeedsRecord() bool { return !c.Direct && c.Role != Node && c.ID != Founder.ID }

// NewRecordedClaims returns claims with a fresh ID, for a token that the controllers issue.
func NewRecordedClaims(role Role, name string) Claims {
	return Claims{ID: strings.ToLower(rand.Text()[:12]), Role: role, Name: name}
}

// NewClaims returns Direct claims with a fresh ID.
func NewClaims(role Role, name string) Claims {
	claims := NewRecordedClaims(role, name)
	claims.ID, claims.Direct = directID(claims.ID), true
	return claims
}

// directID adds a checksum to an id. The controllers have no record by which to tell that it was mistyped.
func directID(random string) string {
	return fmt.Sprintf("%s-%08x", random, crc32.ChecksumIEEE([]byte(random)))
}

// IsDirectID reports whether an id is that of some Direct claims.
func IsDirectID(id string) bool {
	random, _, _ := strings.Cut(id, "-")
	return id == directID(random)
}

// NodeClaims returns the claims of a node's token.
func NodeClaims(node site.NodeID) Claims {
	return Claims{ID: fmt.Sprintf("node-%d", node), Role: Node, Node: node}
}

const tokenPrefix = "splay1."

// Why a token is refused.
var (
	ErrMalformed = errors.New("the token is not a splay token")
	ErrForeign   = errors.New("the token is damaged, or belongs to another cluster")
)

var tokenEncoding = base64.RawURLEncoding.Strict()

// Sign returns a bearer token that makes the claims.
func (c *Cluster) Sign(claims Claims) string {
	body, _ := json.Marshal(claims) // strings and numbers always encode
	return tokenPrefix + tokenEncoding.EncodeToString(body) + "." + tokenEncoding.EncodeToString(c.derive("token", body))
}

// Era returns the era that the node's own token names.
func (n NodeCredential) Era() uint64 { return Unverified(n.Token).Era }

// Unverified returns what a token says of itself, for its own bearer. A damaged token says nothing.
func Unverified(token string) Claims {
	text, _, _ := strings.Cut(strings.TrimPrefix(token, tokenPrefix), ".")
	body, _ := tokenEncoding.DecodeString(text)
	var claims Claims
	_ = json.Unmarshal(body, &claims) // a damaged token is refused wherever it is shown
	return claims
}

// Whole reports whether a text has the form of a token, and has not been cut short.
func Whole(token string) bool {
	rest, prefixed := strings.CutPrefix(token, tokenPrefix)
	_, mac, _ := strings.Cut(rest, ".")
	return prefixed && len(mac) == tokenEncoding.EncodedLen(len(Key{}))
}

// Verify returns the claims of a token that this cluster signed. The caller checks that it has not
// expired, which takes the site's clock, and that it still stands: see [Claims.NeedsRecord].
func (c *Cluster) Verify(token string) (Claims, error) {
	rest, prefixed := strings.CutPrefix(token, tokenPrefix)
	bodyText, macText, whole := strings.Cut(rest, ".")
	if !prefixed || !whole {
		return Claims{}, ErrMalformed
	}
	body, bodyErr := tokenEncoding.DecodeString(bodyText)
	mac, macErr := tokenEncoding.DecodeString(macText)
	if bodyErr != nil || macErr != nil || !hmac.Equal(mac, c.derive("token", body)) {
		return Claims{}, ErrForeign
	}
	var claims Claims
	if json.Unmarshal(body, &claims) != nil {
		return Claims{}, ErrMalformed
	}
	return claims, nil
}

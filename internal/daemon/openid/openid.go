// Package openid signs people in at an OpenID Connect provider by the device flow of RFC 8628,
// and asks the provider whether it still vouches for them.
//
// It keeps nothing between calls. Each reads the provider's description and keys afresh, which costs two
// small requests, so a key that the provider has added or withdrawn counts at once.
package openid

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"splay/internal/cluster/signin"
)

// What the provider can say in place of giving tokens.
var (
	// ErrPending says that the person has not yet approved the sign-in. ErrSlowDown asks for fewer polls, or says that a poll has failed.
	ErrPending  = errors.New("the sign-in has not been approved yet")
	ErrSlowDown = errors.New("the provider asks for fewer polls")
	// ErrRefused says that the provider will not vouch by this code or refresh token, now or later.
	ErrRefused = errors.New("the provider refused")
)

// Patience bounds each request.
const Patience = 2 * time.Minute

// Client is for a few calls to one provider, and must be closed.
type Client struct {
	described *signin.Provider
	provider  *oidc.Provider
	http      *http.Client
}

// Grant is what the provider gives for an approved code or for a refresh token.
type Grant = oauth2.Token

// Dial reads the provider's description of itself.
func Dial(ctx context.Context, described *signin.Provider) (*Client, error) {
	if err := checkIssuer(described.Issuer); err != nil {
		return nil, fmt.Errorf("issuer: %w", err)
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment}
	if described.CA != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(described.CA)) {
			return nil, errors.New("ca: holds no certificate in PEM")
		}
	}
	c := &Client{described: described, http: &http.Client{Transport: transport, Timeout: Patience}}
	provider, err := oidc.NewProvider(c.with(ctx), described.Issuer)
	if err == nil && provider.Endpoint().DeviceAuthURL == "" {
		err = errors.New("it does not offer the device flow")
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.provider = provider
	return c, nil
}

// checkIssuer accepts a URL as OpenID Connect Discovery defines an issuer's, or one of plain HTTP on the controller's own machine.
func checkIssuer(issuer string) error {
	parsed, err := url.Parse(issuer)
	if err != nil || parsed.Host == "" || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "" {
		return errors.New("must be a URL such as https://login.example.com, with no password, query or fragment")
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // a name is no loopback address
	if parsed.Scheme == "https" || parsed.Scheme == "http" && address.IsLoopback() {
		return nil
	}
	return errors.New("must begin with https://")
}

// Close drops the connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) with(ctx context.Context) context.Context { return oidc.ClientContext(ctx, c.http) }

func (c *Client) config() *oauth2.Config {
	endpoint := c.provider.Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInParams // Left to guess, the library sends a refused request twice.
	return &oauth2.Config{ClientID: c.described.ClientID, Endpoint: endpoint, Scopes: append([]string{oidc.ScopeOpenID}, c.described.Scopes...)}
}

// Begin asks for a code that a person can approve at the provider.
func (c *Client) Begin(ctx context.Context) (*oauth2.DeviceAuthResponse, error) {
	return c.config().DeviceAuth(c.with(ctx))
}

// Poll asks once whether a code has been approved. The provider gives its grant only once.
func (c *Client) Poll(ctx context.Context, deviceCode string) (*Grant, error) {
	// The library's own call for this flow polls until the end, which no call of the API may wait for.
	request := clientcredentials.Config{
		ClientID: c.described.ClientID, TokenURL: c.provider.Endpoint().TokenURL, AuthStyle: oauth2.AuthStyleInParams,
		EndpointParams: url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:device_code"}, "device_code": {deviceCode}},
	}
	grant, err := request.Token(c.with(ctx))
	if err == nil {
		return grant, nil
	}
	// By RFC 8628, section 3.5, every refusal but two is final, and a provider that fails is polled less often.
	refusal := refusalIn(err)
	switch {
	case refusal == nil:
		return nil, fmt.Errorf("%w: %w", ErrSlowDown, err)
	case refusal.ErrorCode == "authorization_pending":
		return nil, ErrPending
	case refusal.ErrorCode == "slow_down":
		return nil, ErrSlowDown
	}
	return nil, refused(refusal)
}

// Refresh asks for a new grant. The provider may then end the refresh token that was given,
// so the caller must keep the grant's, even if [Client.Identify] fails.
func (c *Client) Refresh(ctx context.Context, refreshToken string) (*Grant, error) {
	grant, err := c.config().TokenSource(c.with(ctx), &Grant{RefreshToken: refreshToken}).Token()
	// Any other refusal may be of the client and not of the person, and may be put right at the provider.
	if refusal := refusalIn(err); refusal != nil && slices.Contains([]string{"invalid_grant", "access_denied", "expired_token"}, refusal.ErrorCode) {
		return nil, refused(refusal)
	}
	return grant, err
}

// refusalIn returns the provider's answer, or nil if it gave none, or said that it is failing or overloaded.
func refusalIn(err error) *oauth2.RetrieveError {
	answer, answered := errors.AsType[*oauth2.RetrieveError](err)
	if !answered || answer.ErrorCode == "server_error" || answer.ErrorCode == "temporarily_unavailable" {
		return nil
	}
	if status := answer.Response.StatusCode; status >= http.StatusInternalServerError || status == http.StatusTooManyRequests {
		return nil
	}
	return answer
}

func refused(answer *oauth2.RetrieveError) error {
	return fmt.Errorf("%w: %.200q", ErrRefused, cmp.Or(answer.ErrorDescription, answer.ErrorCode, answer.Response.Status))
}

package apitest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	pb "splay/api/splayv1"
)

// Provider stands in for an OpenID Connect provider. As strict ones do, it ends each
// refresh token as it answers it, and refuses one that is used again.
type Provider struct {
	*httptest.Server
	t testing.TB

	mu       sync.Mutex
	behaves  Behaviour
	key      jose.JSONWebKey
	approved map[string]string // the account of each device code, which is empty while it waits
	refresh  map[string]string // the account of each refresh token that is still good
	renewals int
}

// Behaviour is what a test can change of a [Provider].
type Behaviour struct {
	// Groups has each account's groups. One that is not here has been deleted.
	Groups map[string][]string
	// Edit changes the claims of each ID token. It may be nil.
	Edit func(claims map[string]any)
	// EditInfo changes the claims of each answer of UserInfo. It may be nil.
	EditInfo func(claims map[string]any)
	// InfoStatus, unless it is 0, is the status with which UserInfo refuses every request.
	InfoStatus int
	// Poll, unless it is nil, answers each poll in the provider's place.
	Poll http.HandlerFunc
	// Refreshed, unless it is nil, is called between replacing a refresh token and saying so.
	Refreshed func()
	// Hangs holds every request until its caller gives up.
	Hangs bool
	// Terse leaves the groups to UserInfo, and the ID token out of a refresh.
	Terse bool
	// Forges signs with a key that is not published.
	Forges bool
	// NoRefresh gives no refresh tokens.
	NoRefresh bool
}

// StartProvider serves a Provider over TLS until the test ends.
func StartProvider(t testing.TB, groups map[string][]string) *Provider {
	return StartProviderAt(t, "127.0.0.1", groups)
}

// StartProviderAt is [StartProvider] at one of this machine's addresses, for controllers that have networks of their own.
func StartProviderAt(t testing.TB, host string, groups map[string][]string) *Provider {
	p := &Provider{t: t, behaves: Behaviour{Groups: groups}, approved: map[string]string{}, refresh: map[string]string{}}
	p.RotateKey()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Fatal(err)
	}
	p.Server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(p.serve), ReadHeaderTimeout: time.Minute}}
	p.TLS = &tls.Config{Certificates: []tls.Certificate{selfSigned(t, net.ParseIP(host))}}
	p.StartTLS()
	t.Cleanup(p.Close)
	return p
}

func selfSigned(t testing.TB, address net.IP) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{IPAddresses: []net.IP{address}, NotAfter: time.Now().AddDate(1, 0, 0), IsCA: true, BasicConstraintsValid: true}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// Described returns the provider as an operator would set it, with the groups sre, llm and vision.
func (p *Provider) Described(ttl time.Duration) *pb.Provider {
	return &pb.Provider{
		Issuer: p.URL, ClientId: "splay", TtlS: ttl.Seconds(),
		Ca: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.Certificate().Raw})),
		Groups: []*pb.ProviderGroup{
			{Name: "sre", Role: "operator"}, {Name: "llm", Role: "user", Projects: []string{"llm"}}, {Name: "vision", Role: "user", Projects: []string{"vision"}},
		},
	}
}

// Change changes how the provider behaves.
func (p *Provider) Change(change func(*Behaviour)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.behaves)
}

// Approve does what a person does at the provider's page.
func (p *Provider) Approve(userCode, account string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.approved["device-"+userCode] = account
}

// Renewals counts the refresh tokens that have been answered.
func (p *Provider) Renewals() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.renewals
}

// RotateKey replaces the signing key, and withdraws the old one.
func (p *Provider) RotateKey() {
	key := p.newKey(rand.Text())
	p.mu.Lock()
	defer p.mu.Unlock()
	p.key = key
}

func (p *Provider) newKey(id string) jose.JSONWebKey {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		p.t.Error(err)
	}
	return jose.JSONWebKey{Key: key, KeyID: id, Algorithm: string(jose.RS256)}
}

func (p *Provider) serve(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.behaves.Hangs && r.Context().Err() == nil && p.t.Context().Err() == nil {
		p.mu.Unlock()
		time.Sleep(20 * time.Millisecond)
		p.mu.Lock()
	}
	r.Body = http.MaxBytesReader(w, r.Body, 1<<20)
	if p.behaves.Poll != nil && r.PostFormValue("device_code") != "" {
		p.behaves.Poll(w, r)
		return
	}
	if p.behaves.InfoStatus != 0 && r.URL.Path == "/me" {
		w.WriteHeader(p.behaves.InfoStatus)
		return
	}
	answer := p.answer(r)
	if refreshed := p.behaves.Refreshed; refreshed != nil && r.PostFormValue("refresh_token") != "" {
		p.mu.Unlock()
		refreshed()
		p.mu.Lock()
	}
	w.Header().Set("Content-Type", "application/json")
	if answer["error"] != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	_ = json.NewEncoder(w).Encode(answer) // the caller may have left
}

func (p *Provider) answer(r *http.Request) map[string]any {
	switch {
	case r.URL.Path == "/.well-known/openid-configuration":
		return map[string]any{
			"issuer": p.URL, "jwks_uri": p.URL + "/keys", "userinfo_endpoint": p.URL + "/me",
			"device_authorization_endpoint": p.URL + "/device", "token_endpoint": p.URL + "/token",
		}
	case r.URL.Path == "/keys":
		return map[string]any{"keys": []jose.JSONWebKey{p.key.Public()}}
	case r.URL.Path == "/me":
		account := r.Header.Get("Authorization")[len("Bearer "):]
		claims := map[string]any{"sub": account, "email": account + "@example.com", "groups": p.behaves.Groups[account]}
		if p.behaves.EditInfo != nil {
			p.behaves.EditInfo(claims)
		}
		return claims
	case r.PostFormValue("client_id") != "splay":
		return map[string]any{"error": "invalid_client"}
	case r.URL.Path == "/device":
		code := rand.Text()
		p.approved["device-"+code] = ""
		return map[string]any{"device_code": "device-" + code, "user_code": code, "verification_uri": p.URL + "/approve", "interval": 1}
	case r.PostFormValue("grant_type") == "refresh_token":
		p.renewals++
		return p.grant(p.refresh, r.PostFormValue("refresh_token"), !p.behaves.Terse)
	}
	return p.grant(p.approved, r.PostFormValue("device_code"), true)
}

// grant spends a device code or a refresh token.
func (p *Provider) grant(accounts map[string]string, code string, withID bool) map[string]any {
	account, known := accounts[code]
	if known && account == "" {
		return map[string]any{"error": "authorization_pending"}
	}
	delete(accounts, code)
	if _, exists := p.behaves.Groups[account]; !exists {
		return map[string]any{"error": "invalid_grant"}
	}
	answer := map[string]any{"access_token": account, "token_type": "Bearer"}
	if !p.behaves.NoRefresh {
		token := "refresh-" + rand.Text()
		p.refresh[token] = account
		answer["refresh_token"] = token
	}
	if withID {
		answer["id_token"] = p.idToken(account)
	}
	return answer
}

func (p *Provider) idToken(account string) string {
	// A simulated site's date is not this machine's, so the token lasts long.
	claims := map[string]any{"iss": p.URL, "aud": "splay", "sub": account, "exp": time.Now().AddDate(100, 0, 0).Unix(), "email": account + "@example.com"}
	if !p.behaves.Terse {
		claims["groups"] = p.behaves.Groups[account]
	}
	if p.behaves.Edit != nil {
		p.behaves.Edit(claims)
	}
	key := p.key
	if p.behaves.Forges {
		key = p.newKey(key.KeyID)
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, nil)
	if err != nil {
		p.t.Error(err)
	}
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	if err != nil {
		p.t.Error(err)
	}
	return token
}

// RenewSignIns has each controller renew sign-ins while it leads, until the test ends.
func (s *Site) RenewSignIns() {
	var renewing sync.WaitGroup
	for _, server := range s.Servers {
		renewing.Go(func() { server.RenewSignIns(s.t.Context()) })
	}
	s.t.Cleanup(renewing.Wait)
}

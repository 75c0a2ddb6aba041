package powermeter

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/stmcginnis/gofish"
	"github.com/stmcginnis/gofish/schemas"

	"splay/internal/base/bounded"
)

const (
	// answerWithin is how long a BMC may take. A slower answer could not be dated anyway, unless its readings are minutes apart.
	answerWithin = 10 * time.Second
	// mostAnswerBytes is far more than any of the three resources takes.
	mostAnswerBytes = 1 << 20
	// clockStep is by how much two of a BMC's times may differ for being whole seconds.
	clockStep = 2 * time.Second
)

// errDenied is the answer to a wrong user or password.
var errDenied = errors.New("the BMC refuses the user or the password")

// redfish reads one resource of a BMC's. It sends the password with each request, since a BMC has few
// sessions to give, and an agent that dies would leave its own open.
type redfish struct {
	config gofish.ClientConfig
	path   string
	oldest time.Duration     // that a reading may be
	client *gofish.APIClient // nil until the BMC has first answered
}

// resource returns the checked URL.
func (c *Config) resource() (*url.URL, error) {
	u, err := url.Parse(c.Redfish)
	switch {
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || !strings.HasPrefix(u.Path, "/redfish/"):
		return nil, errors.New("redfish: must be a URL such as https://BMC/redfish/v1/Chassis/1/EnvironmentMetrics")
	case u.User != nil:
		return nil, errors.New("redfish: give the user and the password as user and password_file, and not in the URL")
	case (c.User == "") != (c.PasswordFile == ""):
		return nil, errors.New("user: give both that and password_file, or neither")
	case c.User != "" && u.Scheme == "http" && !net.ParseIP(u.Hostname()).IsLoopback():
		return nil, errors.New("redfish: use https, or the password would cross the network in the clear")
	}
	return u, nil
}

func newRedfish(c *Config) (*redfish, error) {
	u, err := c.resource()
	if err != nil {
		return nil, err
	}
	trust := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.CAFile != "" {
		pem, err := bounded.ReadText(c.CAFile)
		if err != nil {
			return nil, fmt.Errorf("ca_file: %w", err)
		}
		trust.RootCAs = x509.NewCertPool()
		if !trust.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("ca_file: %s holds no certificate in PEM", c.CAFile)
		}
	}
	var password []byte
	if c.PasswordFile != "" {
		password, err = bounded.ReadText(c.PasswordFile)
		if err != nil {
			return nil, fmt.Errorf("password_file: %w", err)
		}
	}
	web := &http.Client{
		Transport: boundedAnswers{&http.Transport{TLSClientConfig: trust}}, Timeout: answerWithin,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	config := gofish.ClientConfig{
		Endpoint: u.Scheme + "://" + u.Host, HTTPClient: web, ReuseConnections: true,
		BasicAuth: true, Username: c.User, Password: strings.TrimRight(string(password), "\r\n"),
	}
	return &redfish{config: config, path: u.RequestURI(), oldest: c.Spec().Every + c.Spec().Lag + clockStep}, nil
}

// boundedAnswers keeps a BMC from filling the agent's memory.
type boundedAnswers struct{ http.RoundTripper }

func (b boundedAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := b.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, mostAnswerBytes)
	}
	return response, err
}

// document has the properties in which each of DMTF's schemas gives a chassis's watts.
type document struct {
	// These are a Sensor's.
	Reading                   *float64
	ReadingUnits, ReadingTime string
	// PowerWatts is that of EnvironmentMetrics.
	PowerWatts struct{ Reading *float64 }
	// PowerControl is that of Power, which is deprecated, and all that older BMCs have.
	PowerControl []struct{ PowerConsumedWatts *float64 }
}

func (r *redfish) read(ctx context.Context) (float64, error) {
	response, err := r.get(ctx)
	if err != nil {
		return 0, r.explain(err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", r.path, err)
	}
	var d document
	if err := json.Unmarshal(body, &d); err != nil {
		return 0, fmt.Errorf("%s: %w", r.path, err)
	}
	watts := cmp.Or(d.Reading, d.PowerWatts.Reading)
	if len(d.PowerControl) > 0 {
		watts = d.PowerControl[0].PowerConsumedWatts
	}
	switch {
	case watts == nil:
		return 0, fmt.Errorf("%s has no Reading, PowerWatts or PowerConsumedWatts", r.path)
	case cmp.Or(d.ReadingUnits, "W") != "W":
		return 0, fmt.Errorf("%s is a sensor of %.20q, and not of watts", r.path, d.ReadingUnits)
	case age(d.ReadingTime, response) > r.oldest:
		return 0, fmt.Errorf("the ReadingTime of %s is older than every_ms and lag_ms allow", r.path)
	}
	return *watts, nil
}

func (r *redfish) get(ctx context.Context) (*http.Response, error) {
	if r.client == nil {
		client, err := gofish.ConnectContext(ctx, r.config)
		if err != nil {
			return nil, err
		}
		r.client = client
	}
	return r.client.WithContext(ctx).Get(r.path)
}

// explain replaces the client's error for an HTTP status, which holds the whole of the answer.
func (r *redfish) explain(err error) error {
	refusal, ok := errors.AsType[*schemas.Error](err)
	if !ok {
		return err
	}
	status := refusal.HTTPReturnedStatusCode
	if status == http.StatusUnauthorized || status == http.StatusForbidden {
		return errDenied
	}
	return fmt.Errorf("the BMC answers %d %s for %s", status, http.StatusText(status), r.path)
}

// age returns how old a reading was when it was sent, both by the BMC's own clock, or 0 if the BMC does not say.
func age(readingTime string, response *http.Response) time.Duration {
	taken, takenErr := time.Parse(time.RFC3339, readingTime)
	sent, sentErr := http.ParseTime(response.Header.Get("Date"))
	if takenErr != nil || sentErr != nil {
		return 0
	}
	return sent.Sub(taken)
}

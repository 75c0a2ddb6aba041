package powermeter

import (
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func stated(c Config) *Config {
	c.EveryMS, c.LagMS, c.Error = new(1000), new(500), new(0.03)
	return &c
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// outcome returns the watts that a meter reads, or the error, as text.
func outcome(t *testing.T, c *Config) string {
	t.Helper()
	if err := c.Check(); err != nil {
		return err.Error()
	}
	read, err := c.Open()
	if err != nil {
		return err.Error()
	}
	watts, err := read(t.Context())
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(watts, " W")
}

// bmc serves one document over TLS to the user splay, and returns the Config that reads it.
func bmc(t *testing.T, document string) *Config {
	t.Helper()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, password, _ := r.BasicAuth()
		switch {
		case r.URL.Path == "/redfish/v1/":
			fmt.Fprint(w, `{"@odata.id": "/redfish/v1/"}`)
		case user != "splay" || password != "secret":
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path == "/redfish/v1/Chassis/1/Meter":
			fmt.Fprint(w, document)
		default:
			http.NotFound(w, r)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	dir, certificate := t.TempDir(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	return stated(Config{
		Redfish: server.URL + "/redfish/v1/Chassis/1/Meter", User: "splay",
		PasswordFile: write(t, filepath.Join(dir, "password"), "secret\n"), CAFile: write(t, filepath.Join(dir, "ca.pem"), string(certificate)),
	})
}

func TestEachRedfishSchemaIsReadAndNothingElse(t *testing.T) {
	sensorAt := func(ago time.Duration) string {
		return fmt.Sprintf(`{"Reading": 374, "ReadingUnits": "W", "ReadingTime": %q}`, time.Now().Add(-ago).In(time.FixedZone("", 6*3600)).Format(time.RFC3339))
	}
	for _, c := range [][2]string{
		{sensorAt(-time.Minute), "374 W"},
		{sensorAt(time.Minute), "older than every_ms and lag_ms allow"},
		{`{"TemperatureCelsius": {"Reading": 39}, "PowerWatts": {"Reading": 8123.5}}`, "8123.5 W"},
		{`{"PowerControl": [{"PowerConsumedWatts": 344}, {"PowerConsumedWatts": 90}]}`, "344 W"},
		{`{"Reading": 39, "ReadingUnits": "Cel"}`, "not of watts"},
		{`{"Reading": null, "ReadingUnits": "W"}`, "has no Reading"},
		{`<html>`, "invalid character"},
		{`{"Name": "` + strings.Repeat("x", mostAnswerBytes), "too large"},
	} {
		if got := outcome(t, bmc(t, c[0])); !strings.Contains(got, c[1]) {
			t.Errorf("%.80s: got %s, want %s", c[0], got, c[1])
		}
	}
}

func TestAMistakeInTheSettingsIsNamed(t *testing.T) {
	for want, mistake := range map[string]func(*Config){
		"refuses the user":        func(c *Config) { c.User = "root" },
		"unknown authority":       func(c *Config) { c.CAFile = "" },
		"404 Not Found":           func(c *Config) { c.Redfish += "s" },
		"holds no certificate":    func(c *Config) { c.CAFile = c.PasswordFile },
		"password_file: open":     func(c *Config) { c.PasswordFile += "s" },
		"user: give both":         func(c *Config) { c.PasswordFile = "" },
		"redfish: use https":      func(c *Config) { c.Redfish = strings.Replace(c.Redfish, "https://127.0.0.1", "http://localhost", 1) },
		"not in the URL":          func(c *Config) { c.Redfish = strings.Replace(c.Redfish, "//", "//splay:secret@", 1) },
		"redfish: must be a URL":  func(c *Config) { c.Redfish = "bmc" },
		"redfish: give either":    func(c *Config) { c.Hwmon = c.CAFile },
		"every_ms: required":      func(c *Config) { c.EveryMS = new(1) },
		"lag_ms: required":        func(c *Config) { c.LagMS = nil },
		"error: required, from 0": func(c *Config) { c.Error = new(3.0) },
	} {
		config := bmc(t, `{"Reading": 374}`)
		mistake(config)
		if got := outcome(t, config); !strings.Contains(got, want) || strings.Contains(got, "secret") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestHwmonIsReadInMicrowatts(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "power1_average"), "8123000000\n")
	write(t, filepath.Join(dir, "power1_model_number"), "X1\n")
	for pattern, want := range map[string]string{
		"power*_average": "8123 W", "power1_model_number": "no number of microwatts", "power1*": "matches 2 files", "power2_average": "matches 0 files",
	} {
		if got := outcome(t, stated(Config{Hwmon: filepath.Join(dir, pattern)})); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", pattern, got, want)
		}
	}
}

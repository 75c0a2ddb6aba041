package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const testPatience = 500 * time.Millisecond

// overBoth runs a test against a handler over HTTP/1 and over HTTP/2. Each call's error goes to ended.
func overBoth(t *testing.T, handle func(http.ResponseWriter, *http.Request) error, test func(t *testing.T, s *httptest.Server, ended <-chan error)) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ended := make(chan error, 1)
			server := httptest.NewUnstartedServer(paced(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { ended <- handle(w, r) }), testPatience))
			server.EnableHTTP2 = http2
			server.StartTLS()
			defer server.Close()
			defer server.CloseClientConnections()
			test(t, server, ended)
		})
	}
}

func wantHungUp(t *testing.T, ended <-chan error) {
	t.Helper()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("the call succeeded")
		}
	case <-time.After(30 * time.Second):
		t.Error("the call is still held")
	}
}

func TestACallerThatDoesNotReadIsHungUpOn(t *testing.T) {
	overBoth(t, func(w http.ResponseWriter, _ *http.Request) error {
		_, err := w.Write(make([]byte, 64<<20))
		return err
	}, func(t *testing.T, s *httptest.Server, ended <-chan error) {
		if response, err := s.Client().Get(s.URL); err == nil {
			defer response.Body.Close()
		}
		wantHungUp(t, ended)
	})
}

func TestACallerThatDoesNotFinishItsRequestIsHungUpOn(t *testing.T) {
	overBoth(t, func(_ http.ResponseWriter, r *http.Request) error {
		_, err := io.Copy(io.Discard, r.Body)
		return err
	}, func(t *testing.T, s *httptest.Server, ended <-chan error) {
		body, never := io.Pipe()
		defer never.Close()
		go func() {
			if response, err := s.Client().Post(s.URL, "text/plain", io.MultiReader(strings.NewReader("{"), body)); err == nil {
				response.Body.Close()
			}
		}()
		wantHungUp(t, ended)
	})
}

func TestALongWaitIsNotCutShort(t *testing.T) {
	overBoth(t, func(w http.ResponseWriter, r *http.Request) error {
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			return err
		}
		if r.ContentLength > 2 { // as a stream that has begun
			w.(http.Flusher).Flush()
		}
		time.Sleep(2 * testPatience)
		_, _ = io.WriteString(w, "done")
		return r.Context().Err()
	}, func(t *testing.T, s *httptest.Server, ended <-chan error) {
		// Each call after the first meets whatever deadlines the last left on the connection.
		for _, body := range []string{"{}", "", "{ }"} {
			response, err := s.Client().Post(s.URL, "text/plain", strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			text, err := io.ReadAll(response.Body)
			response.Body.Close()
			if cause := <-ended; string(text) != "done" || err != nil || cause != nil {
				t.Errorf("got %q, %v, and the handler %v", text, err, cause)
			}
		}
	})
}

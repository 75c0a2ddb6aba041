package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"splay/internal/controller"
)

const healthPatience = 2 * time.Second

// health succeeds while the controller's loop turns. Restarting may mend a failure.
func (s *service) health(w http.ResponseWriter, r *http.Request) {
	s.check(w, r, func(*controller.Status) string { return "" })
}

// readiness succeeds while the controller can serve. Restarting mends no failure.
func (s *service) readiness(w http.ResponseWriter, r *http.Request) {
	s.check(w, r, (*controller.Status).Problem)
}

func (s *service) check(w http.ResponseWriter, r *http.Request, judge func(*controller.Status) string) {
	ctx, cancel := context.WithTimeout(r.Context(), healthPatience)
	defer cancel()
	// These need no token, so they share one look and cannot crowd the controller.
	found := make(chan string, 1)
	go func() {
		if now, err := s.latest(ctx); err == nil {
			found <- judge(&now.status)
		}
	}()
	trouble := "is stuck or stopping"
	select {
	case trouble = <-found:
	case <-ctx.Done():
	}
	if trouble != "" {
		http.Error(w, fmt.Sprintf("controller %d %s", s.ID, trouble), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

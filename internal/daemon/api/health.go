package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"splay/internal/cluster/controller"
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
	if trouble := s.trouble(r.Context(), judge); trouble != "" {
		http.Error(w, fmt.Sprintf("controller %d %s", s.ID, trouble), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// trouble returns what judge finds wrong with the controller, or that it does not answer.
func (s *service) trouble(ctx context.Context, judge func(*controller.Status) string) string {
	ctx, cancel := context.WithTimeout(ctx, healthPatience)
	defer cancel()
	// These need no token, so they share one look and cannot crowd the controller.
	found := make(chan string, 1)
	go func() {
		if now, err := s.latest(ctx); err == nil {
			found <- judge(&now.status)
		}
	}()
	select {
	case trouble := <-found:
		return trouble
	case <-ctx.Done():
		return "is stuck or stopping"
	}
}

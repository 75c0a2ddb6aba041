package e2e

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"splay/internal/daemon/image/imagetest"
)

func TestASparePullsAheadSoARestartNeedsNoRegistry(t *testing.T) {
	s := newImageSite(t, "a", "b", "c")
	defer s.endJobs()
	private, _ := s.push("private:1", "ours")
	s.setSecret("registry:"+s.registry.Host, imagetest.Login)
	s.run("submit --gpus 2 --spares 1 --image "+private+" -- sh -c", "echo attempt $SPLAY_ATTEMPT of $(cat /version); exec sleep 600")
	s.shows("describe 1", "1 of 1: ")
	spare := regexp.MustCompile(`1 of 1: (\w)`).FindStringSubmatch(s.run("describe 1"))[1]
	s.eventually("the spare has the image", func() bool { return strings.Contains(s.agents[spare].output(), "this spare has its job's image") })

	s.registry.Intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusNotFound)
		return true
	})
	s.run("drain --reason test " + strings.Replace("abc", spare, "", 1)[:1])
	s.run("requeue 1")
	s.eventually("both ranks run again", func() bool {
		output, _ := s.try("logs 1 --all")
		return strings.Count(output, "attempt 2 of ours") == 2
	})
}

func TestAnAttemptThatFailedForItsImageIsListedWithTheCause(t *testing.T) {
	s := newImageSite(t, "a")
	s.try("submit --wait --gpus 1 --retries 1 --image " + s.registry.Host + "/absent -- true")
	s.matches("describe 1", `\n1 .* exited with code 126 on node a: the registry has no such image`)
}

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"splay/internal/daemon/image/imagetest"
)

// imageSite is a cluster of simulated nodes with one accelerator each, which may pull from one registry and mount the directory "data".
type imageSite struct {
	shell
	registry *imagetest.Registry
	agents   map[string]*daemon
	data     string
}

func newImageSite(t *testing.T, nodes ...string) imageSite {
	t.Helper()
	imagetest.NeedsRunc(t)
	s := imageSite{shell: newShell(t), registry: imagetest.NewRegistry(t), agents: map[string]*daemon{}}
	s.data = filepath.Join(s.dir, "data")
	if err := errors.Join(os.Mkdir(s.data, 0o700), os.Chmod(s.data, 0o777)); err != nil {
		t.Fatal(err)
	}
	address, _ := s.startController("30kW")
	for _, node := range nodes {
		s.configureNode(address, node, fmt.Sprintf("simulate: true, hardware: {gpus: 1}, images: {registries: %q, mounts: [%q], pulls_at_once: 2}", s.registry.Allowed(), s.data))
		s.agents[node] = s.start("agent --config " + node + ".yaml")
	}
	s.eventually("the nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == len(nodes) })
	t.Cleanup(func() {
		if t.Failed() {
			job, _ := s.try("describe 1")
			output, _ := s.try("logs 1 --all --attempt 1")
			t.Log(job, output)
		}
	})
	s.run("swing set 1MW") // so that no job waits for a ramp
	return s
}

// push serves an image that has a shell and the file /version, and returns its name and its digest.
func (s imageSite) push(name, version string) (string, string) {
	layers := []ocispec.Descriptor{s.registry.Programs("sh", "cat", "sleep"), s.registry.Layer(imagetest.File("version", version+"\n"))}
	return s.registry.Host + "/" + name, s.registry.Push(name, imagetest.Image{Layers: layers}).Digest.String()
}

func (sh shell) setSecret(arguments, value string) {
	sh.Helper()
	cmd := sh.command(sh.Context(), "secrets set "+arguments)
	cmd.Stdin = strings.NewReader(value + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		sh.Fatalf("%v: %s", err, output)
	}
}

// fails submits a job that must fail, and whose description must then give a cause.
func (s imageSite) fails(flags, cause string) {
	s.Helper()
	id := strings.TrimSpace(s.run("submit --parsable " + flags + " -- cat /version"))
	s.try("wait " + id)
	if job := s.run("describe " + id); !strings.Contains(job, "failed") || !strings.Contains(job, cause) {
		s.Fatalf("want %q in:\n%s", cause, job)
	}
}

func TestAGangPullsInTurnsAndKeepsOneDigest(t *testing.T) {
	s := newImageSite(t, "a", "b", "c", "d")
	name, digest := s.push("train:latest", "first")
	var pulling, most atomic.Int32
	let := make(chan struct{})
	s.registry.Intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.Path, "/blobs/") {
			most.Store(max(most.Load(), pulling.Add(1)))
			defer pulling.Add(-1)
			select {
			case <-let:
			case <-request.Context().Done():
			}
		}
		return false
	})
	s.write("job.yaml", fmt.Sprintf(`{gpus: 4, image: %q, mounts: ["%s:/data"], retries: 1, time: 1h,
command: 'echo attempt $SPLAY_ATTEMPT of $(cat /version) >/data/$SPLAY_ATTEMPT.$RANK; test $SPLAY_ATTEMPT = 2'}`, name, s.data))
	s.run("submit job.yaml")
	s.eventually("two nodes pull", func() bool { return pulling.Load() >= 2 })
	s.push("train:latest", "second")
	s.shows("describe 1", "its nodes are pulling its image")
	time.Sleep(time.Second) // in which the others would pull too
	if job := s.run("describe 1"); most.Load() != 2 || !strings.Contains(job, digest) || strings.Contains(job, "Energy") {
		t.Errorf("%d nodes pulled at once for:\n%s", most.Load(), job)
	}
	close(let)
	s.run("wait 1")
	for rank := range 4 {
		if said, _ := os.ReadFile(fmt.Sprint(s.data, "/2.", rank)); string(said) != "attempt 2 of first\n" {
			t.Errorf("rank %d said %q", rank, said)
		}
	}
	s.run("submit --wait --gpus 1 --image " + name + " -- cat /version")
	s.shows("logs 2", "second")
}

func TestBadImagesAndStrangersFailOnlyTheirOwnJobs(t *testing.T) {
	s := newImageSite(t, "a", "b")
	private, digest := s.push("private:1", "ours")
	s.setSecret("registry:"+s.registry.Host+" --user ada", imagetest.Login)
	s.run("submit --wait --user ada --gpus 2 --image " + private + " -- cat /version")
	for range 4 { // Such a run of quick failures of two users would set a node aside.
		s.fails("--user bob --gpus 1 --nodelist a --image "+s.registry.Host+"/private@"+digest, "the registry refuses the user this image")
		s.fails("--user ada --gpus 1 --nodelist a --image "+s.registry.Host+"/absent", "the registry has no such image")
	}
	s.fails("--user ada --gpus 2 --image 127.0.0.1:1/unlisted", "the node may not pull from the image's registry")
	s.run("submit --wait --user ada --gpus 2 --image " + private + " -- cat /version")
	if events := s.run("events"); strings.Contains(events, "aside") {
		t.Error(events)
	}
}

func TestASecretReachesItsOwnersJobAndIsShownNowhere(t *testing.T) {
	const value = "hf_0123456789secret"
	s := newShell(t)
	address, _ := s.startController("30kW")
	s.configureNode(address, "a", "simulate: true, hardware: {gpus: 1}")
	s.start("agent --config a.yaml")
	s.shows("nodes", "ready")
	s.setSecret("TOKEN", value)
	s.run("submit --wait --gpus 1 --secret TOKEN --env PLAIN=shy -- sh -c", `echo "$TOKEN" has ${#TOKEN} letters`)
	s.shows("logs 1", "[secret TOKEN] has 19 letters")
	if output, code := s.try("submit --user bob --gpus 1 --secret TOKEN -- true"); code == 0 || !strings.Contains(output, `"bob" has no secret TOKEN`) {
		t.Errorf("bob got %s", output)
	}
	s.shows("events", "changed secret TOKEN of admin")
	s.shows("describe 1 --show-env", "PLAIN=shy")
	for _, line := range []string{"describe 1", "describe 1 -o json", "jobs -o json", "wait 1 -o json", "secrets", "secrets -o json", "events -o json"} {
		if output := s.run(line); regexp.MustCompile(value + "|shy").MatchString(output) {
			t.Errorf("splay %s shows %s", line, output)
		}
	}
	_ = filepath.WalkDir(s.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(value)) {
				t.Errorf("%s holds the secret", path)
			}
		}
		return nil
	})

	s.run("submit --hold --gpus 1 --secret TOKEN -- true")
	s.run("secrets delete TOKEN")
	s.run("release 2")
	s.shows("logs 2", "no longer has the secret TOKEN")
	s.shows("describe 2", "failed")
}

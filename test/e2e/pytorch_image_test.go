//go:build pytorch

package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"splay/internal/daemon/image/imagetest"
)

// pushPyTorch serves a private image with the PyTorch that is on PATH, which it has in /opt/conda.
func (s imageSite) pushPyTorch() string {
	prefix := filepath.Dir(filepath.Dir(must(exec.LookPath("torchrun"))))
	conda := s.registry.Store(ocispec.MediaTypeImageLayer, func(w io.Writer) error {
		archive := exec.Command("tar", "--create", "--directory", prefix, "--transform", `s,^\.,opt/conda,S`, "--exclude", "./include", "--exclude", "*.a", ".")
		archive.Stdout = w
		return archive.Run()
	})
	// conda-forge's programs bring all their libraries but the C library's.
	var system []imagetest.Entry
	libc := regexp.MustCompile(`/\S+/libc\.so\.6`).Find(must(exec.Command("ldd", "/bin/sh").Output()))
	for name := range strings.FieldsSeq("libm.so.6 libdl.so.2 librt.so.1 libpthread.so.0 libutil.so.1 libresolv.so.2") {
		library := filepath.Join(filepath.Dir(string(libc)), name)
		system = append(system, imagetest.File(library, string(must(os.ReadFile(library)))))
	}
	system = append(system, imagetest.File("app/resuming.py", string(must(os.ReadFile("testdata/pytorch/resuming.py")))))
	s.registry.Push("private/torch:1", imagetest.Image{
		Layers: []ocispec.Descriptor{s.registry.Programs("sh"), conda, s.registry.Layer(system...)},
		Config: ocispec.ImageConfig{Env: []string{"PATH=/opt/conda/bin:/bin", "GLOO_SOCKET_IFNAME=lo"}, WorkingDir: "/app"},
	})
	return s.registry.Host + "/private/torch:1"
}

// lastStep returns the latest step that a rank has made in an attempt, or 0.
func (s imageSite) lastStep(attempt, rank int) (step int) {
	output, _ := s.try(fmt.Sprint("logs 1 --attempt ", attempt, " --rank ", rank))
	for _, made := range regexp.MustCompile(`has made step (\d+)`).FindAllStringSubmatch(output, -1) {
		step = must(strconv.Atoi(made[1]))
	}
	return step
}

func TestPyTorchTrainsFromAnImageThroughAPreemptionAndAnAgentsRestart(t *testing.T) {
	s := newImageSite(t, "a", "b")
	name, samples := s.pushPyTorch(), filepath.Join(s.data, "samples")
	if err := os.WriteFile(samples, []byte("1 2 3"), 0o644); err != nil {
		t.Fatal(err)
	}
	s.setSecret("registry:"+s.registry.Host, imagetest.Login)
	s.setSecret("TOKEN", "hf_0123456789")
	s.run(fmt.Sprintf("submit --gpus 2 --priority -1 --preemptible --grace 5m --secret TOKEN --image %s --mount %s:/data/samples:ro --mount %s:/out", name, samples, s.data),
		"--", "python", "-m", "torch.distributed.run", "resuming.py")
	s.shows("describe 1", "Digest")
	for _, node := range []string{"a", "b"} {
		s.eventually(node+" has the image", func() bool { return len(must(filepath.Glob(filepath.Join(s.dir, node, "images/images/*")))) > 0 })
	}
	s.eventually("it trains", func() bool { return s.lastStep(1, 0) > 0 })

	s.run("submit --wait --gpus 2 -- true")
	saved := s.lastStep(1, 0)
	s.shows("logs 1 --attempt 1", fmt.Sprintf("saved step %d\n", saved))
	s.shows("logs 1 --attempt 2 --rank 1", fmt.Sprintf("rank 1 begins after step %d, with the token [secret TOKEN]", saved))

	_ = s.agents["a"].end(syscall.SIGKILL)
	s.start("agent --config a.yaml")
	s.eventually("both logs are served", func() bool { return s.lastStep(2, 0) > 0 && s.lastStep(2, 1) > 0 })
	restarted := s.lastStep(2, 0)
	s.eventually("it trains on", func() bool { return s.lastStep(2, 0) > restarted+3 })
	s.write("data/enough", "")
	s.run("wait 1")
	s.matches("describe 1", `(?s)Attempt:? +2\n.*Energy`)
}

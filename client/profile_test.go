package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/auth"
)

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAProfileSavedOnWindows(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "ca.pem"), strings.ReplaceAll(string(cluster.CA()), "\n", "\r\n"))
	write(t, filepath.Join(dir, "token"), "\ufeffsecret\r\n")
	path := write(t, filepath.Join(dir, ProfileFile), "\ufeffcontrollers:\r\n  - c1:7600\r\nca_file: ca.pem\r\ntoken_file: token\r\n")
	config := must(must(ReadProfile(path)).Config())
	if _, err := New(config); err != nil || config.Token != "secret" || config.Controllers[0] != "c1:7600" {
		t.Errorf("got %+v, %v", config, err)
	}
}

func TestATokenGivenEitherWayBeatsTheFiles(t *testing.T) {
	base := Profile{Controllers: []string{"a:1"}, CAFile: "ca", Token: "base"}
	if got := (Profile{TokenFile: "mine"}).Over(base); got.Token != "" || got.TokenFile != "mine" || got.CAFile != "ca" || len(got.Controllers) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAnAnnouncementLastsWhileItIsHeld(t *testing.T) {
	home := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", filepath.Join(home, "cache"))
	t.Setenv("XDG_CONFIG_HOME", home)
	if err := os.Mkdir(filepath.Join(home, "splay"), 0o700); err != nil {
		t.Fatal(err)
	}
	own, demo := write(t, filepath.Join(home, "splay", ProfileFile), ""), filepath.Join(home, "demo.yaml")
	notice := must(Announce(demo))
	if got := DefaultProfile(); got != demo {
		t.Errorf("while announced: %s", got)
	}
	notice.Close()
	if got := DefaultProfile(); got != own {
		t.Errorf("afterwards: %s", got)
	}
}

func TestASecondAnnouncementDoesNotHideTheFirst(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dirs := []string{t.TempDir(), t.TempDir()}
	paths := []string{filepath.Join(dirs[0], ".splay", ProfileFile), filepath.Join(dirs[1], ".splay", ProfileFile)}
	defer must(Announce(paths[0])).Close()
	second := must(Announce(paths[1]))
	for i, dir := range dirs {
		if t.Chdir(dir); DefaultProfile() != paths[i] {
			t.Errorf("in %s: %s", dir, DefaultProfile())
		}
	}
	if second.Close(); DefaultProfile() != paths[0] {
		t.Errorf("once the second has ended: %q", DefaultProfile())
	}
}

func TestASignInIsFoundAfterEachStepOfARotationAndByNoOtherCluster(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", dir)
	if err := os.Mkdir(filepath.Join(dir, "splay"), 0o700); err != nil {
		t.Fatal(err)
	}
	added := must(cluster.Add())
	used := must(added.Use())
	steps := [][]byte{cluster.CA(), added.CA(), used.CA(), must(used.Drop()).CA()}
	with := func(ca []byte, controllers ...string) Profile {
		return Profile{Controllers: controllers, CAFile: write(t, filepath.Join(dir, "ca.pem"), string(ca))}
	}
	for step, ca := range steps[:3] {
		token := fmt.Sprint("token-", step)
		for _, path := range must(with(ca, "a:1", "b:1").SignInFiles()) {
			write(t, path, token)
			if err := os.Chtimes(path, time.Time{}, time.Unix(int64(step), 0)); err != nil {
				t.Fatal(err)
			}
		}
		if config, err := with(ca, "moved:1").Config(); config.Token != token {
			t.Errorf("with other controllers: %q, %v", config.Token, err)
		}
		if config, err := with(steps[step+1], "b:1", "a:1").Config(); config.Token != token {
			t.Errorf("after step %d: %q, %v", step+1, config.Token, err)
		}
	}
	foreign := slices.Concat(cluster.CA(), must(auth.Create(t.TempDir())).CA())
	if config, err := with(foreign, "a:1", "b:1", "foreign:1").Config(); !errors.Is(err, ErrNoToken) {
		t.Errorf("another cluster is shown %q, %v", config.Token, err)
	}
}

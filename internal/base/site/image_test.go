package site_test

import (
	"strings"
	"testing"

	"splay/internal/base/site"
)

func TestAnImagesNameHasItsRegistry(t *testing.T) {
	digest := "sha256:" + strings.Repeat("0a", 32)
	for text, want := range map[string]string{
		"r.example/team/torch:2.4":      "r.example/team/torch 2.4",
		"localhost/torch":               "localhost/torch latest",
		"[::1]:5000/a__b-c:V_1":         "[::1]:5000/a__b-c V_1",
		"r:5000/torch:2.4@" + digest:    "r:5000/torch " + digest,
		"torch":                         "names no registry",
		"team/torch:2.4":                "names no registry",
		"docker://r.example/torch":      "without a scheme",
		"r.example/Torch":               "no repository's name",
		"r.example/../torch":            "no repository's name",
		"r.example/torch?x=1":           "no repository's name",
		"r.example/torch:":              "no tag",
		"r.example/torch@sha256:0a":     "64 hexadecimal digits",
		"r.example#.other/torch":        "not HOST or HOST:PORT",
		"r.example/torch:1\nr.example/": "no tag",
	} {
		name, err := site.ParseImage(text)
		got := name.Place() + " " + name.Version()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %q; want %q", text, got, want)
		}
	}
}

func TestAMountHasTwoWholePaths(t *testing.T) {
	if got, err := site.ParseMount("/data/a b:/devices/:ro"); err != nil || got != (site.Mount{Source: "/data/a b", Target: "/devices", ReadOnly: true}) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, text := range []string{"/data", "data:/data", "/data:data", "/a:/b:z", "/a:/b:ro:ro", "/a:/", "/a:/x/../proc/1", "/a:/dev"} {
		if got, err := site.ParseMount(text); err == nil {
			t.Errorf("%q gives %+v", text, got)
		}
	}
}

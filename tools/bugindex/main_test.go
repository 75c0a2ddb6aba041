package main

import (
	"testing"
	"testing/fstest"
)

func TestAnAccountIsListedOnceUnderEachPackageOfItsTests(t *testing.T) {
	page, err := index(fstest.MapFS{
		"internal/a/a_test.go":   {Data: []byte("func TestOne(\nfunc TestTwo(\n")},
		"test/b/b_test.go":       {Data: []byte("func TestThree(\n")},
		"journal/bugs/README.md": {Data: []byte("# The last index\n")},
		"journal/bugs/both.md":   {Data: []byte("# In both\n\n`TestOne`, `TestTwo` and `TestThree`.\n")},
		"journal/bugs/gone.md":   {Data: []byte("# In neither\n\n`TestThatIsGone`.\n")},
	})
	want := preface + "\n## internal/a\n\n- [In both](both.md)\n\n## test/b\n\n- [In both](both.md)\n\n## with no test named\n\n- [In neither](gone.md)\n"
	if err != nil || page != want {
		t.Errorf("got %v and\n%s", err, page)
	}
}

package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var repository = os.DirFS("../..")

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	pagePath    = regexp.MustCompile(`\bdocs/[a-z/-]+\.md(#[\w-]+)?`)
)

// texts reads every file of a tree that may name a page of the manual.
func texts(t *testing.T, tree fs.FS) map[string]string {
	t.Helper()
	extensions := []string{"", ".conf", ".go", ".js", ".lua", ".md", ".proto", ".py", ".service", ".yaml", ".yml"}
	found := map[string]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".splay", "dist", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular() || !slices.Contains(extensions, path.Ext(name)):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		found[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// anchors lists the anchors that GitHub gives to a page's headings.
func anchors(page string) []string {
	var found []string
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		found = append(found, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return found
}

// targets lists what a file points to, from the tree's root: a page's links, or the pages that any other file names.
func targets(name, text string) []string {
	if path.Ext(name) != ".md" {
		return pagePath.FindAllString(text, -1)
	}
	var found []string
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		switch target := match[1]; {
		case strings.Contains(target, "://"):
		case strings.HasPrefix(target, "#"):
			found = append(found, name+target)
		default:
			found = append(found, path.Join(path.Dir(name), target))
		}
	}
	return found
}

// deadLinks lists, in order, each target that is missing, after the file that points to it.
func deadLinks(t *testing.T, tree fs.FS) []string {
	t.Helper()
	var dead []string
	files := texts(t, tree)
	for name, text := range files {
		for _, target := range targets(name, text) {
			file, anchor, anchored := strings.Cut(target, "#")
			if _, err := fs.Stat(tree, file); err != nil || anchored && !slices.Contains(anchors(files[file]), anchor) {
				dead = append(dead, name+": "+target)
			}
		}
	}
	slices.Sort(dead)
	return dead
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, dead := range deadLinks(t, repository) {
		t.Errorf("%s does not exist", dead)
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	const gone = "docs" + "/gone.md" // in two parts, since this file is searched too
	tree := fstest.MapFS{
		"a/one.md": {Data: []byte("# One\n[ok](../two.md#3-a-nodes-floor_w) [ok](#one) `[code](x)` [no](two.md) [no](../two.md#comment)")},
		"two.md":   {Data: []byte("## 3. A node's `floor_w`\n```sh\n# comment\n```\n")},
		"main.go":  {Data: []byte("// See " + gone + ".")},
	}
	want := []string{"a/one.md: a/two.md", "a/one.md: two.md#comment", "main.go: " + gone}
	if got := deadLinks(t, tree); !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}

func TestTheIndexListsEveryPage(t *testing.T) {
	const index = "docs/README.md"
	files := texts(t, repository)
	listed := targets(index, files[index])
	for name := range files {
		if strings.HasPrefix(name, "docs/") && name != index && !slices.Contains(listed, name) {
			t.Errorf("%s does not list %s", index, name)
		}
	}
}

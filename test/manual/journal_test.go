package manual

import (
	"io/fs"
	"path"
	"slices"
	"testing"
)

func TestEveryDecisionIsInTheJournalsIndex(t *testing.T) {
	indexed := names(t, "journal/README.md", `\]\(([\w-]+\.md)\) \|`)
	entries, err := fs.Glob(repository, "journal/[a-z]*.md")
	if err != nil || len(entries) == 0 {
		t.Fatalf("found %d entries: %v", len(entries), err)
	}
	for _, entry := range entries {
		if !slices.Contains(indexed, path.Base(entry)) {
			t.Errorf("%s is not in journal/README.md; the account of a single bug belongs in journal/bugs", entry)
		}
	}
}

package manual

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// names lists, in order, what the pattern's group matches in a file.
func names(t *testing.T, file, pattern string) []string {
	t.Helper()
	text, err := fs.ReadFile(repository, file)
	if err != nil {
		t.Fatal(err)
	}
	var found []string
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		found = append(found, string(match[1]))
	}
	slices.Sort(found)
	return found
}

func TestEveryAlertHasItsAdvice(t *testing.T) {
	const page = "docs/reference/alerts.md"
	rules, advised := names(t, "monitoring/alerts.yml", `- alert: (\w+)`), names(t, page, `(?m)^### (\w+)$`)
	if len(rules) == 0 || !slices.Equal(rules, advised) {
		t.Errorf("the rules are\n%v\nbut %s has headings for\n%v", rules, page, advised)
	}
}

func TestTheManualSaysWhichAlertsPage(t *testing.T) {
	const page = "docs/reference/alerts.md"
	section := names(t, page, `(?s)## Alerts that page(.*)## Warnings`)[0]
	pages := names(t, "monitoring/alerts.yml", `- alert: (\w+)\n(?: {8}.*\n)*? {8}labels: \{severity: page\}`)
	for _, alert := range names(t, page, `(?m)^### (\w+)$`) {
		if listed := strings.Contains(section, "### "+alert+"\n"); listed != slices.Contains(pages, alert) {
			t.Errorf("%s is listed as paging: %v, but its rule says otherwise", alert, listed)
		}
	}
}

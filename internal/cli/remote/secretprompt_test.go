package remote

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPromptTakesTheWholeOfWhatIsPasted(t *testing.T) {
	long, file := strings.Repeat("a", 6000), "{\n  \"key\": \"abc\"\n}"
	for name, c := range map[string]struct {
		pieces []string
		apart  time.Duration
		want   string // empty for an error
	}{
		"typed":              {[]string{"junk\x15", "abé", "\x7f", "c\r"}, time.Minute, "abc"},
		"a long line":        {[]string{long + "\r"}, 0, long},
		"lines":              {[]string{"{\r", "  \"key\": \"abc\"\r\n", "}\r"}, pasteGap / 2, file},
		"slow, marked lines": {[]string{pasteBegins + "{\r", "  \"key\": \"abc\"\r}\r\x1b[2", "01~", "\r"}, time.Minute, file},
		"ended by Ctrl-D":    {[]string{"abc\x04"}, 0, "abc"},
		"too long":           {[]string{strings.Repeat(long, 12), "\r"}, 0, ""},
		"interrupted":        {[]string{"abc\x03"}, 0, ""},
		"hung up":            {[]string{"abc"}, 0, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			terminal, keys := io.Pipe()
			go func() {
				for _, piece := range c.pieces {
					_, _ = io.WriteString(keys, piece)
					time.Sleep(c.apart)
				}
				time.Sleep(time.Hour)
				keys.Close()
			}()
			if got, err := readKeys(t.Context(), terminal); got != c.want || (err != nil) != (c.want == "") {
				t.Errorf("%s: got %.40q of %d bytes, and %v", name, got, len(got), err)
			}
			terminal.Close()
			time.Sleep(2 * time.Hour)
		})
	}
}

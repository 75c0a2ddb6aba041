package smilog

import (
	"strings"
	"testing"
)

func TestARowWithNoEndIsRefusedAtOnce(t *testing.T) {
	const header = "timestamp, power.draw [W]\n"
	for name, text := range map[string]string{
		"zeroes":        strings.Repeat("\x00", 8<<20),
		"an open quote": header + "\"" + strings.Repeat("2026/01/01 00:00:00.000, 70 W\n", 200_000),
	} {
		from := strings.NewReader(text)
		if _, err := Read(from, Options{}); err == nil || !strings.Contains(err.Error(), "a row is longer") || from.Len() == 0 {
			t.Errorf("%s: got %.100v, with %d bytes unread", name, err, from.Len())
		}
	}
}

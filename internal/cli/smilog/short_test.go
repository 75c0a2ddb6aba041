package smilog

import (
	"fmt"
	"strings"
	"testing"
)

func TestALogWithManyRowsCutShortIsRefused(t *testing.T) {
	for every, refused := range map[int]bool{10: true, 500: false} {
		var text strings.Builder
		text.WriteString("time_s,gpu,power_w\n")
		for at := 1; at <= 1000; at++ {
			if fmt.Fprintf(&text, "%d,0", at); at%every != 0 {
				fmt.Fprintf(&text, ",%d", 300+at%97)
			}
			text.WriteString("\n")
		}
		if _, err := Read(strings.NewReader(text.String()), Options{}); (err != nil) != refused {
			t.Errorf("with one row in %d cut short, the error is %v", every, err)
		}
	}
}

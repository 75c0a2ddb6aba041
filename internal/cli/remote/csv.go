package remote

import (
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// csvText returns somebody's text as a cell that neither a spreadsheet nor a terminal obeys.
func csvText(text string) string {
	text = Plain(text)
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}

func csvTime(t *timestamppb.Timestamp) string {
	return when(t != nil, "%s", t.AsTime().Truncate(time.Millisecond).Format(time.RFC3339Nano))
}

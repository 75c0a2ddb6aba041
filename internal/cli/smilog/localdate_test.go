package smilog

import (
	"strings"
	"testing"
	"time"
)

func TestDatesWithTheYearLastAreReadAcrossMidnight(t *testing.T) {
	layouts := []string{"01/02/2006 15:04:05", "02/01/2006 15:04:05", "2.1.2006 15:04:05.000", "1/2/06 3:04:05 PM", "02-01-2006 15:04:05"}
	for _, layout := range layouts {
		for day := range 366 {
			first := time.Date(2024, 1, 1+day, 23, 59, 58, 0, time.UTC)
			text := "Time,gpu01 - GPU 0\n"
			for second := range 4 {
				text += first.Add(time.Duration(second)*time.Second).Format(layout) + ",300\n"
			}
			log, err := Read(strings.NewReader(text), Options{})
			if err != nil {
				t.Fatalf("%s%v", text, err)
			}
			samples := log.GPUs[0].Samples
			if len(samples) != 4 || samples[3].At-samples[0].At != 3*time.Second {
				t.Fatalf("%sis read as %v", text, samples)
			}
			if first.Day() > 12 && samples[0].At != time.Duration(first.UnixNano()) {
				t.Fatalf("%sbegins at %v", text, time.Unix(0, int64(samples[0].At)).UTC())
			}
		}
	}
}

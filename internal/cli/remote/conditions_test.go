package remote

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

func TestDependenciesAreReadAsSlurmWritesThem(t *testing.T) {
	for text, want := range map[string]string{
		"41":                          "ok:41",
		"40-40, any:50-59":            "ok:40-40,any:50-59",
		"afterok:41:42,afternotok:43": "ok:41,ok:42,notok:43",
	} {
		if after, err := parseAfter(text); err != nil || afterText(after) != want {
			t.Errorf("%q gives %q, %v", text, afterText(after), err)
		}
	}
	for _, text := range []string{"", "ok:", "ok", "after:41", "aftercorr:41", "ok:41?ok:42", "singleton", "9-3"} {
		if _, err := parseAfter(text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}

func TestATimeToBegin(t *testing.T) {
	now := time.Date(2027, 3, 1, 12, 0, 0, 0, time.FixedZone("east", 3600))
	for text, want := range map[string]time.Duration{
		"16:00": 4 * time.Hour, "9:30": 21*time.Hour + 30*time.Minute, "2027-03-02": 12 * time.Hour, "2027-03-01 13:00": time.Hour,
		"2027-03-01T13:00Z": 2 * time.Hour, "2027-03-01T13:00:00Z": 2 * time.Hour, "now+90": 90 * time.Second, "now+2hours": 2 * time.Hour, "+1d": 24 * time.Hour,
	} {
		at, got, err := parseBegin(text, now)
		if !at.IsZero() {
			got = at.Sub(now)
		}
		if err != nil || got != want {
			t.Errorf("%q is in %v (%v), want %v", text, got, err, want)
		}
	}
	if _, _, err := parseBegin("25:00", now); err == nil {
		t.Error("25:00 is taken")
	}
}

func TestARepeatedTimeOfDayNamesWhatItMeantBefore(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	began := time.Date(2027, 3, 27, 15, 58, 0, 0, zone) // the clocks change that night
	first, _, _ := parseBegin("16:00", began)
	isFirst := func(at *timestamppb.Timestamp) bool { return at.AsTime().Equal(first) }
	for _, later := range []time.Duration{3 * time.Minute, 30 * time.Hour, 6 * 24 * time.Hour} {
		if earlier := earlierBegins("16:00", began.Add(later)); !slices.ContainsFunc(earlier, isFirst) {
			t.Errorf("%v later, it names only %v", later, earlier)
		}
	}
	if earlier := earlierBegins("2027-03-28 16:00", began); earlier != nil {
		t.Errorf("a date also names %v", earlier)
	}
}

func TestAJobFilesListsLoseNoItem(t *testing.T) {
	job, err := readJobFile("-", strings.NewReader("{after: [1, 'any:2'], nodelist: [a, 'b[1-2]'], exclude: c}"))
	if err != nil || len(job.After) != 2 || job.NodeList != "a,b[1-2]" || job.Exclude != "c" {
		t.Errorf("got %+v, %v", job, err)
	}
	for _, text := range []string{`{"after": [1, null]}`, "exclude:\n- a\n-\n"} {
		if _, err := readJobFile("-", strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "item 2 is empty") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

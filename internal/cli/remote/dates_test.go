package remote

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	pb "splay/api/splayv1"
)

func TestAnOrdersTimesAreExactOrRefused(t *testing.T) {
	for _, c := range []struct{ zone, now, by, until, want string }{
		{"UTC", "2027-01-09T02:30:00Z", "19:00-08:00", "20:00-08:00", "01-09 03:00 to 01-09 04:00"},
		{"Asia/Tokyo", "2027-01-08T23:00:00Z", "23:30Z", "00:30Z", "01-08 23:30 to 01-09 00:30"},
		{"Europe/Berlin", "2027-03-27T12:00:00Z", "22:00", "06:00", "03-27 21:00 to 03-28 04:00"},
		{"Europe/Berlin", "2027-10-31T12:00:00Z", "22:00", "02:30", "10-31 21:00 to 11-01 01:30"},
		{"Europe/Berlin", "2027-10-30T12:00:00Z", "2027-10-31T02:00+02:00", "05:00", "10-31 00:00 to 10-31 04:00"},
		{"Europe/Berlin", "2027-10-30T12:00:00Z", "2027-10-31 02:00", "05:00", "comes twice when the clocks change; give 2027-10-31T02:00:00+02:00 or 2027-10-31T02:00:00+01:00"},
		{"America/New_York", "2027-03-13T12:00:00Z", "22:00", "02:00", "--until: 2027-03-14 02:00:00 is skipped"},
		{"America/New_York", "2027-11-06T12:00:00Z", "22:00", "01:30", "--until: 2027-11-07 01:30:00 comes twice"},
	} {
		zone, _ := time.LoadLocation(c.zone)
		now, _ := time.Parse(time.RFC3339, c.now)
		var request pb.CurtailRequest
		err := setDates(&request, c.by, c.until, now.In(zone))
		got := request.GetBy().AsTime().Format("01-02 15:04 to ") + request.GetUntil().AsTime().Format("01-02 15:04")
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%v gives %s", c, got)
		}
	}
}

func TestNoOtherFlagGuessesATimeWhenTheClocksChange(t *testing.T) {
	berlin, _ := time.LoadLocation("Europe/Berlin")
	now := time.Date(2027, 10, 30, 12, 0, 0, 0, berlin)
	if at, _, err := parseBegin("02:30", now); err == nil {
		t.Errorf("--begin is %v", at)
	}
	if at, err := parseMoment("--since", "2027-03-28 02:30", now); err == nil {
		t.Errorf("--since is %v", at)
	}
}

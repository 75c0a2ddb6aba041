package remote

import (
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
)

func TestWhenACurtailmentIsTypedToHold(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, 3, 13, 17, 2, 0, 0, chicago) // the clocks go forward that night
	for typed, want := range map[[2]string]string{
		{"18:00", "19:30:15"}:                           "03-14 00:00:00 to 03-14 01:30:15",
		{"17:00", "18:00"}:                              "03-13 23:00:00 to 03-14 00:00:00",
		{"9:00", "10:00"}:                               "03-14 14:00:00 to 03-14 15:00:00",
		{"23:00", "6:00"}:                               "03-14 05:00:00 to 03-14 11:00:00",
		{"17:00 Europe/Berlin", "19:00"}:                "03-14 16:00:00 to 03-14 18:00:00",
		{"2027-07-01T17:00:00.000Z", "19:00 utc"}:       "07-01 17:00:00 to 07-01 19:00:00",
		{"2027-07-01 17:00 +05:30", "2027-07-01 18:00"}: "07-01 11:30:00 to 07-01 12:30:00",
		{"2027-11-07 1:30-0600", "2027-11-07 9:00 -03"}: "11-07 07:30:00 to 11-07 12:00:00",
		{"15:00", "19:00"}:                              `write now, or "2027-03-14 15:00 -05:00"`,
		{"15:00", "2027-03-15 19:00"}:                   "could be the one that has passed",
		{"15:00", "17:00"}:                              "03-14 20:00:00 to 03-14 22:00:00",
		{"2027-03-14 15:00", "19:00"}:                   "03-14 20:00:00 to 03-15 00:00:00",
		{"2:30", ""}:                                    "clocks go forward",
		{"2027-11-07 01:30", ""}:                        "give the offset, -05:00 or -06:00",
		{"17:00 CST", ""}:                               "America/Chicago",
		{"5:00 pm", ""}:                                 "24 hours",
		{"17:00 +25:00", ""}:                            "not a zone",
		{"2027-02-30 10:00", ""}:                        "no such day",
		{"24:30", ""}:                                   "no such day or time",
		{"03/04/2027", ""}:                              "not a time",
		{"now", "+2h"}:                                  "use --for",
	} {
		var request pb.CurtailRequest
		err := (&course{start: typed[0], end: typed[1], ramp: "0s"}).fill(&request, now)
		got := request.GetStart().AsTime().Format("01-02 15:04:05") + " to " + request.GetEnd().AsTime().Format("01-02 15:04:05")
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: %s, want %s", typed, got, want)
		}
	}
}

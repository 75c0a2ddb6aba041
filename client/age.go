package client

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

// aged returns a request as it is to be sent some time after the call began. What it says is so old has grown older.
func aged(request any, by time.Duration) any {
	switch q := request.(type) {
	case *pb.ReportMetersRequest:
		q = proto.CloneOf(q)
		for _, reading := range q.GetReadings() {
			reading.AgeS = older(reading.GetAgeS(), by)
		}
		return q
	case *pb.ReportSourcesRequest:
		q = proto.CloneOf(q)
		q.AgeS = older(q.GetAgeS(), by)
		return q
	}
	return request
}

// older leaves a negative age for the controller to refuse.
func older(seconds float64, by time.Duration) float64 {
	if seconds < 0 {
		return seconds
	}
	return seconds + by.Seconds()
}

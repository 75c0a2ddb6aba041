package client

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
)

// aged returns a request as it is to be sent some time after the call began, by which its meters' readings have grown older.
func aged(request any, by time.Duration) any {
	q, reads := request.(*pb.ReportMetersRequest)
	if !reads {
		return request
	}
	q = proto.CloneOf(q)
	for _, reading := range q.GetReadings() {
		if reading.GetAgeS() >= 0 { // any other is for the controller to refuse
			reading.AgeS += by.Seconds()
		}
	}
	return q
}

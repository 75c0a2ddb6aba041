package client

import (
	"context"
	"time"

	pb "splay/api/splayv1"
)

// reportTries is enough for a stamp, a change of controller and a change of the wiring.
const reportTries = 4

// Report tells the controllers which limits of the wiring were sound at an instant, and which carried nothing.
// It fetches a stamp to date the report by, so that one which is held up on its way cannot pass for a fresh one.
func (c *Client) Report(ctx context.Context, seen time.Time, sound, down []string) (response *pb.ReportSourcesResponse, err error) {
	for range reportTries {
		request := &pb.ReportSourcesRequest{Sound: sound, Down: down, Stamp: response.GetStamp(), AgeS: time.Since(seen).Seconds()}
		response, err = c.ReportSources(ctx, request)
		if err != nil || response.GetTaken() {
			break
		}
	}
	return response, err
}

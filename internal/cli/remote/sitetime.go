package remote

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
)

// This machine's clock may be wrong. So "two hours ago" and "today" go by the site's clock, and only the zone is this machine's.

// siteTime returns what the site's clock read as an answer was made.
func siteTime(freshness *pb.Freshness) time.Time {
	return freshness.GetSiteTime().AsTime().Local()
}

// now asks a controller for the time.
func (s *session) now(ctx context.Context) (time.Time, error) {
	list, err := s.ListControllers(ctx, &pb.ListControllersRequest{Consistency: pb.Consistency_CONSISTENCY_STALE})
	return siteTime(list.GetFreshness()), err
}

// nowFor is now for reading some times. It asks nothing if all are empty.
func (s *session) nowFor(ctx context.Context, texts ...string) (time.Time, error) {
	for _, text := range texts {
		if text != "" {
			return s.now(ctx)
		}
	}
	return time.Time{}, nil
}

// period reads the flags --since and --until.
func (s *session) period(ctx context.Context, since, until string) (from, to *timestamppb.Timestamp, err error) {
	now, err := s.nowFor(ctx, since, until)
	if err != nil {
		return nil, nil, err
	}
	from, err = parseMoment("--since", since, now)
	if err != nil {
		return nil, nil, err
	}
	to, err = parseMoment("--until", until, now)
	return from, to, err
}

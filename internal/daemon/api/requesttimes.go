package api

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"splay/internal/power/allocator"
)

// requestTimeMetrics reports this controller's own time for a request. The leader reports the allocators' too.
func requestTimeMetrics(m series, counters *allocator.Counters, leading bool) {
	const help = "Time from the arrival of a node's datagram in the kernel until %s had answered or dropped it."
	m.requestTimes("lease_request_duration_seconds", fmt.Sprintf(help, "this controller"), &counters.RequestTimes)
	if !leading {
		return
	}
	for _, a := range counters.Allocators {
		m.with("allocator", fmt.Sprint(a.ID)).requestTimes("allocator_request_duration_seconds", fmt.Sprintf(help, "an allocator"), &a.RequestTimes)
	}
}

func (m series) requestTimes(name, help string, times *allocator.RequestTimes) {
	var total uint64
	buckets := map[float64]uint64{}
	for i, edge := range allocator.RequestTimeEdges {
		total += times.Counts[i]
		buckets[edge.Seconds()] = total
	}
	total += times.Counts[len(allocator.RequestTimeEdges)]
	m.out <- prometheus.MustNewConstHistogram(prometheus.NewDesc("splay_"+name, help, m.names, nil), total, times.Seconds, buckets, m.values...)
}

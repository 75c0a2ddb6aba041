// Package observe logs what a node's accelerators draw, in nvidia-smi's CSV
// format. It is given only their sensors, so it can change no limit.
package observe

import (
	"context"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/wait"
)

const (
	// every is half the time between an NVIDIA card's new readings.
	every = 50 * time.Millisecond
	// firstReadWithin is how long the log waits to begin for a sensor that has given no reading.
	firstReadWithin = time.Second

	header = "timestamp, index, uuid, power.draw.instant [W]\n"
	stamp  = "2006/01/02 15:04:05.000"
)

// Record logs the accelerators named by uuids until ctx is done. Each round of
// readings is one write, so the log can be read while it grows.
func Record(ctx context.Context, log io.Writer, sensors device.Sensors, uuids []string) error {
	// A sensor gives nothing until its first read has returned, which is no failure of it.
	for range firstReadWithin / every {
		if allAnswer(sensors, len(uuids)) || !wait.For(ctx, every) {
			break
		}
	}
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for rows := []byte(header); ; rows = rows[:0] {
		for i, uuid := range uuids {
			watts := "[N/A]"
			if reading := sensors.Read(i); !math.IsNaN(reading.Watts) {
				watts = strconv.FormatFloat(reading.Watts, 'f', 2, 64)
			}
			rows = fmt.Appendf(time.Now().AppendFormat(rows, stamp), ", %d, %s, %s\n", i, uuid, watts)
		}
		if _, err := log.Write(rows); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func allAnswer(sensors device.Sensors, count int) bool {
	for i := range count {
		if math.IsNaN(sensors.Read(i).Watts) {
			return false
		}
	}
	return true
}

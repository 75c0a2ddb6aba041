package smilog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"
)

const (
	header = "timestamp, index, power.draw [W]\n"
	rows   = "2025/03/14 23:59:59.900, 0, 650.25 W\n2025/03/14 23:59:59.901, 1, 70.00 W\n" +
		"2025/03/15 00:00:00.000, 0, 150.50 W\n2025/03/15 00:00:00.001, 1, 71.00 W\n"
)

func TestTheSameLogSavedInManyWays(t *testing.T) {
	at := func(ms int) time.Duration {
		return time.Duration(time.Date(2025, 3, 15, 0, 0, 0, 0, time.UTC).UnixNano()) + time.Duration(ms)*time.Millisecond
	}
	want := []GPU{{Name: "0", Samples: []Sample{{at(-100), 650.25}, {at(0), 150.5}}}, {Name: "1", Samples: []Sample{{at(-99), 70}, {at(1), 71}}}}
	log := header + rows
	replaced := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(log) }
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaced("\n", "\r\n"))
	for name, text := range map[string]string{
		"as written":         log,
		"nounits":            replaced(" W\n", "\n"),
		"PowerShell":         utf16,
		"byte order mark":    "\ufeff" + log,
		"returns":            replaced("\n", "\r"),
		"tabs":               replaced(", ", "\t"),
		"decimal commas":     replaced(", ", ";", ".25", ",25", ".50", ",50", ".9", ",9"),
		"title and gaps":     "node7, Friday\n\n" + replaced("W\n", "W\n,,\n"),
		"restarted":          log + log,
		"cut off":            log + "2025/03/15 00:0",
		"driver's complaint": log + "Unable to determine the device handle for GPU 0000:3B:00.0: Unknown Error\n",
		"N/A and nonsense":   log + "2025/03/15 00:00:00.100, 0, [N/A]\n2025/03/15 00:00:00.101, 1, 4294967.29 W\n",
		"no header":          rows,
		"no header, more":    strings.NewReplacer(", 0, ", ", 97 %, 55, 0, ", ", 1, ", ", 3 %, 41, 1, ").Replace(rows),
		"a script's header":  replaced("timestamp, index, power.draw [W]", "datetime,gpuIndex,power_W", " W\n", "\n"),
		"beside a limit":     replaced("index, power.draw [W]", "index, power.limit [W], GPU Power (W)", ", 0, ", ", 0, 700, ", ", 1, ", ", 1, 700, "),
		"a title of power":   "GPU power,\n" + log,
		"microseconds":       "gpu,time_us,watts\n0,1741996799900000,650.25\n1,1741996799901000,70\n0,1741996800000000,150.5\n1,1741996800001000,71\n",
		"milliwatts":         replaced("[W]", "[mW]", "650.25 W", "650250", "70.00 W", "70000", "150.50 W", "150500", "71.00 W", "71000 mW"),
		"date and time":      replaced("timestamp", "Date, Time", "14 ", "14, ", "15 ", "15, "),
		"ISO times":          replaced("/", "-", "14 ", "14T", "15 ", "15T"),
		"instant preferred":  replaced("index, power.draw [W]", "index, power.draw [W], power.draw.instant [W]", ", 0, ", ", 0, 1.00 W, ", ", 1, ", ", 1, 1.00 W, "),
	} {
		t.Run(name, func(t *testing.T) {
			got, err := Read(strings.NewReader(text), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if diff := cmp.Diff(want, got.GPUs); diff != "" {
				t.Error(diff)
			}
		})
	}
	got, err := Read(strings.NewReader(rows), Options{Query: "timestamp,index,power.draw"})
	if err != nil || !cmp.Equal(want, got.GPUs) {
		t.Errorf("with no header: %v, %v", got, err)
	}
}

func TestWhatCannotBeReadSaysWhy(t *testing.T) {
	for text, want := range map[string]string{
		"":                                 "no power.draw column",
		header:                             "no power readings",
		strings.ReplaceAll(rows, " W", ""): "line 1: no header, and the fields cannot be told apart",
		"timestamp,load\n2025/03/04 10:00:00,70\n":     "the header \"timestamp, load\" has no column known to be",
		"time,card_power,device_power\n":               "choose with --column",
		"time,power.limit [W],cpu_power\n1,2,3\n":      "has no column known to be",
		"Time,Power\n2025-03-04 10:00:00,60000\n":      "give --unit mW",
		"time,power\n100,70\n200,80\n":                 "no known unit",
		"power.draw [W]\n70 W\n":                       "line 2: no timestamp column",
		header + "13/14/2025 10:00:00, 0, 70 W\n":      "line 2: timestamp: \"13/14/2025 10:00:00\" is not a date",
		header + "2025/03/04 10:00:00, 0, 7x0 W\n":     "line 2: power.draw [W]: \"7x0 W\" is not a number",
		header + "2025/03/04 10:00:00, 0, 70,5\n":      "a decimal comma needs quotes",
		header + "2025/03/04 10:00:00, 0, \"1,200\"\n": "decimal comma or a thousands separator",
		header + "2025/03/04 10:00:00, 0, 70\n2025/03/04 10:00:00, 0, 71\n2025/03/04 10:00:00, 0, 72\n": "keep the milliseconds",
	} {
		if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestLogsWithoutDatesOrWithAColumnForEachGPU(t *testing.T) {
	want := []GPU{{Name: "0", Samples: []Sample{{0, 600}, {time.Second, 200}}}, {Name: "1", Samples: []Sample{{0, 70}, {time.Second, 80}}}}
	const wide = "0,600,70\n1,200,80\n"
	for text, options := range map[string]Options{
		"time_s,GPU 0,GPU 1\n" + wide:                                                                                {},
		"t,power.draw [W],power.draw [W]\n" + wide:                                                                   {},
		"elapsed_ms,gpu0_power,gpu1_power,total_power\n0,600,70,670\n1000,200,80,280\n":                              {},
		"time,GPU 0,GPU 1\n00:00:00,600000,70000\n00:00:01,200000,80000\n":                                           {Unit: "mW"},
		"time_s,gpu,load\n0,0,600\n0,1,70\n1,0,200\n1,1,80\n":                                                        {Columns: []string{"load"}},
		"# gpu   pwr  sm\n# Idx     W   %\n    0   600  99 \n    1    70   - \n    0   200  99 \n    1    80   - \n": {Interval: time.Second},
	} {
		log, err := Read(strings.NewReader(text), options)
		if err != nil || !cmp.Equal(want, log.GPUs) || !log.Undated {
			t.Errorf("%q: got %v, %v", text, log, err)
		}
	}
}

func TestATimeOfDayRunsOnPastMidnight(t *testing.T) {
	log, err := Read(strings.NewReader("#Time     gpu  pwr\n#HH:MM:SS  Idx    W\n 23:59:59  0  70\n 00:00:00  0  80\n"), Options{})
	if err != nil || Gap(log.GPUs[0].Samples) != time.Second || len(log.Notes) > 0 {
		t.Errorf("got %v, %v", log, err)
	}
}

func TestRowsWithNoIndexAreSortedOutByTheirBursts(t *testing.T) {
	for _, gpus := range []int{1, 2, 8} {
		var text strings.Builder
		for i := range 50 * gpus {
			at := time.Unix(1.7e9, 0).UTC().Add(time.Duration(i/gpus*103+i%gpus*4) * time.Millisecond)
			fmt.Fprintf(&text, "%s, %d.00 W\n", at.Format("2006/01/02 15:04:05.000"), 100+i%gpus)
		}
		log, err := Read(strings.NewReader(text.String()), Options{})
		if err != nil || len(log.GPUs) != gpus {
			t.Fatalf("want %d GPUs: %v, %v", gpus, log, err)
		}
		if last := log.GPUs[gpus-1].Samples; len(last) != 50 || last[49].Watts != float64(99+gpus) {
			t.Errorf("the last of %d GPUs read %v", gpus, last)
		}
	}
}

func TestAnIntervalStandsInForTimestamps(t *testing.T) {
	log, err := Read(strings.NewReader("power.draw [W]\n70 W\n[N/A]\n90 W\n"), Options{Interval: time.Second})
	if want := []Sample{{0, 70}, {2 * time.Second, 90}}; err != nil || !cmp.Equal(want, log.GPUs[0].Samples) {
		t.Errorf("got %v, %v", log, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(header + rows)
	f.Add("2025/03/14 23:59:59.900; 650,25 W\n")
	f.Fuzz(func(t *testing.T, text string) {
		log, err := Read(strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		for _, gpu := range log.GPUs {
			for i, s := range gpu.Samples {
				if !(s.Watts > 0 && s.Watts <= mostWatts) || i > 0 && s.At < gpu.Samples[i-1].At {
					t.Fatalf("read %v", gpu)
				}
			}
		}
	})
}

func TestManyUnreadableRowsAreRefused(t *testing.T) {
	text := header + rows + "2025/03/15 00:00:01.000, 0, 70,5\n"
	if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), "line 6: 4 fields") {
		t.Errorf("got %v", err)
	}
}
